package client

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/dovetailforge/meridian/api/wire"
)

// addressBook orders the addresses that a client may dial. It is under the client's mutex, except for clientKey and
// configured, which never change. It never modifies a slice that it has returned.
type addressBook struct {
	// clientKey is that of FollowCluster.
	clientKey uint64
	preferred string
	// configured starts with preferred. The rest are in the order that the nodes would advise, so that the first connection usually lasts.
	configured []string
	// advised is from the latest NodeAdvice of the home link.
	advised []string
	// homeAddress is the own_address of that advice. The client may have dialed that node under another name.
	homeAddress string
	// reachesAdvised is set once the client has connected to a node at the address that this advertises.
	reachesAdvised bool
	// trialCount selects the advised address that is listed until then.
	trialCount int
}

func newAddressBook(options *Options) addressBook {
	book := addressBook{clientKey: rand.Uint64(), preferred: options.PreferredAddress}
	ranked := slices.SortedFunc(slices.Values(options.Credentials.Addresses), func(left, right string) int {
		return cmp.Compare(wire.RankAddress(book.clientKey, left), wire.RankAddress(book.clientKey, right))
	})
	book.configured = joinAddresses([]string{book.preferred}, ranked)
	return book
}

// joinAddresses concatenates lists, without repeated and empty addresses.
func joinAddresses(lists ...[]string) (joined []string) {
	for _, address := range slices.Concat(lists...) {
		if address != "" && !slices.Contains(joined, address) {
			joined = append(joined, address)
		}
	}
	return joined
}

// listAll returns the addresses for one round of dials, the best first. Behind a load balancer each advised address may
// cost a timeout, so a client that has reached none tries only one in a round, and that last. It prefers another node's.
func (b *addressBook) listAll() []string {
	if b.reachesAdvised || len(b.advised) == 0 {
		return joinAddresses([]string{b.preferred}, b.advised, b.configured)
	}
	trials := slices.DeleteFunc(slices.Clone(b.advised), func(address string) bool { return address == b.homeAddress })
	if len(trials) == 0 {
		trials = b.advised
	}
	b.trialCount++
	return joinAddresses(b.configured, trials[(b.trialCount-1)%len(trials):][:1])
}

// listAfter returns the other addresses in cyclic order, so that repeated failovers try all of them.
func (b *addressBook) listAfter(address string) []string {
	addresses := b.listAll()
	if index := slices.Index(addresses, address); index >= 0 {
		return slices.Concat(addresses[index+1:], addresses[:index])
	}
	return addresses
}

// listOthers returns the other addresses, the best first.
func (b *addressBook) listOthers(address string) []string {
	return slices.DeleteFunc(b.listAll(), func(listed string) bool { return listed == address })
}

func (b *addressBook) hasSeveral() bool { return len(b.configured) > 1 || len(b.advised) > 1 }

// getBest returns the address that the client uses while its node is healthy.
func (b *addressBook) getBest() string {
	if b.preferred == "" && len(b.advised) > 0 {
		return b.advised[0]
	}
	return b.configured[0]
}
