package runner

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

const (
	// minInstancesPerProcess leaves each instance others to which its players can jump.
	minInstancesPerProcess = 4
	// maxInstancesPerVictim divides the instances of a fault among processes. One process runs its instances on one goroutine,
	// which would otherwise limit their reclaim.
	maxInstancesPerVictim = 500
	// victimItemMargin keeps a victim's item count above the fault's while its players change.
	victimItemMargin = 1.2
)

// assignment is the load of one bot process.
type assignment struct {
	locations      []int
	serviceClients []bot.ServiceClient
	// faultIndex is the fault whose victim the process is, or -1.
	faultIndex int
}

// planProcesses returns the bot processes of one worker. Every worker computes the same division of
// the locations. The victims of instance faults have processes of their own, which the workers take in turn from worker 0.
func planProcesses(world *workload.World, workerIndex, workerCount, processCount int) []assignment {
	var victims []assignment
	isReserved := make([]bool, len(world.Locations))
	workerWeights := make([]float64, workerCount)
	for index, fault := range world.Faults {
		if fault.IsNodeFault() {
			continue
		}
		locations := chooseVictims(world, fault, isReserved)
		victimCount := (len(locations) + maxInstancesPerVictim - 1) / maxInstancesPerVictim
		if victimCount > workerCount {
			victimCount = (victimCount + workerCount - 1) / workerCount * workerCount
		}
		for victimIndex, share := range balanceLocations(world, locations, make([]float64, victimCount)) {
			for _, location := range share {
				isReserved[location] = true
				workerWeights[victimIndex%workerCount] += world.Locations[location].Weight
			}
			if victimIndex%workerCount == workerIndex {
				victims = append(victims, assignment{locations: share, faultIndex: index})
			}
		}
	}
	// Each worker keeps at least half of a worker's share, because its victims' players reconnect to its instances.
	for index, weight := range workerWeights {
		workerWeights[index] = min(weight, 1/float64(workerCount))
	}
	var locations []int
	for index := range world.Locations {
		if !isReserved[index] {
			locations = append(locations, index)
		}
	}
	locations = balanceLocations(world, locations, workerWeights)[workerIndex]
	services := listServiceClients(world, workerIndex, workerCount)
	processCount = max(1, min(processCount, max(len(locations)/minInstancesPerProcess, len(services))))
	var processes []assignment
	for _, share := range balanceLocations(world, locations, make([]float64, processCount)) {
		processes = append(processes, assignment{locations: share, faultIndex: -1})
	}
	for index, service := range services {
		process := &processes[index%processCount]
		process.serviceClients = append(process.serviceClients, service)
	}
	return append(processes, victims...)
}

func listServiceClients(world *workload.World, workerIndex, workerCount int) (services []bot.ServiceClient) {
	for _, name := range workload.SortKeys(world.ActorGroups) {
		for index := workerIndex; index < world.ActorGroups[name].ServiceClients; index += workerCount {
			services = append(services, bot.ServiceClient{Group: name, Index: index})
		}
	}
	return services
}

// balanceLocations gives each location in turn to the bin with the least weight. A location weighs
// its share of the actions plus its share of the connections.
func balanceLocations(world *workload.World, locations []int, binWeights []float64) [][]int {
	bins := make([][]int, len(binWeights))
	for _, location := range locations {
		lightest := slices.Index(binWeights, slices.Min(binWeights))
		bins[lightest] = append(bins[lightest], location)
		binWeights[lightest] += world.Locations[location].Weight + 1/float64(len(world.Locations))
	}
	return bins
}

// chooseVictims returns locations that are not reserved. Locations are in descending order of size.
func chooseVictims(world *workload.World, fault workload.Fault, isReserved []bool) (locations []int) {
	if fault.Type == workload.KillInstances {
		// An even spread that starts with the largest has at least its proportion of the players.
		stride := len(world.Locations) / fault.InstanceCount
		for index := 0; index < len(isReserved) && len(locations) < fault.InstanceCount; index++ {
			if !isReserved[index] && index >= len(locations)*stride {
				locations = append(locations, index)
			}
		}
		return locations
	}
	for index := range world.Locations {
		itemCount := int64(0)
		for _, account := range world.Locations[index].ListInitialPlayers() {
			itemCount += world.CountPlayerItems(account)
		}
		if !isReserved[index] && (locations == nil || float64(itemCount) >= victimItemMargin*float64(fault.ItemCount)) {
			locations = []int{index}
		}
	}
	return locations
}
