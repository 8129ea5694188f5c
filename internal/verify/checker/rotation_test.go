package checker_test

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
)

// One set of callers keeps its old tokens until the finish cuts it off with calls in flight. A second set has the reissued ones.
func TestKeyRotationKeepsEveryPromise(t *testing.T) {
	const answerCount = 300
	cluster, world := startRecordedCluster(t, localcluster.Options{ShardCount: 2}), newRandomWorld()
	oldTraffic := startWorldTraffic(t, world, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t))
	defer oldTraffic.stopCallers()
	world.waitForAnswers(t, answerCount)
	requireNoError(t, cluster.runCommand(t, "authority", "rotate"))
	injectFault(t, cluster, cluster.Nodes()[0], killRound, func() { world.waitForAnswers(t, answerCount) })

	for _, role := range clusterdir.Roles {
		requireNoError(t, cluster.runCommand(t, "credential", "reissue", cluster.CredentialPath(role)))
	}
	newTraffic := startWorldTraffic(t, world, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t))
	defer newTraffic.stopCallers()
	world.waitForAnswers(t, answerCount)
	requireNoError(t, cluster.runCommand(t, "authority", "rotate", "--finish", "--force"))
	oldTraffic.stopCallers()
	injectFault(t, cluster, cluster.Nodes()[1], killRound, func() { world.waitForAnswers(t, answerCount) })
	newTraffic.stopCallers()

	newTraffic.recordPaths = append(newTraffic.recordPaths, oldTraffic.recordPaths...)
	for ticket, startTime := range oldTraffic.ticketStartTimes {
		if laterTime, isKnown := newTraffic.ticketStartTimes[ticket]; !isKnown || startTime.Before(laterTime) {
			newTraffic.ticketStartTimes[ticket] = startTime
		}
	}
	newTraffic.finish(t)
	requireNoError(t, cluster.CheckProcesses())
	report := newTraffic.verify(t, true)
	requireNoViolation(t, report)
	if report.ExecutedCount == 0 || report.ReadCount == 0 {
		t.Errorf("report %+v, expected transactions and reads", *report)
	}
}
