package relay

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// endpointCount is the number of a group's nodes that may serve its link to another group.
	endpointCount = 2
	// detourCount is the number of positions that are tried in each direction of the grid.
	detourCount = 3
)

// hop is a node to which a frame can be sent next.
type hop struct {
	node platform.NodeID
	// isLastRelay is set on a detour around the last link of a path. The destination itself has probably
	// failed, so node must not try further detours.
	isLastRelay bool
}

// visitHops calls visit, until it returns false, with the next hops from self to destination, the best
// first. previous is the node that sent the frame to self, or 0. A nil Layout has no hops, and neither has
// a node that it does not list.
func (l *Layout) visitHops(previous, self, destination platform.NodeID, visit func(hop) bool) {
	if l == nil {
		return
	}
	own, hasSelf := l.groupsByNode[self]
	target, hasDestination := l.groupsByNode[destination]
	if !hasSelf || !hasDestination {
		return
	}
	visitNode := func(node platform.NodeID, isLastRelay bool) bool {
		return node == self || node == previous || visit(hop{node, isLastRelay})
	}
	if own == target {
		proceeds := visitNode(destination, false)
		for rank := 0; proceeds && rank < min(detourCount+1, len(own.nodes)); rank++ {
			node := own.nodes[(int(destination)+rank)%len(own.nodes)]
			proceeds = node == destination || visitNode(node, true)
		}
		return
	}
	// A frame that a node of this group has passed on leaves the group here, even if their layouts differ.
	mustLeave := slices.Contains(own.nodes, previous)
	l.visitGroups(own, target, func(next *group, isLastRelay bool) bool {
		for rank := 0; !mustLeave && rank < endpointCount && own.getEndpoint(next, rank) != self; rank++ {
			if !visitNode(own.getEndpoint(next, rank), false) {
				return false
			}
		}
		mustLeave = true
		// A substitute needs a new connection, and its whole machine may have failed. Only the target has no alternative.
		return visitNode(next.getEndpoint(own, 0), isLastRelay) && (next != target || visitNode(next.getEndpoint(own, 1), false))
	})
}

// getEndpoint returns the node that serves the group's link to other, or with a rank above 0 a substitute.
func (g *group) getEndpoint(other *group, rank int) platform.NodeID {
	return g.nodes[(other.number+rank)%len(g.nodes)]
}

// visitGroups calls visit, until it returns false, with the groups through which own reaches target.
func (l *Layout) visitGroups(own, target *group, visit func(next *group, isLastRelay bool) bool) {
	sharesRow, sharesColumn := own.row == target.row, l.rows[own.row][target.column] == own
	isLinked := sharesRow || sharesColumn
	visitCell := func(row, column int) bool {
		next := l.rows[row%len(l.rows)][column%len(l.rows[0])]
		return next == own || isLinked && next == target || visit(next, isLinked)
	}
	proceeds := (!isLinked || visit(target, false)) && visitCell(own.row, target.column) && visitCell(target.row, own.column)
	for offset := 1; proceeds && offset <= detourCount; offset++ {
		proceeds = (sharesColumn || visitCell(own.row, target.column+offset)) && (sharesRow || visitCell(target.row+offset, own.column))
	}
}

// needsRelay reports whether the best path from self to destination has more than one link.
func (l *Layout) needsRelay(self, destination platform.NodeID) (needsRelay bool) {
	l.visitHops(0, self, destination, func(first hop) bool {
		needsRelay = first.node != destination
		return false
	})
	return needsRelay
}
