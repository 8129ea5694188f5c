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

func TestKnownIssueOneCallerTakesAllSessionSlots(t *testing.T) {
	p := newTestCluster(t).groups[1].server.proposer
	admitRenewal := func(location uint64) bool {
		renewal := command.Command{Type: command.TypeRenewSession, Session: command.Session{Location: location, Incarnation: 1}}
		return p.admitCall(routing.Call{Class: routing.ClassSession, Payload: renewal.Append(nil)}, 0)
	}
	// A gateway passes on 32 renewals for each location of a credential.
	for index := range uint64(classLimits[routing.ClassSession].outstandingCount) {
		admitRenewal(1000 + index/32)
	}
	var violation error
	if !admitRenewal(2) {
		violation = errors.New("the renewal of location 2 was refused while the 128 locations of one caller held every slot")
	}
	knownissue.ExpectFailure(t, violation)
}
