package channel

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// BenchmarkMessage sends, receives and acknowledges messages of a typical size, ten in a packet.
func BenchmarkMessage(b *testing.B) {
	for _, hasStamps := range []bool{false, true} {
		b.Run(fmt.Sprintf("stamps %t", hasStamps), func(b *testing.B) {
			ends, message := [2]*testEnd{{set: NewSet(1)}, {set: NewSet(2)}}, make([]byte, typicalMessageBytes)
			for _, end := range ends {
				end.restart()
				end.beginEntry(hasStamps)
			}
			for number := uint64(0); b.Loop(); number++ {
				from, to := ends[number/10%2], ends[1-number/10%2]
				binary.LittleEndian.PutUint64(message, number)
				if from.set.Send(to.set.self, message); number%10 == 9 {
					from.transmitter.Flush()
					if err := to.set.Receive(from.outgoing[0], func(command.ShardID, []byte) {}); err != nil {
						b.Fatal(err)
					}
					from.outgoing = from.outgoing[:0]
				}
			}
		})
	}
}
