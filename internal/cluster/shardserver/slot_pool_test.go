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

func TestKnownIssueOneCallerTakesAllCheckoutSlots(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	admitCheckout := func(location, account uint64) bool {
		checkout := command.Command{Type: command.TypeCheckout, Actor: account, Session: command.Session{Location: location, Incarnation: 1}}
		return p.admitCall(routing.Call{Class: routing.ClassCheckout, Payload: checkout.Append(nil)}, 0)
	}
	for index := range uint64(classLimits[routing.ClassCheckout].outstandingCount) {
		admitCheckout(1, 1000+index)
	}
	var violation error
	if !admitCheckout(2, 7) {
		violation = errors.New("the checkout of location 2 was refused while location 1 held every slot")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueOneCallerTakesItsCredentialsSessionSlots(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	for index := range uint64(classLimits[routing.ClassSession].outstandingCount) {
		admitSessionCall(p, command.TypeRenewSession, 1, 1000+index)
	}
	var violation error
	if !admitSessionCall(p, command.TypeRenewSession, 1, 2) {
		violation = errors.New("the renewal of location 2 was refused beside its credential's renewals of thousands of locations")
	}
	if !admitSessionCall(p, command.TypeRenewSession, 2, 3) {
		t.Fatal("the renewal of credential 2 was refused, expected a slot")
	}
	knownissue.ExpectFailure(t, violation)
}
