package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dovetailforge/meridian/internal/base/tracing"
)

// collectStages sends a histogram for each stage that starts and ends in this node.
func collectStages(metrics chan<- prometheus.Metric, tracer *tracing.Tracer) {
	for index, histogram := range tracer.GetHistograms() {
		stage := tracing.Stage(index)
		if !stage.IsLocal() {
			continue
		}
		buckets, totalCount := map[float64]uint64{}, uint64(0)
		for bucket, count := range histogram.Counts {
			if totalCount += count; bucket < tracing.BucketCount-1 {
				buckets[tracing.GetBucketBound(bucket).Seconds()] = totalCount
			}
		}
		writer := metricWriter{metrics, prometheus.Labels{"stage": stage.String()}}
		description := writer.describe("stage_duration_seconds", "Time that a sample of one in 128 actions spends in each stage on this node.")
		metrics <- prometheus.MustNewConstHistogram(description, totalCount, histogram.Sum.Seconds(), buckets)
	}
}
