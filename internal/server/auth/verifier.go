package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// expiryCheckInterval bounds how long a grant outlives its expiry if the clock steps forward.
const expiryCheckInterval = time.Second

// ErrUncertainTime is wrapped by the error for a token that may or may not have expired. The caller may retry.
var ErrUncertainTime = errors.New("the cluster's time is uncertain")

// Verifier checks tokens against the authority and the revocation list. It is safe for concurrent use.
type Verifier struct {
	// AwaitRevocations, if set before the first call, delays each token until the revocation list may be trusted.
	AwaitRevocations func(ctx context.Context, credential *meridianv1.Credential) error
	// AwaitTime, if set before the first call, returns nil once GetTimeBounds may be trusted. It delays each token that expires.
	AwaitTime func(ctx context.Context) error
	// GetTimeBounds returns an interval that contains the present time. The default is the instant of Authority.GetTime.
	GetTimeBounds func() (earliestTime, latestTime int64)

	authority *Authority
	// deletedExpireTime is the highest argument of RefuseExpired.
	deletedExpireTime atomic.Int64

	mutex   sync.Mutex
	revoked map[uint64]struct{}
	// revokedIDs has the keys of revoked, in the order of their addition.
	revokedIDs []uint64
	grants     map[*grant]struct{}
	// connections holds the arguments of TrackConnection.
	connections map[*atomic.Pointer[meridianv1.Credential]]struct{}
}

// grant is a call or a stream that is running under a credential.
type grant struct {
	credential *meridianv1.Credential
	cancel     context.CancelCauseFunc
}

type credentialKey struct{}

// NewVerifier returns a verifier with an empty revocation list.
func NewVerifier(authority *Authority) *Verifier {
	return &Verifier{
		AwaitTime: func(context.Context) error { return nil }, authority: authority, revoked: map[uint64]struct{}{}, grants: map[*grant]struct{}{},
		connections: map[*atomic.Pointer[meridianv1.Credential]]struct{}{},
		GetTimeBounds: func() (int64, int64) {
			now := authority.GetTime().UnixNano()
			return now, now
		},
	}
}

// Revoke adds credential IDs to the revocation list, which only grows, and cancels their contexts.
// It never blocks, and is cheap for IDs that are already on the list.
func (v *Verifier) Revoke(ids ...uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	previousCount := len(v.revoked)
	for _, id := range ids {
		if _, isKnown := v.revoked[id]; !isKnown {
			v.revoked[id], v.revokedIDs = struct{}{}, append(v.revokedIDs, id)
		}
	}
	if len(v.revoked) == previousCount {
		return
	}
	for active := range v.grants {
		if _, isRevoked := v.revoked[active.credential.Id]; isRevoked {
			active.cancel(newInvalidCredentialError(active.credential, "is revoked"))
		}
	}
}

// CancelUntrustedGrants cancels the contexts of the tokens whose keys Authority.ApplyState has removed.
func (v *Verifier) CancelUntrustedGrants() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for active := range v.grants {
		v.cancelIfUntrusted(active)
	}
}

func (v *Verifier) cancelIfUntrusted(active *grant) {
	if active.credential.KeyGeneration < v.authority.ring.Load().trusted[0].generation {
		active.cancel(newInvalidCredentialError(active.credential, "has a token of a key that has been replaced"))
	}
}

// TrackConnection counts the credential in latest as in use until ctx ends, also between its calls. latest must not hold nil.
func (v *Verifier) TrackConnection(ctx context.Context, latest *atomic.Pointer[meridianv1.Credential]) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.connections[latest] = struct{}{}
	context.AfterFunc(ctx, func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		delete(v.connections, latest)
	})
}

// ListOutdatedCredentials returns up to maxCount IDs that are in use with a token of an earlier generation than the signing one.
// Revoked and expired tokens do not count toward maxCount.
func (v *Verifier) ListOutdatedCredentials(maxCount int) (ids []uint64) {
	ring := v.authority.ring.Load()
	if GetPhase(ring.step) != PhaseOverlapping {
		return nil
	}
	now := max(v.authority.GetTime().UnixNano(), v.deletedExpireTime.Load())
	v.mutex.Lock()
	defer v.mutex.Unlock()
	addIfOutdated := func(credential *meridianv1.Credential) {
		_, isRevoked := v.revoked[credential.Id]
		isExpired := credential.ExpireTime != 0 && credential.ExpireTime <= now
		isOutdated := credential.KeyGeneration < ring.getSigningKeys().generation && credential.Role != meridianv1.Role_ROLE_JOIN && !isRevoked && !isExpired
		if isOutdated && len(ids) < maxCount && !slices.Contains(ids, credential.Id) {
			ids = append(ids, credential.Id)
		}
	}
	for active := range v.grants {
		addIfOutdated(active.credential)
	}
	for latest := range v.connections {
		// The token of an idle connection may be from before the previous rotation, and so be refused already.
		if credential := latest.Load(); credential.KeyGeneration >= ring.trusted[0].generation {
			addIfOutdated(credential)
		}
	}
	return ids
}

