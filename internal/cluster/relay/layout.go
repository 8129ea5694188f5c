package relay

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maxGroupNodeCount bounds a node's connections within its machine.
const maxGroupNodeCount = 32

// Member is a node of the cluster, or a former one.
type Member struct {
	ID            platform.NodeID
	Machine, Rack string
	IsRemoved     bool
}

// Layout says which nodes have links to each other. It is immutable.
//
// The nodes of a machine form a group, and are all linked. The groups form a grid. Two groups in the same
// row or column share one link, and a group's links are spread over its nodes. The grid is a single row
// unless that would give a node more than maxDirectCount links to other groups.
//
// A path follows the source's row and then the destination's column. A rack that fills half a row has rows of
// its own, so its nodes relay only frames from or to that rack, and its loss delays no others.
type Layout struct {
	groupsByNode map[platform.NodeID]*group
	// The last row of a rack is completed with that rack's first groups.
	rows [][]*group
}

type group struct {
	// number does not change when other groups come and go.
	number      int
	rack        string
	nodes       []platform.NodeID
	row, column int
}

// ChooseMaxDirectCount returns the maxDirectCount of a cluster of nodeCount. A relay adds half a round trip to every
// message between shards, so a cluster has none until its connections would be twice the usual bound.
func ChooseMaxDirectCount(nodeCount int) int {
	if nodeCount <= 2*DefaultMaxDirectCount {
		return 2 * DefaultMaxDirectCount
	}
	return DefaultMaxDirectCount
}

// NewLayout returns the layout of members, which are sorted by ID. It returns nil, which means that all
// nodes are linked, if at most maxDirectCount of them are in the cluster.
func NewLayout(members []Member, maxDirectCount int) *Layout {
	l, groups := &Layout{groupsByNode: map[platform.NodeID]*group{}}, groupByMachine(members)
	for _, group := range groups {
		for _, node := range group.nodes {
			l.groupsByNode[node] = group
		}
	}
	nodeCount, groupCount := len(l.groupsByNode), len(removeEmptyGroups(groups))
	if nodeCount <= maxDirectCount {
		return nil
	}
	if groupCount*groupCount <= maxDirectCount*nodeCount {
		l.addRows(removeEmptyGroups(groups), groupCount)
		return l
	}
	// The power of two nearest to the square root changes rarely, so a join keeps the existing links.
	columnCount := 2
	for 2*columnCount*columnCount < groupCount {
		columnCount *= 2
	}
	for _, rack := range splitByRack(groups, columnCount/2) {
		l.addRows(removeEmptyGroups(rack), columnCount)
	}
	return l
}

func (l *Layout) addRows(groups []*group, columnCount int) {
	for members := range slices.Chunk(groups, columnCount) {
		row := slices.Clone(members)
		for column, group := range row {
			group.row, group.column = len(l.rows), column
		}
		for len(row) < columnCount {
			row = append(row, groups[len(row)%len(groups)])
		}
		l.rows = append(l.rows, row)
	}
}

func groupByMachine(members []Member) (groups []*group) {
	lastGroups := map[string]*group{}
	for _, member := range members {
		last := lastGroups[member.Machine]
		if last == nil || len(last.nodes) == maxGroupNodeCount {
			last = &group{number: len(groups), rack: member.Rack}
			lastGroups[member.Machine], groups = last, append(groups, last)
		}
		if !member.IsRemoved {
			last.nodes = append(last.nodes, member.ID)
		}
	}
	return groups
}

// splitByRack returns the groups of each rack. The racks with fewer than minGroupCount, or only one, count as one rack.
func splitByRack(groups []*group, minGroupCount int) (racks [][]*group) {
	groupCounts, indexes := map[string]int{}, map[string]int{}
	for _, group := range groups {
		groupCounts[group.rack] += min(len(group.nodes), 1)
	}
	for _, group := range groups {
		name := group.rack
		if groupCounts[name] < max(minGroupCount, 2) {
			name = ""
		}
		if _, exists := indexes[name]; !exists {
			indexes[name], racks = len(racks), append(racks, nil)
		}
		racks[indexes[name]] = append(racks[indexes[name]], group)
	}
	return racks
}

// removeEmptyGroups returns a copy of groups in which the last ones fill the gaps, so that the others
// keep their positions and links.
func removeEmptyGroups(groups []*group) []*group {
	groups = slices.Clone(groups)
	for index, group := range slices.Backward(groups) {
		if last := len(groups) - 1; len(group.nodes) == 0 {
			groups[index], groups = groups[last], groups[:last]
		}
	}
	return groups
}
