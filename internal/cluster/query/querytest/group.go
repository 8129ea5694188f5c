package querytest

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
)

// group is a replica.Group of one voter without a log.
type group struct {
	t      testing.TB
	queue  platform.Queue
	server *shardserver.Server
	// The queue owns these fields.
	index               uint64
	isSaving, isClosing bool
}

func (g *group) ApplyQueue() platform.Queue { return g.queue }

func (g *group) ScheduleRound(submit func()) { g.queue.Post(submit) }

func (g *group) Propose(_ replica.Leadership, data []byte) {
	g.queue.Post(func() {
		if !g.isClosing {
			g.index++
			g.server.Apply(g.index, data)
		}
	})
}

func (g *group) ConfirmLeadership(_ replica.Leadership, done func(confirmed bool)) {
	g.queue.Post(func() { done(true) })
}

func (g *group) RequestCheckpoint() {
	g.queue.Post(func() {
		if !g.isClosing {
			g.saveCheckpoint(func() {})
		}
	})
}

func (g *group) ReportCorruption(err error) { g.t.Error(err) }

func (g *group) ReportLatentDamage(err error) { g.t.Error(err) }

func (g *group) HasEntriesAfter(uint64) bool           { return false }
func (g *group) ReportDigest(replica.Digest)           {}
func (g *group) GetDigestStatus() replica.DigestStatus { return replica.DigestStatus{} }

func (g *group) saveCheckpoint(done func()) {
	if g.isSaving {
		g.queue.PostAfter(retryInterval, func() { g.saveCheckpoint(done) })
		return
	}
	g.isSaving = true
	g.server.SaveCheckpoint(replica.Checkpoint{Index: g.index}, func(err error) {
		if err != nil {
			g.t.Error(err)
		}
		g.queue.Post(func() {
			g.isSaving = false
			done()
		})
	})
}

// close saves a checkpoint and closes the server.
func (g *group) close() {
	closed := make(chan struct{})
	g.queue.Post(func() {
		g.isClosing = true
		g.saveCheckpoint(func() { g.server.Close(func() { close(closed) }) })
	})
	<-closed
	g.queue.Close()
}

func (*group) SetUrgent(bool) {}
