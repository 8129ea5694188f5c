package client

import (
	"slices"
	"testing"
)

func TestAdvisedAddressesComeFirstOnlyOnceOneWasReached(t *testing.T) {
	book := addressBook{configured: []string{"balancer"}, advised: []string{"a", "b"}}
	for _, expected := range [][]string{{"balancer", "a"}, {"balancer", "b"}, {"balancer", "a"}} {
		if listed := book.listAll(); !slices.Equal(listed, expected) {
			t.Errorf("a round has the addresses %v, expected %v", listed, expected)
		}
	}
	book.reachesAdvised = true
	if listed, expected := book.listAfter("a"), []string{"b", "balancer"}; !slices.Equal(listed, expected) {
		t.Errorf("a failover has the addresses %v, expected %v", listed, expected)
	}
}