// ListRevoked returns the revocation list in the order of addition. The caller must not modify it.
func (v *Verifier) ListRevoked() []uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.revokedIDs
}

func (v *Verifier) isRevoked(id uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, isRevoked := v.revoked[id]
	return isRevoked
}

// RefuseExpired makes the tokens that expire at or before expireTime expired, even if the clock is set back. The registry
// has deleted their credentials, and with them any revocation. The calls must not be concurrent.
func (v *Verifier) RefuseExpired(expireTime int64) {
	v.deletedExpireTime.Store(max(expireTime, v.deletedExpireTime.Load()))
}

func newInvalidCredentialError(credential *meridianv1.Credential, reason string) error {
	return fmt.Errorf("%w: credential %q (ID %d) %s", ErrUnauthenticated, credential.Name, credential.Id, reason)
}

// Authenticate verifies token and returns a context that carries its credential. When the credential
// is revoked or expires, the context ends with a cause that wraps ErrUnauthenticated, and when it may have
// expired, with one that wraps ErrUncertainTime. The caller must call release.
func (v *Verifier) Authenticate(parent context.Context, token string) (ctx context.Context, release func(), err error) {
	credential, err := v.authority.parseToken(token)
	if err == nil && v.AwaitRevocations != nil {
		err = v.AwaitRevocations(parent, credential)
	}
	if err == nil && credential.ExpireTime != 0 {
		err = v.AwaitTime(parent)
	}
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(routing.WithCredentialID(parent, credential.Id), credentialKey{}, credential))
	if credential.ExpireTime != 0 && v.checkExpiry(credential, cancel) {
		go v.watchExpiry(ctx, credential, cancel)
	}
	active := &grant{credential: credential, cancel: cancel}
	release = func() {
		cancel(nil)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		delete(v.grants, active)
	}
	v.mutex.Lock()
	v.grants[active] = struct{}{}
	v.cancelIfUntrusted(active)
	if _, isRevoked := v.revoked[credential.Id]; isRevoked {
		cancel(newInvalidCredentialError(credential, "is revoked"))
	}
	v.mutex.Unlock()
	if err = context.Cause(ctx); err != nil {
		release()
		return nil, nil, err
	}
	return ctx, release, nil
}

// checkExpiry calls cancel if credential has expired or may have, and otherwise reports true.
func (v *Verifier) checkExpiry(credential *meridianv1.Credential, cancel context.CancelCauseFunc) (isValid bool) {
	earliestTime, latestTime := v.GetTimeBounds()
	switch expireTime := time.Unix(0, credential.ExpireTime).UTC(); {
	case credential.ExpireTime <= max(earliestTime, v.deletedExpireTime.Load()):
		cancel(newInvalidCredentialError(credential, "expired at "+expireTime.Format(time.RFC3339)))
	case credential.ExpireTime <= latestTime:
		cancel(fmt.Errorf("%w, so credential %q (ID %d) may have expired at %s", ErrUncertainTime, credential.Name, credential.Id, expireTime.Format(time.RFC3339)))
	default:
		return true
	}
	return false
}

// watchExpiry repeats checkExpiry until ctx ends. One timeout would not follow a correction of the clock.
func (v *Verifier) watchExpiry(ctx context.Context, credential *meridianv1.Credential, cancel context.CancelCauseFunc) {
	for ctx.Err() == nil {
		_, latestTime := v.GetTimeBounds()
		select {
		case <-ctx.Done():
		case <-time.After(min(expiryCheckInterval, time.Duration(credential.ExpireTime-latestTime))):
			v.checkExpiry(credential, cancel)
		}
	}
}

// GetCredential returns the credential of a context from Authenticate, or nil. It must not be modified.
func GetCredential(ctx context.Context) *meridianv1.Credential {
	credential, _ := ctx.Value(credentialKey{}).(*meridianv1.Credential)
	return credential
}
