package notification

import (
	"bytes"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

func TestLogCopiesBodiesAndReusesTheirMemory(t *testing.T) {
	const batchCount, maxAllocationCount = 1000, 20
	l, buffer, account := makeLog(1, 256<<10), make([]byte, 100), uint64(0)
	getExpectedBody := func(body []byte, account uint64) []byte {
		body = body[:account%uint64(len(body))]
		for index := range body {
			body[index] = byte(account)
		}
		return body
	}
	addBatch := func() {
		for range batchCount {
			account++
			l.addNotification(shard.Notification{Account: account, Body: getExpectedBody(buffer, account)})
			l.evictNotifications(0)
		}
	}
	for range 10 {
		addBatch()
	}
	if allocationCount := testing.AllocsPerRun(10, addBatch); allocationCount > maxAllocationCount {
		t.Errorf("%v allocations for %d notifications, expected at most %d", allocationCount, batchCount, maxAllocationCount)
	}
	if len(l.pending) < batchCount {
		t.Fatalf("%d notifications are retained, expected at least %d", len(l.pending), batchCount)
	}
	for index := range l.pending {
		stored := l.getNotification(&l.pending[index])
		if expected := getExpectedBody(buffer, stored.Account); !bytes.Equal(stored.Body, expected) {
			t.Fatalf("account %d has the body %v, expected %v", stored.Account, stored.Body, expected)
		}
	}
}
