package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Bounds that keep every generated request within the ledger's limits.
const (
	maxOperationCount = 900
	maxAmount         = 1 << 40
	maxQuantity       = 1 << 20
	maxGroupCount     = 8
	maxGroupItemCount = 1_000_000
)

// validator collects every error of a workload, each with the path of its field.
type validator struct{ errors []error }

func (v *validator) check(condition bool, format string, arguments ...any) {
	if !condition {
		v.errors = append(v.errors, fmt.Errorf(format, arguments...))
	}
}

func checkRange[Number ~int | ~int64 | ~uint32 | ~float64](v *validator, path string, value, lowest, highest Number) {
	if highest < lowest {
		v.check(false, "%s has no valid value: it must be at least %v, but other fields limit it to %v", path, lowest, highest)
		return
	}
	v.check(lowest <= value && value <= highest, "%s is %v, expected %v to %v", path, value, lowest, highest)
}

func (v *validator) checkChoice(path, value string, choices []string) {
	v.check(slices.Contains(choices, value), "%s is %q, expected one of [%s]", path, value, strings.Join(choices, ", "))
}

func (v *validator) prepareDistribution(path string, distribution *Distribution, lowest, highest int64) {
	err := distribution.prepare(lowest, highest)
	v.check(err == nil, "%s has %w", path, err)
}

// Prepare validates the workload and tabulates its distributions. Load calls it; call it again after
// changing or decoding a workload.
func (w *Workload) Prepare() error {
	v := &validator{}
	checkRange(v, "rate", w.Rate, 0, 1e8)
	checkRange(v, "duration", w.Duration, time.Second, 24*time.Hour)
	v.checkChoice("arrivals", cmp.Or(w.Arrivals, UniformArrivals), []string{PoissonArrivals, UniformArrivals})
	checkRange(v, "window", w.Window, time.Second, 24*time.Hour)
	checkRange(v, "latency_limit", w.LatencyLimit, time.Millisecond, time.Hour)
	checkRange(v, "actions.random_id_fraction", w.Actions.RandomIDFraction, 0, 1)
	checkRange(v, "rejection_limit", w.RejectionLimit, 0, 1)
	checkRange(v, "cluster.nodes", w.Cluster.Nodes, 3, 1000)
	checkRange(v, "cluster.shards", w.Cluster.Shards, 1, 16384)
	checkRange(v, "reads.book_depth", w.Reads.BookDepth, 1, 100)
	checkRange(v, "reads.inventory_page_size", w.Reads.InventoryPageSize, 1, 1000)
	checkRange(v, "reads.history_page_size", w.Reads.HistoryPageSize, 1, 1000)
	checkRange(v, "retry.timeout", w.Retry.Timeout, time.Millisecond, time.Hour)
	checkRange(v, "retry.min_backoff", w.Retry.MinBackoff, time.Millisecond, time.Hour)
	checkRange(v, "retry.max_backoff", w.Retry.MaxBackoff, w.Retry.MinBackoff, time.Hour)
	checkRange(v, "cluster.memory_gib", w.Cluster.MemoryGiB, 0, 1<<20)
	v.checkSites(&w.Cluster)
	v.checkWorld(&w.World)
	v.checkActions(&w.Actions, w.World.Price.Min)
	for _, name := range SortKeys(w.HotKeys) {
		key, path := w.HotKeys[name], "hot_keys."+name
		v.check((key.Commodity == 0) != (key.Corporation == 0), "%s must set exactly one of commodity and corporation", path)
		checkRange(v, path+".commodity", int(key.Commodity), 0, w.World.Commodities)
		checkRange(v, path+".corporation", key.Corporation, 0, w.World.Corporations)
	}
	checkRange(v, "the number of actor_groups", len(w.ActorGroups), 0, maxGroupCount)
	for _, name := range SortKeys(w.ActorGroups) {
		v.checkGroup(w, "actor_groups."+name, w.ActorGroups[name])
	}
	v.check(len(w.Streams) > 0, "streams is empty")
	for _, name := range SortKeys(w.Streams) {
		v.checkStream(w, "streams."+name, w.Streams[name])
	}
	for index, fault := range w.Faults {
		v.checkFault(w, fmt.Sprintf("faults[%d]", index), fault)
	}
	return errors.Join(v.errors...)
}

