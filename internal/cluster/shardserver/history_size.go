package shardserver

// EstimateHistoryBytes is history.Log.EstimateTotalBytes. It is safe on any goroutine.
func (s *Server) EstimateHistoryBytes() uint64 { return s.history.EstimateTotalBytes() }

// FindMissingHistory is history.Log.FindMissingHistory. It is safe on any goroutine.
func (s *Server) FindMissingHistory() error { return s.history.FindMissingHistory() }
