package gateway

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestDescriptorTableHasRoomForAllConnections(t *testing.T) {
	growDescriptorTable()
	status, err := os.ReadFile("/proc/self/status")
	match := regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)
	if match == nil {
		t.Skipf("the kernel does not report the table's size: %v", err)
	}
	if size, _ := strconv.Atoi(string(match[1])); size < computeConnectionLimit() {
		t.Errorf("the table has %d descriptors, expected at least %d", size, computeConnectionLimit())
	}
}
