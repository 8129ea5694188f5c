package gateway_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// startMinter returns a function that mints under a quota of 1,000, with a timeout of 20 s, and returns the resulting call.
func startMinter(t *testing.T, options gateway.Options) func(amount int64) *gatewaytest.Call {
	cluster, node := startCluster(t, options)
	stream := openExchangeWithCredential(t, cluster, &meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE, MoneyQuota: 1000})
	return func(amount int64) *gatewaytest.Call {
		request := gatewaytest.NewMint(7, amount)
		request.TimeoutMs, request.GetAction().RequestId = 20_000, client.NewRequestID()
		mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{request}}))
		return node.ReceiveCall()
	}
}

func TestMintCountsAgainstTheQuotaFromItsLatestPossibleCommit(t *testing.T) {
	answerWithCode := func(code meridianv1.Code) func(*gatewaytest.Call) {
		return func(call *gatewaytest.Call) { call.Answer(&meridianv1.Response{Error: &meridianv1.Error{Code: code}}) }
	}
	for name, test := range map[string]struct {
		// reply runs at 10 s.
		reply       func(*gatewaytest.Call)
		releaseTime time.Duration
	}{
		"commit":    {func(call *gatewaytest.Call) { call.Answer(&meridianv1.Response{}) }, 70 * time.Second},
		"rejection": {answerWithCode(meridianv1.Code_CODE_PRECONDITION_FAILED), 70 * time.Second},
		"no result": {answerWithCode(meridianv1.Code_CODE_UNAVAILABLE), 81 * time.Second},
		"no reply":  {func(call *gatewaytest.Call) { call.Sink.DeliverReply(call.Token, routing.StatusUnavailable, nil) }, 81 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			clock := &manualClock{Runtime: platform.NewSystem(nil)}
			sendMint := startMinter(t, gateway.Options{Runtime: clock})
			delayed := sendMint(995)
			clock.time.Store(int64(10 * time.Second))
			test.reply(delayed)
			for _, now := range []time.Duration{test.releaseTime, test.releaseTime + time.Second} {
				clock.time.Store(int64(now))
				// A lookup replaces a mint beyond the quota.
				if isSubmitted := sendMint(995).Command.Type != command.TypeQuery; isSubmitted != (now > test.releaseTime) {
					t.Errorf("mint at %v: submitted %t, expected that only after %v", now, isSubmitted, test.releaseTime)
				}
			}
		})
	}
}

func TestMintUnderAQuotaHasACommitDeadline(t *testing.T) {
	const latestTime = int64(time.Hour)
	for name, test := range map[string]struct {
		version                      clusterversion.Version
		latestTime, expectedDeadline int64
	}{
		"version 8":    {clusterversion.Version8, latestTime, latestTime + int64(20*time.Second)},
		"version 7":    {clusterversion.Version7, latestTime, 0},
		"unknown time": {clusterversion.Version8, math.MaxInt64, 0},
	} {
		t.Run(name, func(t *testing.T) {
			clock := &manualClock{Runtime: platform.NewSystem(nil)}
			clock.version.Raise(test.version, test.version)
			sendMint := startMinter(t, gateway.Options{Runtime: clock, GetTimeBounds: func() (int64, int64) { return 0, test.latestTime }})
			// The first mint waits for the node's share, and the second is within its reserve.
			for range 2 {
				if deadline := sendMint(1).Command.CommitDeadline; deadline != test.expectedDeadline {
					t.Errorf("CommitDeadline is %d, expected %d", deadline, test.expectedDeadline)
				}
			}
		})
	}
}

func TestKnownIssueMintCanCommitLateWhileTheTimeIsUncertain(t *testing.T) {
	clock := &manualClock{Runtime: platform.NewSystem(nil)}
	clock.version.Raise(clusterversion.Version8, clusterversion.Version8)
	const earliestTime, latestTime = int64(time.Hour), int64(2 * time.Hour)
	sendMint := startMinter(t, gateway.Options{Runtime: clock, GetTimeBounds: func() (int64, int64) { return earliestTime, latestTime }})
	var violation error
	if delay := time.Duration(sendMint(1).Command.CommitDeadline - earliestTime); delay > time.Minute {
		violation = fmt.Errorf("a mint with a timeout of 20 s may commit %v after its admission", delay)
	}
	knownissue.ExpectFailure(t, violation)
}
