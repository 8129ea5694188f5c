package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// WreckItemCount is the number of items in each imported wreck.
	WreckItemCount = 4
	// StockQuantity is the quantity of an actor group's stock.
	StockQuantity = 1 << 40
	// corporationBalance lets a hot wallet be debited for a whole run.
	corporationBalance = 1 << 45
	// closeProbability is the chance that the next generated item lies outside the current container.
	closeProbability = 0.05
)

// Segment is a range of consecutive accounts whose content one function generates.
type Segment struct {
	// Name differs between segments whose accounts could have different contents.
	Name         string
	FirstAccount uint64
	AccountCount int
	fill         func(generator *Generator, account uint64)
}

// ListSegments returns all accounts of the world.
func (w *World) ListSegments() []Segment {
	parameters := &w.World
	segments := []Segment{
		{"players", firstPlayer, w.PlayerCount, (*Generator).fillPlayer},
		{"corporations", firstCorporation, parameters.Corporations, func(generator *Generator, _ uint64) {
			generator.addWallet(corporationBalance)
		}},
	}
	if parameters.OnlinePlayers > 0 {
		name := fmt.Sprintf("locations-%d-%d", parameters.Instances, parameters.OnlinePlayers)
		segments = append(segments, Segment{name, firstLocation, len(w.Locations), (*Generator).fillLocation})
	}
	for _, name := range SortKeys(w.ActorGroups) {
		group := w.ActorGroups[name]
		segments = append(segments, Segment{"group-" + name, w.FindFirstMember(name), group.Count, func(generator *Generator, _ uint64) {
			generator.addWallet(parameters.Balance.Draw(generator.random))
			if group.Stock != "" {
				generator.addItem(w.HotKeys[group.Stock].Commodity, StockQuantity, 0)
			}
			generator.addGroupItems(group)
		}})
	}
	return segments
}

// Generator produces the imported content of accounts. It is for one goroutine.
type Generator struct {
	world   *World
	source  *rand.PCG
	random  *rand.Rand
	content meridianv1.ImportAccount
	wallets []*meridianv1.Wallet
	// containers holds the 1-based indexes of the containers that enclose the next item.
	containers []uint32
}

// NewGenerator returns a generator for the world's segments.
func (w *World) NewGenerator() *Generator {
	source := rand.NewPCG(0, 0)
	return &Generator{world: w, source: source, random: rand.New(source), content: meridianv1.ImportAccount{Items: &meridianv1.ItemColumns{}}}
}

// Generate returns the content of an account of segment, with each container directly before its
// contents. The result depends only on the world and the account, and is valid until the next call.
func (g *Generator) Generate(segment Segment, account uint64) *meridianv1.ImportAccount {
	g.source.Seed(g.world.World.Seed, account*spreadMultiplier)
	items := g.content.Items
	items.Types, items.Quantities, items.ContainerIndexes = items.Types[:0], items.Quantities[:0], items.ContainerIndexes[:0]
	items.AttributeLengths, items.Attributes = items.AttributeLengths[:0], items.Attributes[:0]
	g.content.Wallets = g.content.Wallets[:0]
	segment.fill(g, account)
	return &g.content
}

func (g *Generator) fillPlayer(account uint64) {
	parameters := &g.world.World
	// Every player has the first currency. Further currencies make up the number of stored wallets.
	index, playerCount := int64(account-firstPlayer), int64(g.world.PlayerCount)
	walletCount := (index+1)*parameters.StoredWallets/playerCount - index*parameters.StoredWallets/playerCount
	for range max(1, walletCount) {
		g.addWallet(parameters.Balance.Draw(g.random))
	}
	g.containers = append(g.containers[:0], 0)
	for itemIndex := range g.world.CountPlayerItems(account) {
		depth := len(g.containers) - 1
		switch value := g.random.Float64(); {
		case itemIndex == 0 || (value < parameters.ContainerFraction && depth < parameters.ContainerDepth):
			g.containers = append(g.containers, g.addItem(ContainerType, 1, g.containers[depth]))
		case value > 1-closeProbability && depth > 0:
			g.addStack(g.containers[depth])
			g.containers = g.containers[:depth]
		default:
			g.addStack(g.containers[depth])
		}
		g.addAttributes()
	}
}

func (g *Generator) addGroupItems(group ActorGroup) {
	partCount := max(1, group.ContainerCount)
	for part := range partCount {
		var containerIndex uint32
		if group.ContainerCount > 0 {
			containerIndex = g.addItem(ContainerType, 1, 0)
		}
		for range (group.ItemCount + part) / partCount {
			g.addStack(containerIndex)
			g.addAttributes()
		}
	}
}

func (g *Generator) fillLocation(account uint64) {
	for range g.world.Locations[account-firstLocation].CountWrecks() {
		wreckIndex := g.addItem(WreckType, 1, 0)
		for range WreckItemCount {
			g.addStack(wreckIndex)
			g.addAttributes()
		}
	}
}

// addWallet adds a wallet in the next currency.
func (g *Generator) addWallet(balance int64) {
	index := len(g.content.Wallets)
	if index == len(g.wallets) {
		g.wallets = append(g.wallets, &meridianv1.Wallet{Currency: Currency + uint32(index)})
	}
	g.wallets[index].Balance = balance
	g.content.Wallets = g.wallets[:index+1]
}

func (g *Generator) addStack(containerIndex uint32) {
	g.addItem(g.world.DrawCommodity(g.random), g.world.World.StackQuantity.Draw(g.random), containerIndex)
}

// addItem adds an item without attributes and returns its 1-based index.
func (g *Generator) addItem(itemType uint32, quantity int64, containerIndex uint32) uint32 {
	items := g.content.Items
	items.Types = append(items.Types, itemType)
	items.Quantities = append(items.Quantities, quantity)
	items.ContainerIndexes = append(items.ContainerIndexes, containerIndex)
	items.AttributeLengths = append(items.AttributeLengths, 0)
	return uint32(len(items.Types))
}

// addAttributes draws the attributes of the last item.
func (g *Generator) addAttributes() {
	items := g.content.Items
	previousLength := len(items.Attributes)
	items.Attributes = g.world.AppendAttributes(items.Attributes, g.random)
	items.AttributeLengths[len(items.Types)-1] = uint32(len(items.Attributes) - previousLength)
}

// AppendAttributes appends the attributes of a new item to buffer: nothing for most items, and
// incompressible bytes for the rest.
func (w *World) AppendAttributes(buffer []byte, random *rand.Rand) []byte {
	if random.Float64() >= w.World.AttributeFraction {
		return buffer
	}
	end := len(buffer) + int(w.World.AttributeBytes.Draw(random))
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:end]
}
