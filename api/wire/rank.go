package wire

import "github.com/zeebo/xxh3"

// RankAddress returns the rendezvous hash of a node's address for FollowCluster.client_key. Among equally suitable nodes, a
// client uses the one with the lowest rank. So a node that joins or leaves moves only its own share of the clients.
func RankAddress(clientKey uint64, address string) uint64 {
	return xxh3.HashStringSeed(address, clientKey)
}
