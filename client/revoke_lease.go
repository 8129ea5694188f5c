package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// A revocation is tried again after a handoff of the lease, or if a concurrent command has replaced its session.
	maxRevocationAttemptCount = 20
	// revocationBackoff times the number of failed attempts bounds the random delay before the next.
	revocationBackoff = 100 * time.Millisecond
)

// RevokeLease ends the live lease of account, if it has one, and returns the account's status before that. It needs
// the operator role. The session keeps its other leases.
func (c *Client) RevokeLease(ctx context.Context, account uint64) (*meridianv1.AccountStatus, error) {
	for attemptCount := 1; ; attemptCount++ {
		view, err := c.ReadAccount(ctx, &meridianv1.AccountQuery{Account: account, Status: true})
		if err == nil && view.Status.GetSession() != nil {
			err = c.replaceAndReleaseLease(ctx, account, view.Status.Epoch)
		}
		code := GetCode(err)
		if attemptCount == maxRevocationAttemptCount || code != meridianv1.Code_CODE_LEASE_HELD && code != meridianv1.Code_CODE_SESSION_REVOKED {
			return view.GetStatus(), err
		}
		if platform.Sleep(ctx, rand.N(time.Duration(attemptCount)*revocationBackoff)) != nil {
			return nil, ctx.Err()
		}
	}
}

// replaceAndReleaseLease takes over the lease under a session of the reserved location, which only operators may open.
// If the process dies in between, that session expires, which also ends the lease.
func (c *Client) replaceAndReleaseLease(ctx context.Context, account, epoch uint64) error {
	session, err := c.OpenSession(ctx, SessionOptions{Location: command.ReservedAccount})
	if err != nil {
		return err
	}
	lease, err := session.Checkout(ctx, account, &meridianv1.Checkout{ReplaceEpoch: epoch})
	if err == nil {
		// Unlike the close, the release returns only after the account's shard has ended the lease.
		if _, err = session.Call(ctx, NewRelease(NewParty(lease))); GetCode(err) == meridianv1.Code_CODE_STALE_LEASE {
			err = nil
		}
	}
	return errors.Join(err, session.Close(ctx))
}
