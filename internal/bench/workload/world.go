package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// The account ID ranges of the generated world. Every ID is below 2^31.
const (
	maxPlayerCount   = 1_000_000_000
	firstPlayer      = 1
	firstCorporation = firstPlayer + maxPlayerCount
	firstLocation    = firstCorporation + 100_000_000
	firstGroupMember = firstLocation + 100_000_000
	maxGroupSize     = 100_000_000
)

// The item types that are not commodities, and the currency of all actions.
const (
	ContainerType = 1_000_000
	WreckType     = ContainerType + 1
	Currency      = 1
)

const (
	minSeatCount = 4
	// spreadMultiplier is 2^64 times the fraction of the square root of 2. Its multiples spread evenly over
	// [0, 2^64), independently of those of the golden ratio, from which the ledger computes slots.
	spreadMultiplier = 0x6A09E667F3BCC909
)

// World is the layout of a workload's accounts. Every worker computes the same World from the same
// workload, so the importers and the bots share no other state.
//
// Locations have Zipf-distributed populations. Each online player occupies a seat of a location, and
// each seat has a rank in one Zipf distribution of activity over all online players. Ranks are spread
// evenly over the locations, so a location's share of the actions follows its population.
type World struct {
	*Workload
	// PlayerCount is the number of stored players: enough for StoredItems.
	PlayerCount int
	Locations   []Location

	playerItemCount           int64
	commodities, corporations *WeightedSampler
}

// Location is the part of the world that one instance simulates.
type Location struct {
	Account uint64
	// The location's logins draw from the players FirstPlayer to FirstPlayer + PlayerCount - 1. The
	// first len(SeatWeights) of them are online at the start.
	FirstPlayer uint64
	PlayerCount int
	// SeatWeights holds each seat's share of all players' actions, in descending order.
	SeatWeights []float64
	// Weight is the sum of SeatWeights.
	Weight float64
}

// NewWorld computes the layout of a prepared workload.
func NewWorld(workload *Workload) *World {
	parameters, world := &workload.World, NewPartialWorld(workload, Layout{})
	// At least half of the players are offline, so that a login always finds one.
	for world.playerItemCount < parameters.StoredItems || world.PlayerCount < 2*parameters.OnlinePlayers {
		world.playerItemCount += world.CountPlayerItems(firstPlayer + uint64(world.PlayerCount))
		world.PlayerCount++
	}
	for index := range world.Locations {
		world.Locations[index].Account = firstLocation + uint64(index)
	}
	if parameters.OnlinePlayers > 0 {
		world.assignSeats()
	}
	return world
}

// Layout is the part of a World that one bot process needs. NewWorld visits every stored player, which takes
// seconds at full size, and a restarted process would add those to the time of its reclaim.
type Layout struct {
	PlayerCount int
	// Locations is keyed by the index in World.Locations.
	Locations map[int]Location
}

// ExtractLayout returns the layout with the locations at locationIndexes.
func (w *World) ExtractLayout(locationIndexes []int) Layout {
	layout := Layout{PlayerCount: w.PlayerCount, Locations: map[int]Location{}}
	for _, index := range locationIndexes {
		layout.Locations[index] = w.Locations[index]
	}
	return layout
}

// NewPartialWorld returns a World whose locations outside layout are zero. It does not support CountItems.
func NewPartialWorld(workload *Workload, layout Layout) *World {
	parameters := &workload.World
	world := &World{
		Workload: workload, PlayerCount: layout.PlayerCount, Locations: make([]Location, parameters.Instances),
		commodities:  NewWeightedSampler(computeZipfWeights(parameters.Commodities, parameters.Zipf.Commodities)),
		corporations: NewWeightedSampler(computeZipfWeights(parameters.Corporations, parameters.Zipf.Corporations)),
	}
	for index, location := range layout.Locations {
		world.Locations[index] = location
	}
	return world
}

