package gateway

import (
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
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

// queryPool runs each query at once on a goroutine of its own. It reuses goroutines, the most recent first,
// because growing a new stack costs about half as much as a query.
type queryPool struct {
	mutex       sync.Mutex
	idleWorkers []chan queryTask
	isClosed    bool
}

func (p *queryPool) startQuery(task queryTask) {
	p.mutex.Lock()
	last := len(p.idleWorkers) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(task)
		return
	}
	worker := p.idleWorkers[last]
	p.idleWorkers = p.idleWorkers[:last]
	p.mutex.Unlock()
	worker <- task
}

func (p *queryPool) runWorker(task queryTask) {
	tasks := make(chan queryTask, 1)
	for isOpen := true; isOpen; task, isOpen = <-tasks {
		task.answerQuery()
		if !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *queryPool) addIdleWorker(tasks chan queryTask) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idleWorkers) == maxIdleWorkerCount {
		return false
	}
	p.idleWorkers = append(p.idleWorkers, tasks)
	return true
}

func (p *queryPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, worker := range p.idleWorkers {
		close(worker)
	}
	p.idleWorkers, p.isClosed = nil, true
}

func (t queryTask) answerQuery() {
	encoded := wire.GetBuffer()
	defer encoded.Release()
	ctx := routing.WithCaller(movequeue.WithSenderID(t.exchange.ctx, uint16(t.exchange.id)), routing.MakeCaller(t.exchange.credential.GetId()))
	encoded.Bytes = t.exchange.gateway.options.Queries.AppendResponse(ctx, encoded.Bytes, t.request, t.timeout)
	t.exchange.DeliverReply(t.token, routing.StatusAnswered, encoded.Bytes)
}
