package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// statusList is a Sink whose tokens are its indexes.
type statusList []Status

func (l statusList) DeliverReply(token uint64, status Status, _ []byte) { l[token] = status }

func TestFullReplyQueueFailsOnlyItsOwnCallsAndAtOnce(t *testing.T) {
	for fullService, expected := range map[platform.Service]statusList{
		0:                          {StatusAnswered, StatusAnswered, StatusAnswered},
		platform.ServiceLargeReply: {StatusAnswered, StatusOverloaded, StatusAnswered},
		platform.ServiceReply:      {StatusUnavailable, StatusAnswered, StatusUnavailable},
	} {
		routers := newRouterPair(&countingLeader{TB: t}, 1)
		routers[1].options.Network.(*directNetwork).fullService = fullService
		statuses, expectedDropCount := statusList{StatusDeadlineExceeded, StatusDeadlineExceeded, StatusDeadlineExceeded}, uint64(0)
		for index, payloadBytes := range []int{10, largeReplyBytes, largeReplyBytes - 1} {
			routers[0].Submit([]Call{{Deadline: time.Hour, Payload: make([]byte, payloadBytes), Sink: statuses, Token: uint64(index)}})
			if expected[index] != StatusAnswered {
				expectedDropCount++
			}
		}
		if dropCount := routers[1].CountDroppedReplies(); !slices.Equal(statuses, expected) || dropCount != expectedDropCount {
			t.Errorf("service %d is full: statuses %v and %d drops, expected %v and %d", fullService, statuses, dropCount, expected, expectedDropCount)
		}
	}
}
