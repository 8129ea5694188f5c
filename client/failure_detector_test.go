package client

import (
	"testing"
	"time"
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
