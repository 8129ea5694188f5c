package shardserver

// EstimateHistoryBytes is history.Log.EstimateTotalBytes. It is safe on any goroutine.
func (s *Server) EstimateHistoryBytes() uint64 { return s.history.EstimateTotalBytes() }

// NeedsArchive is history.Log.NeedsArchive. It is safe on any goroutine.
func (s *Server) NeedsArchive() bool { return s.history.NeedsArchive() }
