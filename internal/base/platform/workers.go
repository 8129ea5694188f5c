package platform

import "sync"

// workerPool runs the background tasks. Its goroutines persist, so a task does not have to grow a new stack.
type workerPool struct {
	maxCount int

	mutex sync.Mutex
	count int
	// idle holds the channels of the workers without a task. The last has the warmest stack.
	idle []chan func()
	// tasks wait for a worker.
	tasks    []func()
	isClosed bool
}

// RunInBackground implements Runtime.
func (s *System) RunInBackground(task func()) {
	p := &s.workers
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch last := len(p.idle) - 1; {
	case p.isClosed:
	case last >= 0:
		p.idle[last] <- task
		p.idle = p.idle[:last]
	case p.count < p.maxCount:
		p.count++
		assigned := make(chan func(), 1)
		assigned <- task
		s.running.Go(func() { s.runWorker(assigned) })
	default:
		p.tasks = append(p.tasks, task)
	}
}

func (s *System) runWorker(assigned chan func()) {
	for task := range assigned {
		if !s.stopped.Load() {
			task()
		}
		s.workers.assignNextTask(assigned)
	}
}

func (p *workerPool) assignNextTask(assigned chan func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isClosed:
		close(assigned)
	case len(p.tasks) > 0:
		assigned <- p.tasks[0]
		p.tasks[0], p.tasks = nil, p.tasks[1:]
	default:
		p.idle = append(p.idle, assigned)
	}
}

// close ends each worker after its present task.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, assigned := range p.idle {
		close(assigned)
	}
	p.idle, p.isClosed = nil, true
}
