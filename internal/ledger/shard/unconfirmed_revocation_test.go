package shard

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueReplacedSessionCommitsOnUnconfirmedShard(t *testing.T) {
	i := newTestInstance(t)
	open := i.submit(i.newOpenSession(i.session.Location))
	i.deliverAmong(2, 3)
	i.tick(3, confirmationTimeoutMs)
	unconfirmedShards := i.requireCode(open, meridianv1.Code_CODE_OK).Session.UnconfirmedShards
	loot := i.submit(i.newLoot())
	i.deliverAmong()
	var violation error
	if i.responses[loot].GetAction() != nil {
		violation = fmt.Errorf("incarnation %d committed after its replacement had opened with unconfirmed_shards %v", i.session.Incarnation, unconfirmedShards)
	}
	knownissue.ExpectFailure(t, violation)
}
