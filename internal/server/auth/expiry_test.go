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
