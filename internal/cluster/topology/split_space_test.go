package topology

import (
	"errors"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const testRowBytes = 1 << 30

// reportDiskSpace starts a version in which each shard has testRowBytes of rows, and node 3 has availableBytes free.
func (p *planner) reportDiskSpace(availableBytes uint64) {
	p.advance()
	for _, node := range p.Nodes {
		p.observer.getReport(node.Id).Usage = &meridianv1.NodeUsage{CoreCount: 32, BusyCores: 2, DiskAvailableBytes: 1 << 40}
	}
	p.observer.getReport(3).Usage.DiskAvailableBytes = availableBytes
	for _, shard := range p.Shards() {
		p.findLeaderReport(shard).Load = &meridianv1.ShardLoad{RowBytes: testRowBytes}
	}
}

func TestAutomaticSplitsFitIntoTheFreeSpace(t *testing.T) {
	for availableBytes, expectedCount := range map[uint64]int{
		2*testRowBytes + minFreeBytesAfterSplit - 1: 0,
		2*testRowBytes + minFreeBytesAfterSplit:     1,
		4*testRowBytes + minFreeBytesAfterSplit:     2,
		// A node of an earlier release reports no free space.
		0: 4,
	} {
		p := newTestPlanner(t, 3, 3, 4, 3)
		p.plan()
		for range 50 {
			p.reportDiskSpace(availableBytes)
			p.plan()
		}
		if count := len(p.ListSplits()); count != expectedCount {
			t.Errorf("%d bytes are free: %d splits, expected %d", availableBytes, count, expectedCount)
		}
	}
}

func TestOperatorsSplitIsRefusedWithoutSpace(t *testing.T) {
	for _, isMeasured := range []bool{true, false} {
		p := newTestPlanner(t, 3, 3, 1, 3)
		p.plan()
		p.reportDiskSpace(testRowBytes)
		p.plan()
		if p.reportDiskSpace(testRowBytes); !isMeasured {
			p.findLeaderReport(p.Groups[0]).Load = nil
		}
		_, err := p.startSplit(1, p.Groups[0].LastSlot)
		if err == nil || errors.As(err, new(retryableError)) || !strings.Contains(err.Error(), "node 3 has 1024 MiB free, and a split of shard 1 needs 2304 MiB") {
			t.Errorf("measured %t: error %v, expected a final refusal that names node 3", isMeasured, err)
		}
		p.reportDiskSpace(3 * testRowBytes)
		if _, err := p.startSplit(1, p.Groups[0].LastSlot); err != nil {
			t.Errorf("measured %t: error %v with enough space, expected none", isMeasured, err)
		}
	}
}

func TestEveryReportHasTheFreeSpace(t *testing.T) {
	if usage := startTestCluster(t, 3, 1, 3).findAgent().buildReport(false).Usage; usage.DiskAvailableBytes == 0 {
		t.Errorf("usage %v, expected the free space of the disk", usage)
	}
}
