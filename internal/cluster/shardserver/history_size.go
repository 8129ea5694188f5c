package shardserver

// EstimateHistoryBytes is history.Log.EstimateTotalBytes. It is safe on any goroutine.
func (s *Server) EstimateHistoryBytes() uint64 { return s.history.EstimateTotalBytes() }