func (v *validator) checkWorld(world *WorldParameters) {
	checkRange(v, "world.stored_items", world.StoredItems, 0, maxPlayerCount*max(1, world.ItemsPerPlayer.Min))
	checkRange(v, "world.stored_wallets", world.StoredWallets, 0, maxPlayerCount)
	checkRange(v, "world.instances", world.Instances, min(1, world.OnlinePlayers), 1_000_000)
	if world.OnlinePlayers != 0 {
		checkRange(v, "world.online_players", world.OnlinePlayers, minSeatCount*world.Instances, 100_000_000)
	}
	checkRange(v, "world.commodities", world.Commodities, 1, ContainerType-1)
	checkRange(v, "world.corporations", world.Corporations, 1, 1_000_000)
	checkRange(v, "world.tick", world.Tick, time.Millisecond, 10*time.Second)
	checkRange(v, "world.zipf.locations", world.Zipf.Locations, 0, 4)
	checkRange(v, "world.zipf.players", world.Zipf.Players, 0, 4)
	checkRange(v, "world.zipf.commodities", world.Zipf.Commodities, 0, 4)
	checkRange(v, "world.zipf.corporations", world.Zipf.Corporations, 0, 4)
	checkRange(v, "world.container_fraction", world.ContainerFraction, 0, 0.5)
	checkRange(v, "world.container_depth", world.ContainerDepth, 1, 7)
	checkRange(v, "world.attribute_fraction", world.AttributeFraction, 0, 1)
	v.prepareDistribution("world.items_per_player", &world.ItemsPerPlayer, 1, 10_000)
	v.prepareDistribution("world.stack_quantity", &world.StackQuantity, 1, maxQuantity)
	v.prepareDistribution("world.attribute_bytes", &world.AttributeBytes, 1, 1024)
	v.prepareDistribution("world.balance", &world.Balance, 1, 1<<60)
	v.prepareDistribution("world.price", &world.Price, 2, maxAmount)
}

func (v *validator) checkActions(actions *ActionParameters, minPrice int64) {
	v.prepareDistribution("actions.amount", &actions.Amount, 1, maxAmount)
	v.prepareDistribution("actions.loot.item_count", &actions.Loot.ItemCount, 1, maxOperationCount)
	v.prepareDistribution("actions.trade.item_count", &actions.Trade.ItemCount, 1, maxOperationCount)
	v.prepareDistribution("actions.craft.input_count", &actions.Craft.InputCount, 1, maxOperationCount/2)
	v.prepareDistribution("actions.craft.output_count", &actions.Craft.OutputCount, 1, maxOperationCount/2)
	v.prepareDistribution("actions.kill.item_count", &actions.Kill.ItemCount, 1, maxOperationCount)
	v.prepareDistribution("actions.kill.attacker_count", &actions.Kill.AttackerCount, 0, 10_000)
	v.prepareDistribution("actions.place_order.quantity", &actions.PlaceOrder.Quantity, 1, maxQuantity)
	v.prepareDistribution("actions.sell.quantity", &actions.Sell.Quantity, 1, maxQuantity)
	v.prepareDistribution("actions.buy.quantity", &actions.Buy.Quantity, 1, maxQuantity)
	checkRange(v, "actions.loot.bounty_fraction", actions.Loot.BountyFraction, 0, 1)
	checkRange(v, "actions.loot.tax_fraction", actions.Loot.TaxFraction, 0, 1)
	checkRange(v, "actions.consume.max_item_count", actions.Consume.MaxItemCount, 1, maxOperationCount)
	checkRange(v, "actions.kill.drop_fraction", actions.Kill.DropFraction, 0, 1)
	checkRange(v, "actions.take_from_wreck.max_item_count", actions.TakeFromWreck.MaxItemCount, 1, maxOperationCount)
	checkRange(v, "actions.take_from_wreck.race_fraction", actions.TakeFromWreck.RaceFraction, 0, 1)
	checkRange(v, "actions.jump.race_fraction", actions.Jump.RaceFraction, 0, 1)
	checkRange(v, "actions.drain.balance_fraction", actions.Drain.BalanceFraction, 0, 1)
	checkRange(v, "actions.claim.keys_per_location", actions.Claim.KeysPerLocation, 1, 256)
	checkRange(v, "actions.place_order.crossing_fraction", actions.PlaceOrder.CrossingFraction, 0, 1)
	checkRange(v, "actions.place_order.price_levels", int64(actions.PlaceOrder.PriceLevels), 1, minPrice-1)
	checkRange(v, "actions.place_order.initial_count", actions.PlaceOrder.InitialCount, 0, 100)
	checkRange(v, "actions.sell.crossing_fraction", actions.Sell.CrossingFraction, 0, 1)
}