func (w *World) assignSeats() {
	onlineCount := w.World.OnlinePlayers
	activity := computeZipfWeights(onlineCount, w.World.Zipf.Players)
	stride := findCoprimeStride(onlineCount)
	distributedCount := float64(onlineCount - minSeatCount*len(w.Locations))
	seat, cumulativeWeight := 0, 0.0
	for index, weight := range computeZipfWeights(len(w.Locations), w.World.Zipf.Locations) {
		cumulativeWeight += weight
		endSeat := minSeatCount*(index+1) + int(math.Round(cumulativeWeight*distributedCount))
		location := &w.Locations[index]
		firstIndex := seat * w.PlayerCount / onlineCount
		location.FirstPlayer = firstPlayer + uint64(firstIndex)
		location.PlayerCount = endSeat*w.PlayerCount/onlineCount - firstIndex
		for ; seat < endSeat; seat++ {
			location.SeatWeights = append(location.SeatWeights, activity[seat*stride%onlineCount])
		}
		slices.Sort(location.SeatWeights)
		slices.Reverse(location.SeatWeights)
		location.Weight = sumWeights(location.SeatWeights)
	}
}

// findCoprimeStride returns a stride whose multiples modulo count are an evenly spread permutation.
func findCoprimeStride(count int) int {
	for stride := int(float64(count) / math.Phi); ; stride++ {
		divisor, remainder := count, stride
		for remainder != 0 {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return stride
		}
	}
}

// CountPlayerItems returns the number of items that are imported for a player.
func (w *World) CountPlayerItems(account uint64) int64 {
	return w.World.ItemsPerPlayer.findQuantile((account + w.World.Seed) * spreadMultiplier)
}

// FindPrice returns the price around which a commodity trades.
func (w *World) FindPrice(commodity uint32) int64 {
	return w.World.Price.findQuantile((uint64(commodity) + w.World.Seed) * spreadMultiplier)
}

// DrawCommodity returns a Zipf-distributed commodity.
func (w *World) DrawCommodity(random *rand.Rand) uint32 {
	return uint32(w.commodities.Draw(random)) + 1
}

// DrawCorporation returns the account of a Zipf-distributed corporation.
func (w *World) DrawCorporation(random *rand.Rand) uint64 {
	return CorporationAccount(w.corporations.Draw(random) + 1)
}

// DrawPlayer returns the account of a uniformly distributed stored player.
func (w *World) DrawPlayer(random *rand.Rand) uint64 {
	return firstPlayer + random.Uint64N(uint64(w.PlayerCount))
}

// IsPlayer reports whether account is in the players' ID range.
func IsPlayer(account uint64) bool { return firstPlayer <= account && account < firstCorporation }

// CorporationAccount returns the account of the corporation with the 1-based rank.
func CorporationAccount(rank int) uint64 { return firstCorporation + uint64(rank) - 1 }

// FindFirstMember returns the first of the consecutive accounts of an actor group.
func (w *World) FindFirstMember(group string) uint64 {
	return firstGroupMember + maxGroupSize*uint64(slices.Index(SortKeys(w.ActorGroups), group))
}

// CountWrecks returns the number of wrecks that a location has at the start.
func (l *Location) CountWrecks() int {
	if len(l.SeatWeights) == 0 {
		return 0
	}
	return 16 + len(l.SeatWeights)/10
}

// ListInitialPlayers returns the location's players that are online at the start.
func (l *Location) ListInitialPlayers() []uint64 {
	accounts := make([]uint64, len(l.SeatWeights))
	for index := range accounts {
		accounts[index] = l.FirstPlayer + uint64(index)
	}
	return accounts
}

// CountItems returns the number of imported items.
func (w *World) CountItems() int64 {
	itemCount := w.playerItemCount
	for index := range w.Locations {
		itemCount += int64(w.Locations[index].CountWrecks() * (1 + WreckItemCount))
	}
	for _, group := range w.ActorGroups {
		itemCount += int64(group.Count) * int64(group.ItemCount+group.ContainerCount)
		if group.Stock != "" {
			itemCount += int64(group.Count)
		}
	}
	return itemCount
}

// CountOnlineAccounts returns the number of online players and members of actor groups.
func (w *World) CountOnlineAccounts() int {
	accountCount := w.World.OnlinePlayers
	for _, group := range w.ActorGroups {
		accountCount += group.Count
	}
	return accountCount
}
