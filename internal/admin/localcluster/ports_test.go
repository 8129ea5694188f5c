package localcluster

import (
	"net"
	"testing"
)

func TestReservedAddressIsFreeAndNotReturnedAgain(t *testing.T) {
	// Without reservations, 500 random ports repeat one with a probability of 99.6%.
	returned := map[string]bool{}
	for range 500 {
		address, err := ReserveFreeAddress()
		if err != nil || returned[address] {
			t.Fatalf("address %q with error %v, expected a new address", address, err)
		}
		returned[address] = true
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}
