package shardserver

import (
	"errors"
	"testing"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestQueriesAndReadsLeaveTheSlotsOfActions(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	admitCall := func(commandType command.Type) bool {
		return p.admitCall(routing.Call{Class: routing.ClassInteractive, Payload: (&command.Command{Type: commandType}).Append(nil)}, 0)
	}
	for _, commandType := range []command.Type{command.TypeQuery, command.TypeRead} {
		admittedCount := 0
		for admitCall(commandType) {
			admittedCount++
		}
		if expected := classLimits[routing.ClassInteractive].outstandingCount; admittedCount != expected {
			t.Errorf("%d calls of type %d were admitted, expected %d", admittedCount, commandType, expected)
		}
	}
	if !admitCall(command.TypeTransaction) {
		t.Error("a transaction was refused, expected it to have slots of its own")
	}
}

func admitSessionCall(p *proposer, commandType command.Type, credentialID, location uint64) bool {
	change := command.Command{Type: commandType, Actor: location, Session: command.Session{Location: location, Incarnation: 1}}
	return p.admitCall(routing.Call{Class: routing.ClassSession, Caller: routing.MakeCaller(credentialID), Payload: change.Append(nil)}, 0)
}

func TestRepeatedRenewalsLeaveSessionSlotsToTheSameCredential(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	// A gateway passes on 32 renewals for each location of a credential.
	for index := range uint64(classLimits[routing.ClassSession].outstandingCount) {
		admitSessionCall(p, command.TypeRenewSession, 1, 1000+index/32)
	}
	if !admitSessionCall(p, command.TypeRenewSession, 1, 2) {
		t.Error("the renewal of location 2 was refused beside 32 renewals of each of 128 locations, expected a slot")
	}
	if !admitSessionCall(p, command.TypeOpenSession, 1, 1000) {
		t.Error("the open of location 1000 was refused beside its renewals, expected a slot")
	}
}

func TestOneCredentialGetsHalfOfTheSessionSlots(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	for index, expectedCount := range []uint64{4096, 2048, 1024} {
		credentialID, admittedCount := uint64(index+1), uint64(0)
		for admitSessionCall(p, command.TypeOpenSession, credentialID, admittedCount+1) {
			admittedCount++
		}
		if admittedCount != expectedCount {
			t.Errorf("%d opens of credential %d were admitted, expected %d", admittedCount, credentialID, expectedCount)
		}
	}
}

func TestRepeatedSessionCallsAreLimitedByTheirOwnCredentialsShare(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	for location := range uint64(classLimits[routing.ClassSession].outstandingCount) {
		admitSessionCall(p, command.TypeRenewSession, 1, 1000+location)
	}
	const expectedCount = 1024
	if admittedCount := countAdmittedCalls(func() bool { return admitSessionCall(p, command.TypeRenewSession, 2, 1) }); admittedCount != expectedCount {
		t.Errorf("%d renewals of one location of credential 2 were admitted, expected %d", admittedCount, expectedCount)
	}
}

func countAdmittedCalls(admitCall func() bool) (admittedCount int) {
	for admitCall() {
		admittedCount++
	}
	return admittedCount
}

func TestOneCredentialLeavesAReserveOfEachLimit(t *testing.T) {
	for name, test := range map[string]struct {
		class          routing.Class
		command        command.Command
		expectedCounts []int
	}{
		"checkouts": {routing.ClassCheckout, command.Command{Type: command.TypeCheckout}, []int{8192, 1024, 512}},
		"actions":   {routing.ClassInteractive, command.Command{Type: command.TypeTransaction}, []int{16384, 2048, 1024}},
		"reads":     {routing.ClassInteractive, command.Command{Type: command.TypeRead}, []int{16384, 2048, 1024}},
		"queries":   {routing.ClassInteractive, command.Command{Type: command.TypeQuery}, []int{16384, 2048, 1024}},
		"book":      {routing.ClassInteractive, command.Command{Type: command.TypePlaceOrder, Order: command.Order{Commodity: 7}}, []int{4096, 512, 256}},
		"bytes":     {routing.ClassBulk, command.Command{Type: command.TypeImport, Payload: make([]byte, 1<<20)}, []int{32, 4, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestCluster(t).groups[1].server.proposer
			call := routing.Call{Class: test.class, Commodity: test.command.Order.Commodity, Payload: test.command.Append(nil)}
			for index, expectedCount := range test.expectedCounts {
				call.Caller = routing.MakeCaller(uint64(index + 1))
				if admittedCount := countAdmittedCalls(func() bool { return p.admitCall(call, 0) }); admittedCount != expectedCount {
					t.Errorf("%d calls of credential %d were admitted, expected %d", admittedCount, index+1, expectedCount)
				}
			}
		})
	}
}

func TestStandingQueueOfOneCredentialAdmitsAnother(t *testing.T) {
	const class = routing.ClassInteractive
	p := newTestCluster(t).groups[1].server.proposer
	call := routing.Call{Class: class, Payload: (&command.Command{Type: command.TypeTransaction, Metadata: make([]byte, 1000)}).Append(nil)}
	for index := range 2 {
		call.Caller = routing.MakeCaller(uint64(index + 1))
		if index == 0 {
			p.admitCall(call, 0)
		}
		countAdmittedCalls(func() bool { return p.admitCall(call, maxBacklogTime) })
		queuedBytes, expectedBytes := p.usage.queuedBytes[class].GetCredentialAmount(call.Caller.GetOwner()), p.sizer.getMaxBacklogBytes(class)/(index+1)
		if queuedBytes < expectedBytes || queuedBytes > expectedBytes+len(call.Payload) {
			t.Errorf("credential %d queued %d bytes, expected %d and at most one more call", index+1, queuedBytes, expectedBytes)
		}
	}
	var expired []routing.Call
	for p.hasCalls(class) {
		p.selectCalls(class, &expired)
	}
	for _, selected := range append(expired, p.proposed...) {
		p.releaseCall(&selected)
	}
	if holderCount := p.usage.queuedBytes[class].GetCredentialCount() + p.usage.slots[class][writeSlots].GetCredentialCount(); holderCount != 0 {
		t.Errorf("%d amounts remain after all calls were released, expected 0", holderCount)
	}
}

func TestOneLocationLeavesCheckoutSlotsToItsCredential(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	admitCheckout := func(credentialID, location, account uint64) bool {
		checkout := command.Command{Type: command.TypeCheckout, Actor: account, Session: command.Session{Location: location, Incarnation: 1}}
		return p.admitCall(routing.Call{Class: routing.ClassCheckout, Caller: routing.MakeCaller(credentialID), Payload: checkout.Append(nil)}, 0)
	}
	for _, step := range []struct {
		credentialID, location uint64
		expectedCount          int
	}{{1, 1, 8192}, {1, 2, 512}, {1, 3, 256}, {2, 4, 640}} {
		account := uint64(1000)
		admittedCount := countAdmittedCalls(func() bool {
			account++
			return admitCheckout(step.credentialID, step.location, account)
		})
		if admittedCount != step.expectedCount {
			t.Errorf("%d checkouts of location %d were admitted, expected %d", admittedCount, step.location, step.expectedCount)
		}
	}
}

// A gateway passes on 3,072 session calls and 8,192 checkouts of one stream.
func TestStreamThatNamesThousandsOfLocationsLeavesSlotsToItsCredential(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	admitCheckout := func(location uint64) bool {
		checkout := command.Command{Type: command.TypeCheckout, Actor: location, Session: command.Session{Location: location, Incarnation: 1}}
		return p.admitCall(routing.Call{Class: routing.ClassCheckout, Caller: routing.MakeCaller(1), Payload: checkout.Append(nil)}, 0)
	}
	for index := range uint64(3072) {
		admitSessionCall(p, command.TypeRenewSession, 1, 10_000+index)
	}
	for index := range uint64(8192) {
		admitCheckout(10_000 + index)
	}
	for location := uint64(1); location <= 1000; location++ {
		if !admitSessionCall(p, command.TypeRenewSession, 1, location) || !admitCheckout(location) {
			t.Fatalf("the renewal or the checkout of location %d was refused, expected a slot", location)
		}
	}
	if !admitSessionCall(p, command.TypeRenewSession, 2, 3) {
		t.Error("the renewal of credential 2 was refused, expected a slot")
	}
}

func TestKnownIssueSeveralStreamsTakeTheirCredentialsSessionSlots(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	for index := range uint64(2 * 3072) {
		admitSessionCall(p, command.TypeRenewSession, 1, 1000+index)
	}
	var violation error
	if !admitSessionCall(p, command.TypeRenewSession, 1, 2) {
		violation = errors.New("the renewal of location 2 was refused beside the renewals of two streams of its credential")
	}
	if !admitSessionCall(p, command.TypeRenewSession, 2, 3) {
		t.Fatal("the renewal of credential 2 was refused, expected a slot")
	}
	knownissue.ExpectFailure(t, violation)
}
