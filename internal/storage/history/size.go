package history

// indexPercent is about the size of the runs relative to the pages, under the workload peak.
const indexPercent = 22

// EstimateTotalBytes returns about the size of all segments and runs that the log and its predecessors have written, also of the dropped ones. It is
// safe on any goroutine.
func (l *Log) EstimateTotalBytes() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pageCount := l.buffers[len(l.buffers)-1].firstPage
	for _, listed := range l.ancestry.predecessors {
		pageCount += listed.opened.pageCount
	}
	return pageCount * pageBytes * (100 + indexPercent) / 100
}
