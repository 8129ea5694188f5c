package gateway

import (
	"context"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// RolePublic is the role of a method or a handler that requires no token.
const RolePublic = meridianv1.Role_ROLE_UNSPECIFIED

// authorizeToken returns a context that carries the credential of token and ends when that is revoked.
// Unless there is a failure, the caller must call release.
func (g *Gateway) authorizeToken(parent context.Context, connection *clientConnection, token string, role meridianv1.Role) (ctx context.Context, release func(), failure *meridianv1.Error) {
	if role == RolePublic {
		endCall, isAdmitted := g.admitPublicCall(connection)
		if !isAdmitted {
			return nil, nil, newFailure(meridianv1.Code_CODE_OVERLOADED,
				"the node serves %d calls without a token, and the connection already has one", maxSharedPublicCallCount)
		}
		ctx, cancel := context.WithCancel(parent)
		return ctx, func() { cancel(); endCall() }, nil
	}
	ctx, release, err := g.options.Verifier.Authenticate(parent, token)
	if err != nil {
		return nil, nil, describeInterruption(err)
	}
	g.acceptToken(connection, auth.GetCredential(ctx))
	if failure = requireRole(auth.GetCredential(ctx), role, "this endpoint"); failure != nil {
		release()
		return nil, nil, failure
	}
	return ctx, release, nil
}

func requireRole(credential *meridianv1.Credential, role meridianv1.Role, subject string) *meridianv1.Error {
	if auth.HasRole(credential, role) {
		return nil
	}
	return newFailure(meridianv1.Code_CODE_PERMISSION_DENIED, "%s requires the %s role, and credential %q has the %s role",
		subject, auth.FormatRole(role), credential.Name, auth.FormatRole(credential.Role))
}

// authorizeRequest checks that credential, which is at least a reader, may send request.
func authorizeRequest(credential *meridianv1.Credential, request *meridianv1.Request) *meridianv1.Error {
	if credential.Role == meridianv1.Role_ROLE_OPERATOR {
		return nil
	}
	switch body := request.Body.(type) {
	case *meridianv1.Request_Action:
		return authorizeAction(credential, body.Action)
	case *meridianv1.Request_ResolveRequest:
		if credential.Role != meridianv1.Role_ROLE_INSTANCE {
			return requireRole(credential, meridianv1.Role_ROLE_SERVICE, "resolve_request")
		}
		return forbidReservedAccount(credential, "resolve_request.actor", body.ResolveRequest.GetActor())
	case *meridianv1.Request_OpenSession:
		return authorizeLocation(credential, "open_session.location", body.OpenSession.GetLocation())
	case *meridianv1.Request_RenewSession:
		return authorizeLocation(credential, "renew_session.session.location", body.RenewSession.GetSession().GetLocation())
	case *meridianv1.Request_Subscribe:
		return authorizeLocation(credential, "subscribe.session.location", body.Subscribe.GetSession().GetLocation())
	case *meridianv1.Request_CloseSession:
		return authorizeLocation(credential, "close_session.session.location", body.CloseSession.GetSession().GetLocation())
	}
	return nil
}

// authorizeAction binds an instance to the sessions of its locations. The shard then checks that each
// named lease belongs to that session, so an instance cannot use the lease of another.
func authorizeAction(credential *meridianv1.Credential, action *meridianv1.Action) *meridianv1.Error {
	switch action.GetBody().(type) {
	case *meridianv1.Action_SetBookFees:
		return requireRole(credential, meridianv1.Role_ROLE_OPERATOR, "a change of a book's fees")
	case *meridianv1.Action_PublishCatalog:
		return requireRole(credential, meridianv1.Role_ROLE_OPERATOR, "a change of the catalog")
	case *meridianv1.Action_ImportAccount, *meridianv1.Action_FreezeAccount, *meridianv1.Action_HaltBook:
		return requireRole(credential, meridianv1.Role_ROLE_OPERATOR, "an import, a freeze or a halt")
	}
	if action.GetSession() == nil {
		return requireRole(credential, meridianv1.Role_ROLE_SERVICE, "an action without a session")
	}
	if failure := authorizeLocation(credential, "action.session.location", action.Session.Location); failure != nil {
		return failure
	}
	for _, lease := range action.Leases {
		if failure := forbidReservedAccount(credential, "action.leases.account", lease.GetAccount()); failure != nil {
			return failure
		}
	}
	return forbidReservedAccount(credential, "action.actor", action.Actor)
}

// forbidReservedAccount keeps an instance from using the request IDs or the lease of command.ReservedAccount.
func forbidReservedAccount(credential *meridianv1.Credential, field string, account uint64) *meridianv1.Error {
	if account != command.ReservedAccount {
		return nil
	}
	return newFailure(meridianv1.Code_CODE_PERMISSION_DENIED, "%s is %d, a reserved account, and credential %q has the instance role", field, account, credential.Name)
}

func authorizeLocation(credential *meridianv1.Credential, field string, location uint64) *meridianv1.Error {
	if failure := requireRole(credential, meridianv1.Role_ROLE_INSTANCE, field); failure != nil {
		return failure
	}
	if !auth.HasLocation(credential, location) {
		return newFailure(meridianv1.Code_CODE_PERMISSION_DENIED, "%s is %d, which is not a location of credential %q", field, location, credential.Name)
	}
	return forbidReservedAccount(credential, field, location)
}