func (v *validator) checkGroup(w *Workload, path string, group ActorGroup) {
	checkRange(v, path+".count", group.Count, 2, maxGroupSize)
	checkRange(v, path+".service_clients", group.ServiceClients, 0, group.Count)
	checkRange(v, path+".item_count", group.ItemCount, 0, maxGroupItemCount)
	checkRange(v, path+".container_count", group.ContainerCount, 0, maxGroupItemCount)
	if group.ServiceClients > 0 {
		checkRange(v, path+".tick", group.Tick, time.Millisecond, 10*time.Second)
		v.check(group.Stock == "" && group.InitialBid == "", "%s has service_clients, which excludes stock and initial_bid", path)
	} else {
		v.check(w.World.Instances > 0, "%s needs service_clients, because world.instances is 0", path)
	}
	for _, name := range []string{group.Stock, group.InitialBid} {
		v.check(name == "" || w.HotKeys[name].Commodity != 0, "%s names %q, expected a hot key with a commodity", path, name)
	}
}

func (v *validator) checkStream(w *Workload, path string, stream *Stream) {
	checkRange(v, path+".rate", stream.Rate, 0, 1e8)
	checkRange(v, path+".share", stream.Share, 0, 100)
	checkRange(v, path+".reads_per_action", stream.ReadsPerAction, 0, 100)
	v.check(stream.Rate+stream.Share*w.Rate > 0, "%s has the rate 0: set its rate or its share", path)
	previous := time.Duration(0)
	for index, phase := range stream.Phases {
		checkRange(v, fmt.Sprintf("%s.phases[%d].at", path, index), phase.At, previous, w.Duration)
		checkRange(v, fmt.Sprintf("%s.phases[%d].factor", path, index), phase.Factor, 0, 1000)
		previous = phase.At
	}
	if stream.HotKey != "" {
		v.checkChoice(path+".hot_key", stream.HotKey, SortKeys(w.HotKeys))
	}
	allowedActions, allowedReads := actionNames, readNames
	if stream.Actors == "" {
		v.check(w.World.OnlinePlayers > 0, "%s needs actors, because world.online_players is 0", path)
	} else {
		v.checkChoice(path+".actors", stream.Actors, SortKeys(w.ActorGroups))
		allowedActions = []string{Transfer.String(), Sell.String(), Buy.String(), Withdraw.String(), Drain.String(), PayTwo.String(), MoveContainer.String()}
		allowedReads = kindNames[ReadWallet : ReadNextPage+1]
	}
	v.checkMix(path+".mix", stream.Mix, allowedActions)
	if stream.ReadsPerAction > 0 {
		v.checkMix(path+".read_mix", stream.ReadMix, allowedReads)
	}
	key, group := w.HotKeys[stream.HotKey], w.ActorGroups[stream.Actors]
	v.check(stream.Mix[Buy.String()] == 0 || key.Commodity != 0, "%s has buy, which needs a hot_key with a commodity", path)
	v.check(stream.Mix[Sell.String()] == 0 || (group.Stock != "" && group.Stock == stream.HotKey),
		"%s has sell, which needs actors whose stock is its hot_key", path)
	for _, kind := range []Kind{Withdraw, Drain} {
		v.check(stream.Mix[kind.String()] == 0 || (key.Corporation != 0 && group.ServiceClients > 0),
			"%s has %v, which needs a hot_key with a corporation and actors with service_clients", path, kind)
	}
	v.check(stream.Mix[PayTwo.String()] == 0 || key.Corporation != 0, "%s has pay_two, which needs a hot_key with a corporation", path)
	v.check(stream.Mix[MoveContainer.String()] == 0 || (group.ContainerCount > 0 && group.ServiceClients == 0),
		"%s has move_container, which needs actors with a container_count and without service_clients", path)
	if stream.ReadMix[ReadNextPage.String()] > 0 {
		checkRange(v, "reads.next_page_size", w.Reads.NextPageSize, 1, 1000)
	}
}

