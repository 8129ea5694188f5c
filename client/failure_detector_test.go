package client

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/api/wire"
)

// A client with few calls runs checkLink only once its node is silent, so the check cannot be what shortens the timeouts.
func TestTimeoutsRecoverWithoutACheckOfTheLink(t *testing.T) {
	c := &Client{}
	c.silenceTimeout = 200 * time.Millisecond
	expected := c.getPingDelay()
	c.recordOutage(time.Second)
	if c.recordProgress(2 * time.Second); c.getPingDelay() <= expected {
		t.Fatalf("ping delay %v just after an outage, expected more than %v", c.getPingDelay(), expected)
	}
	if c.recordProgress(20 * time.Second); c.getPingDelay() != expected {
		t.Fatalf("ping delay %v long after an outage, expected %v", c.getPingDelay(), expected)
	}
}

func TestAnnouncedTimeoutOnlyLengthensThatOfTheOptions(t *testing.T) {
	c := &Client{}
	c.link, c.silenceTimeout = &link{}, 200*time.Millisecond
	announce := func(source *link, timeoutMs uint64) time.Duration {
		if _, err := c.matchResponses(source, wire.AppendVarintField(nil, wire.MinFailoverTimeoutField, timeoutMs), nil); err != nil {
			t.Fatal(err)
		}
		return c.getSilenceLimit()
	}
	if limit := announce(c.link, 800); limit < 800*time.Millisecond || limit > time.Second || c.getPingDelay() != limit/pingDelayDivisor {
		t.Errorf("timeout %v and ping delay %v after an announcement of 800 ms, expected 800 ms to 1 s and a third of it", limit, c.getPingDelay())
	}
	if limit := announce(c.link, 1); limit != c.silenceTimeout {
		t.Errorf("timeout %v after an announcement of 1 ms, expected %v", limit, c.silenceTimeout)
	}
}
