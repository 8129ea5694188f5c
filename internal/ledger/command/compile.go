package command

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// DefaultSessionTimeoutMilliseconds applies to an OpenSession request without a timeout.
const DefaultSessionTimeoutMilliseconds = 10_000

// Compiler turns public requests into commands, and performs every check that needs no ledger state.
// The state machine trusts a compiled command, so a check that is missing here is missing everywhere.
//
// The zero value is usable. A Compiler reuses its buffers and is not safe for concurrent use.
type Compiler struct {
	validator
	command Command
	// shipments holds the indexes in command.Operations of the moves to another account so far.
	shipments []int
	// sharedAccounts holds the accounts that the current transaction may draw on.
	sharedAccounts []uint64
	// itemDepths holds the container depth of each item of the current import.
	itemDepths                    []int
	kind, operator, note, payload []byte
	body                          []byte
}

// Compile returns the command for an Action, Read, ResolveRequest, OpenSession, RenewSession or
// CloseSession request, or a 1xx error that names the first offending field. operator is the name of
// the caller's credential if it has the operator role, and otherwise empty. The command aliases
// request and is valid until the next call.
func (c *Compiler) Compile(request *meridianv1.Request, operator string) (*Command, *meridianv1.Error) {
	c.command.Reset()
	c.failure, c.scope, c.sharedAccounts = nil, fieldScope{}, nil
	switch body := request.GetBody().(type) {
	case *meridianv1.Request_Action:
		c.compileAction(body.Action)
	case *meridianv1.Request_Read:
		c.compileRead(body.Read)
	case *meridianv1.Request_ResolveRequest:
		c.enterMessage("resolve_request")
		c.setActor(TypeResolve, "actor", body.ResolveRequest.GetActor())
		c.setRequestID(body.ResolveRequest.GetRequestId())
		c.command.IsWithSession, c.command.IsWithoutSession = body.ResolveRequest.GetWithSession(), body.ResolveRequest.GetWithoutSession()
		if c.command.IsWithSession && c.command.IsWithoutSession {
			c.rejectArgument("with_session", "is set together with without_session, expected at most one")
		}
	case *meridianv1.Request_OpenSession:
		c.compileOpenSession(body.OpenSession)
	case *meridianv1.Request_RenewSession:
		c.enterMessage("renew_session")
		c.compileSessionChange(TypeRenewSession, body.RenewSession.GetSession(), false)
	case *meridianv1.Request_CloseSession:
		c.enterMessage("close_session")
		c.compileSessionChange(TypeCloseSession, body.CloseSession.GetSession(), operator != "")
	default:
		c.rejectArgument("body", "is unset or is not a command")
	}
	if c.failure != nil {
		return nil, c.failure
	}
	if operator != "" {
		c.command.Operator = copyString(&c.operator, operator)
	}
	if c.command.Type.IsAction() || c.command.Type == TypeOpenSession {
		c.body = c.command.AppendBody(c.body[:0])
		// The legs say which accounts are drawn on, but a retry with another list has another body.
		for _, account := range c.sharedAccounts {
			c.body = binary.LittleEndian.AppendUint64(c.body, account)
		}
		c.command.Fingerprint = xxh3.Hash(c.body)
	}
	return &c.command, nil
}

func copyString(buffer *[]byte, value string) []byte {
	*buffer = append((*buffer)[:0], value...)
	return *buffer
}

func (c *Compiler) setActor(commandType Type, field string, actor uint64) {
	c.requireID(field, actor)
	c.command.Type, c.command.Actor, c.command.Slot = commandType, actor, AccountSlot(actor)
	c.command.Legs = append(c.command.Legs, Leg{Account: actor})
}

func (c *Compiler) setRequestID(requestID []byte) {
	if len(requestID) != len(RequestID{}) {
		c.rejectArgument("request_id", "has %d bytes, expected %d", len(requestID), len(RequestID{}))
	} else if c.command.RequestID = RequestID(requestID); c.command.RequestID == (RequestID{}) {
		c.rejectArgument("request_id", "is all zero, expected a unique value")
	}
}

func (c *Compiler) compileOpenSession(open *meridianv1.OpenSession) {
	c.enterMessage("open_session")
	c.setActor(TypeOpenSession, "location", open.GetLocation())
	c.setRequestID(open.GetRequestId())
	c.command.Flag = open.GetAcceptPartialFence()
	if c.command.Number = uint64(open.GetTimeoutMs()); c.command.Number == 0 {
		c.command.Number = DefaultSessionTimeoutMilliseconds
	} else if c.command.Number > MaxSessionTimeoutMilliseconds {
		c.reject(meridianv1.Code_CODE_LIMIT_EXCEEDED, "timeout_ms", "is %d, the maximum is %d", c.command.Number, MaxSessionTimeoutMilliseconds)
	}
}

func (c *Compiler) compileSessionChange(commandType Type, session *meridianv1.Session, allowsCurrent bool) {
	c.setActor(commandType, "session.location", session.GetLocation())
	if !allowsCurrent {
		c.requireID("session.incarnation", session.GetIncarnation())
	}
	c.command.Session = Session{session.GetLocation(), session.GetIncarnation()}
}

// findLeg returns the leg of account, or nil.
func (c *Compiler) findLeg(account uint64) *Leg {
	for index := range c.command.Legs {
		if c.command.Legs[index].Account == account {
			return &c.command.Legs[index]
		}
	}
	return nil
}

// addLeg returns the leg of account, which it adds as a deposit if there is none. It returns nil
// after a rejection.
func (c *Compiler) addLeg(field string, account uint64) *Leg {
	if c.requireID(field, account); c.failure != nil {
		return nil
	}
	if leg := c.findLeg(account); leg != nil {
		return leg
	}
	if len(c.command.Legs) == MaxAccountCount {
		c.reject(meridianv1.Code_CODE_LIMIT_EXCEEDED, field, "is %d, which exceeds the limit of %d distinct accounts", account, MaxAccountCount)
		return nil
	}
	c.command.Legs = append(c.command.Legs, Leg{Account: account, Deposit: true})
	return &c.command.Legs[len(c.command.Legs)-1]
}

// useAccount adds account as a leg that is more than a deposit. An instance needs its lease for that,
// unless it draws on the account.
func (c *Compiler) useAccount(field string, account uint64) {
	leg := c.addLeg(field, account)
	if leg == nil {
		return
	}
	leg.Deposit = false
	if c.hasSession() && leg.Epoch == 0 && !slices.Contains(c.sharedAccounts, account) {
		c.reject(meridianv1.Code_CODE_PERMISSION_DENIED, field, "needs the lease of account %d, which action.leases does not name", account)
		c.failure.Account = account
	}
}

func (c *Compiler) hasSession() bool { return c.command.Session != Session{} }