func (v *validator) checkMix(path string, mix map[string]float64, allowedNames []string) {
	total := 0.0
	for _, name := range SortKeys(mix) {
		v.checkChoice("a key of "+path, name, allowedNames)
		checkRange(v, path+"."+name, mix[name], 0, math.MaxInt32)
		total += mix[name]
	}
	v.check(total > 0, "%s has no positive weight", path)
}

func (v *validator) checkFault(w *Workload, path string, fault Fault) {
	v.checkChoice(path+".type", fault.Type, slices.Concat(nodeFaultTypes, instanceFaultTypes))
	checkRange(v, path+".at", fault.At, 0, w.Duration)
	checkRange(v, path+".duration", fault.Duration, 0, w.Duration-fault.At)
	switch fault.Type {
	case CutOutbound, CutInbound:
		checkRange(v, path+".loss_fraction", fault.LossFraction, 0, 1)
	case LosePackets:
		checkRange(v, path+".loss_fraction", fault.LossFraction, 0.001, 1)
		v.check(fault.Target != TargetMostLeaders, "%s.target is %s, expected a target of several nodes", path, fault.Target)
	case SlowDisk:
		checkRange(v, path+".sync_delay", fault.SyncDelay, time.Microsecond, time.Minute)
	case ThrottleNodes:
		checkRange(v, path+".period", fault.Period, 2*time.Millisecond, time.Minute)
		checkRange(v, path+".pause_time", fault.PauseTime, time.Millisecond, fault.Period-time.Millisecond)
	case LimitCPU:
		checkRange(v, path+".period", fault.Period, 10*time.Millisecond, time.Second)
		checkRange(v, path+".cpu_fraction", fault.CPUFraction, 0.01, 10)
	case KillInstances:
		checkRange(v, path+".instance_count", fault.InstanceCount, 1, w.World.Instances/2)
		checkRange(v, path+".elsewhere_fraction", fault.ElsewhereFraction, 0, 1)
	case FreezeInstance, TakeOverPlayers:
		checkRange(v, path+".item_count", fault.ItemCount, 1, math.MaxInt32)
	}
	if fault.IsNodeFault() {
		v.checkChoice(path+".target", fault.Target, []string{TargetMostLeaders, TargetLeaderPair, TargetRack, TargetSite, TargetShardMajority, TargetAll})
		if fault.Target == TargetSite {
			v.checkChoice(path+".site", fault.Site, w.Cluster.Sites)
		}
	} else {
		v.check(w.World.OnlinePlayers > 0, "%s needs online players, but world.online_players is 0", path)
	}
}
