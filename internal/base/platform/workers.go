package platform

import "sync"

// WorkerPool runs tasks on goroutines that persist, so that a task does not have to grow a new stack. It
// reuses the most recently idle goroutine first, whose stack is the likeliest to be in the CPU cache.
type WorkerPool[Task any] struct {
	// RunTask is called for each task.
	RunTask func(Task)
	// MaxCount is the number of workers from which a task waits for one. MaxIdleCount is the number that are kept without a task.
	MaxCount, MaxIdleCount int

	running sync.WaitGroup
	mutex   sync.Mutex
	count   int
	// idle holds the channels of the workers without a task.
	idle []chan Task
	// tasks wait for a worker.
	tasks    []Task
	isClosed bool
}

// Submit starts or queues task without blocking. After Close it discards task, and returns false.
func (p *WorkerPool[Task]) Submit(task Task) (isAccepted bool) {
	var assigned chan Task
	p.mutex.Lock()
	isAccepted = !p.isClosed
	switch last := len(p.idle) - 1; {
	case !isAccepted:
	case last >= 0:
		assigned, p.idle = p.idle[last], p.idle[:last]
	case p.count < p.MaxCount:
		assigned = p.startWorker()
	default:
		p.tasks = append(p.tasks, task)
	}
	p.mutex.Unlock()
	if assigned != nil {
		assigned <- task
	}
	return isAccepted
}

func (p *WorkerPool[Task]) startWorker() chan Task {
	assigned := make(chan Task, 1)
	p.count++
	p.running.Go(func() {
		for task := range assigned {
			p.RunTask(task)
			p.assignNextTask(assigned)
		}
	})
	return assigned
}

func (p *WorkerPool[Task]) assignNextTask(assigned chan Task) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case !p.isClosed && len(p.tasks) > 0:
		assigned <- p.tasks[0]
		clear(p.tasks[:1])
		p.tasks = p.tasks[1:]
	case !p.isClosed && len(p.idle) < p.MaxIdleCount:
		p.idle = append(p.idle, assigned)
	default:
		p.count--
		close(assigned)
	}
}

// Close ends each worker after its present task, and discards the tasks that wait for one.
func (p *WorkerPool[Task]) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, assigned := range p.idle {
		close(assigned)
	}
	p.idle, p.isClosed = nil, true
}

// Wait follows Close, and returns when every worker has ended.
func (p *WorkerPool[Task]) Wait() { p.running.Wait() }
