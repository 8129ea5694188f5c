package auth

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestOpenGrantFollowsAStepOfTheClock(t *testing.T) {
	for step, expectedLifetime := range map[time.Duration]time.Duration{0: time.Hour, 24 * time.Hour: time.Second, -time.Hour: 2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var offset atomic.Int64
			authority, startTime := mustSucceed(NewAuthority()), time.Now()
			authority.GetTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
			token := mustSucceed(authority.IssueToken(&meridianv1.Credential{Name: "web", Role: meridianv1.Role_ROLE_SERVICE, ExpireTime: startTime.Add(time.Hour).UnixNano()}))
			ctx, release, err := NewVerifier(authority).Authenticate(t.Context(), token)
			if err != nil {
				t.Fatal(err)
			}
			defer release()
			synctest.Wait()
			offset.Store(int64(step))
			<-ctx.Done()
			if lifetime := time.Since(startTime); lifetime != expectedLifetime || !errors.Is(context.Cause(ctx), ErrUnauthenticated) {
				t.Errorf("step %v: the grant ended after %v with %v, expected an expiry after %v", step, lifetime, context.Cause(ctx), expectedLifetime)
			}
		})
	}
}

func TestTokenThatMayHaveExpiredIsRefusedRetryably(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var uncertainty atomic.Int64
		authority := mustSucceed(NewAuthority())
		verifier := NewVerifier(authority)
		verifier.GetTimeBounds = func() (int64, int64) { return time.Now().UnixNano(), time.Now().UnixNano() + uncertainty.Load() }
		authenticate := func(expireTime int64) (context.Context, error) {
			token := mustSucceed(authority.IssueToken(&meridianv1.Credential{Name: "web", Role: meridianv1.Role_ROLE_SERVICE, ExpireTime: expireTime}))
			ctx, release, err := verifier.Authenticate(t.Context(), token)
			if err == nil {
				t.Cleanup(release)
			}
			return ctx, err
		}
		now := time.Now().UnixNano()
		openContext := mustSucceed(authenticate(now + int64(time.Minute)))
		uncertainty.Store(int64(time.Hour))
		for expireTime, expected := range map[int64]error{0: nil, now: ErrUnauthenticated, now + 1: ErrUncertainTime, now + int64(time.Hour): ErrUncertainTime, now + int64(time.Hour) + 1: nil} {
			if _, err := authenticate(expireTime); !errors.Is(err, expected) {
				t.Errorf("expire_time %d at time %d: error %v, expected %v", expireTime, now, err, expected)
			}
		}
		time.Sleep(expiryCheckInterval + time.Millisecond)
		if cause := context.Cause(openContext); !errors.Is(cause, ErrUncertainTime) || errors.Is(cause, ErrUnauthenticated) {
			t.Errorf("an open grant has cause %v, expected only ErrUncertainTime", cause)
		}
	})
}
