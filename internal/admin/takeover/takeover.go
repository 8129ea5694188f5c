// Package takeover lets an operator's tool take an account's lease from its instance, which returns the checked-out items.
package takeover

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// A takeover is tried again after a handoff of the lease, or if a concurrent command has replaced its session.
	maxAttemptCount = 20
	// backoff times the number of failed attempts bounds the random delay before the next.
	backoff = 100 * time.Millisecond
	// sessionCloseTimeout bounds the wait for the close of a session that holds no lease any more.
	sessionCloseTimeout = 2 * time.Second
)

// Holder holds leases without items, under a session of the reserved location, which only operators may open. If the process
// dies, that session expires, which also ends its leases. A Holder is safe for concurrent use, and needs Close.
type Holder struct {
	Ledger *client.Client

	mutex   sync.Mutex
	session *client.Session
}

// Lease is a lease of a Holder.
type Lease struct {
	session *client.Session
	party   client.Party
}

// TakeLease replaces the live lease of account, and returns the account's status before that. Without a live lease, it returns no Lease.
func (h *Holder) TakeLease(ctx context.Context, account uint64) (*Lease, *meridianv1.AccountStatus, error) {
	for attemptCount := 1; ; attemptCount++ {
		var lease *Lease
		view, err := h.Ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: account, Status: true})
		if err == nil && view.Status.GetSession() != nil {
			lease, err = h.replaceLease(ctx, account, view.Status.Epoch)
		}
		code := client.GetCode(err)
		if attemptCount == maxAttemptCount || code != meridianv1.Code_CODE_LEASE_HELD && code != meridianv1.Code_CODE_SESSION_REVOKED {
			return lease, view.GetStatus(), err
		}
		select {
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		case <-time.After(rand.N(time.Duration(attemptCount) * backoff)):
		}
	}
}

func (h *Holder) replaceLease(ctx context.Context, account, epoch uint64) (*Lease, error) {
	session, err := h.getSession(ctx)
	if err != nil {
		return nil, err
	}
	lease, err := session.Checkout(ctx, account, &meridianv1.Checkout{ReplaceEpoch: epoch})
	if err != nil {
		return nil, err
	}
	return &Lease{session, client.NewParty(lease)}, nil
}

func (h *Holder) getSession(ctx context.Context) (_ *client.Session, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.session == nil || h.session.Err() != nil {
		// A checkout fences its account, so a takeover needs no shard but the account's and the location's.
		h.session, err = h.Ledger.OpenSession(ctx, client.SessionOptions{Location: command.ReservedAccount, AcceptPartialFence: true})
	}
	return h.session, err
}

// Release ends the lease, unless it is nil or has ended. Unlike Holder.Close, it needs no shard but the account's.
func (l *Lease) Release(ctx context.Context) error {
	if l == nil {
		return nil
	}
	_, err := l.session.Call(ctx, client.NewRelease(l.party))
	if code := client.GetCode(err); code == meridianv1.Code_CODE_STALE_LEASE || code == meridianv1.Code_CODE_SESSION_REVOKED {
		return nil
	}
	return err
}

// Close ends the session, if there is one.
func (h *Holder) Close(ctx context.Context) {
	if h.session != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sessionCloseTimeout)
		defer cancel()
		_ = h.session.Close(ctx) // It fails while any shard is down. Without renewals the session expires.
	}
}

// RevokeLease ends the live lease of account, if it has one, and returns the account's status before that.
func RevokeLease(ctx context.Context, ledger *client.Client, account uint64) (*meridianv1.AccountStatus, error) {
	holder := Holder{Ledger: ledger}
	defer holder.Close(ctx)
	lease, status, err := holder.TakeLease(ctx, account)
	if err != nil {
		return nil, err
	}
	return status, lease.Release(ctx)
}
