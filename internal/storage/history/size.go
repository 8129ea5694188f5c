package history

// indexPercent is about the size of the runs relative to the pages, under the workload peak.
const indexPercent = 22

// EstimateTotalBytes returns about the size of all segments and runs that the log has written, also of the dropped ones. It is
// safe on any goroutine.
func (l *Log) EstimateTotalBytes() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.buffers[len(l.buffers)-1].firstPage * pageBytes * (100 + indexPercent) / 100
}
