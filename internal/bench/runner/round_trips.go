package runner

import (
	"context"
	"net"
	"time"
)

const (
	roundTripInterval = 20 * time.Millisecond
	// roundTripTimeout is below TCP's first retransmission. A node that takes longer is down, and gives no sample.
	roundTripTimeout = 900 * time.Millisecond
)

// meterRoundTrips times TCP handshakes with the nodes of a remote cluster during the load. The kernel answers
// those, so they measure the network and not the nodes.
func (r *run) meterRoundTrips(ctx context.Context) error {
	if r.Remote == nil {
		if r.RoundTrip > 0 {
			r.roundTrips.add(r.RoundTrip)
		}
		return nil
	}
	if err := r.sleepUntil(ctx, 0); err != nil {
		return err
	}
	for index := 0; time.Since(r.startTime) < r.Workload.Duration; index++ {
		if address, err := net.ResolveTCPAddr("tcp", r.Remote.Addresses[index%len(r.Remote.Addresses)]); err == nil {
			dialTime := time.Now()
			if socket, err := net.DialTimeout("tcp", address.String(), roundTripTimeout); err == nil {
				r.roundTrips.add(time.Since(dialTime))
				_ = socket.Close()
			}
		}
		if err := sleep(ctx, roundTripInterval); err != nil {
			return err
		}
	}
	return nil
}
