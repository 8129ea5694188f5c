//go:build !record

package shardserver

// recordEntry does nothing without the build tag "record". With it, a node copies all entries to a file, which slows it
// and is only for profiling their execution (docs/benchmarking.md, journal/measurements/execution-cost.md).
func (*Server) recordEntry([]byte) {}
