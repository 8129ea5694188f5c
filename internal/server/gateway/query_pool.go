package gateway

import (
	"math"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const maxIdleWorkerCount = 512

// queryTask is an admitted request that Options.Queries answers.
type queryTask struct {
	exchange *exchange
	token    uint64
	request  *meridianv1.Request
	timeout  time.Duration
}

// newQueryPool returns a pool that runs each query at once. Growing a new stack costs about half as much as a query.
func newQueryPool() *platform.WorkerPool[queryTask] {
	return &platform.WorkerPool[queryTask]{RunTask: queryTask.answerQuery, MaxCount: math.MaxInt, MaxIdleCount: maxIdleWorkerCount}
}

// startQuery answers task even after the gateway's pool has closed, because the answer frees the request.
func (g *Gateway) startQuery(task queryTask) {
	if !g.queries.Submit(task) {
		go task.answerQuery()
	}
}

func (t queryTask) answerQuery() {
	encoded := wire.GetBuffer()
	defer encoded.Release()
	encoded.Bytes = t.exchange.gateway.options.Queries.AppendResponse(t.exchange.ctx, encoded.Bytes, t.request, t.timeout)
	t.exchange.DeliverReply(t.token, routing.StatusAnswered, encoded.Bytes)
}
