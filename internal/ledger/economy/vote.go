package economy

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// placeholderBit is set in the ID of the row that stands for a shipment in its destination account,
// which learns the real items only from the sender's vote. The other bits are the operation's index.
const placeholderBit = 1 << 63

// noVote is a vote that tells nothing, such as that of a payment, and emptyVote its encoding.
var (
	noVote    vote
	emptyVote = string(noVote.appendTo(nil))
)

// vote is the part of a plan that other shards need. The union of a command's votes is also a vote.
type vote struct {
	// createdIDs holds the item IDs that operations create.
	createdIDs []operationValue
	// shipments lists the operations that send items to another account.
	shipments []shipment
	cargo     []cargoItem
	// nextShipment is the index in shipments that findShipment tries first.
	nextShipment int
	// placements holds each depth at which the first item of an operation's shipment comes to lie.
	placements []operationValue
	// movedItemCount counts the items that moved inside an account or were burned with their contents, contents included.
	movedItemCount int
	// acceptedMoney holds the money that each operation of a settlement delivers, or that each OperationBurnMoneyUpTo burns.
	acceptedMoney []operationValue
	// views holds an encoded meridianv1.AccountView for each leg of a read.
	views [][]byte
}

type operationValue struct {
	operation int32
	value     uint64
}

func compareOperations(first, second operationValue) int {
	return cmp.Compare(first.operation, second.operation)
}

// sortByOperation sorts values, which are usually in order already.
func sortByOperation(values []operationValue) {
	for index := 1; index < len(values); index++ {
		if values[index].operation < values[index-1].operation {
			slices.SortFunc(values, compareOperations)
			return
		}
	}
}

// getItemID returns itemID, or the ID that the operation at the 1-based index creator creates, or 0 if the vote lacks that.
func (v *vote) getItemID(itemID uint64, creator uint32) uint64 {
	if creator == 0 {
		return itemID
	}
	if index, found := slices.BinarySearchFunc(v.createdIDs, operationValue{operation: int32(creator - 1)}, compareOperations); found {
		return v.createdIDs[index].value
	}
	return 0
}

// getSubjectID returns the ID of the item that operation changes.
func (v *vote) getSubjectID(operation *command.Operation) uint64 {
	return v.getItemID(operation.Item, uint32(operation.ItemOperation))
}

// shipment is the items that one operation sends: vote.cargo[start:end], each after its container.
type shipment struct {
	operation  int32
	start, end int
}

// cargoItem is an item in its state on arrival, or the placeholder of an earlier shipment.
type cargoItem struct {
	Item
	// depth is the number of the shipment's items that contain this one.
	depth int
}

func (v *vote) reset() {
	if len(v.views) > 0 || cap(v.cargo)|cap(v.placements) > maxReusedPlanLength {
		clear(v.views)
		v.views, v.cargo, v.placements = v.views[:0], truncate(v.cargo), truncate(v.placements)
	}
	v.createdIDs = v.createdIDs[:0]
	v.shipments = v.shipments[:0]
	v.cargo = v.cargo[:0]
	v.placements = v.placements[:0]
	v.acceptedMoney = v.acceptedMoney[:0]
	v.movedItemCount, v.nextShipment = 0, 0
}

// AppendVote appends what the other shards of the command need to know from a yes vote.
func (p *Plan) AppendVote(buffer []byte) []byte { return p.vote.appendTo(buffer) }

// GetViewBytes returns the size of the encoded account views in the vote of a read.
func (p *Plan) GetViewBytes() (viewBytes int) {
	for _, view := range p.vote.views {
		viewBytes += len(view)
	}
	return viewBytes
}

// TakeViews passes each encoded account view in the vote of a read to visit, and removes it from the vote.
func (p *Plan) TakeViews(visit func(account uint64, view []byte)) {
	for index, view := range p.vote.views {
		visit(p.legs[index].accountID, view)
	}
	p.vote.views = truncate(p.vote.views)
}

func (v *vote) appendTo(buffer []byte) []byte {
	for _, list := range [...][]operationValue{v.createdIDs, v.placements, v.acceptedMoney} {
		buffer = appendLength(buffer, list)
		for _, entry := range list {
			buffer = appendUints(buffer, uint64(entry.operation), entry.value)
		}
	}
	buffer = appendLength(codec.AppendUint(buffer, uint64(v.movedItemCount)), v.shipments)
	for _, sent := range v.shipments {
		buffer = appendUints(buffer, uint64(sent.operation), uint64(sent.end-sent.start))
		for index := sent.start; index < sent.end; index++ {
			buffer = append(v.cargo[index].appendTo(buffer), byte(v.cargo[index].depth))
		}
	}
	buffer = appendLength(buffer, v.views)
	for _, view := range v.views {
		buffer = codec.AppendBytes(buffer, view)
	}
	return buffer
}

// mergeFrom adds what AppendVote wrote. The result aliases the input.
func (v *vote) mergeFrom(reader *codec.Reader) {
	for _, list := range [...]*[]operationValue{&v.createdIDs, &v.placements, &v.acceptedMoney} {
		for range reader.Count() {
			*list = append(*list, operationValue{int32(reader.Uint()), reader.Uint()})
		}
	}
	v.movedItemCount += int(reader.Uint())
	for range reader.Count() {
		operation, start := int32(reader.Uint()), len(v.cargo)
		itemCount := reader.Count()
		v.cargo = slices.Grow(v.cargo, itemCount)
		for range itemCount {
			cargo := extend(&v.cargo)
			cargo.decode(reader)
			cargo.depth = int(reader.Byte())
		}
		v.shipments = append(v.shipments, shipment{operation, start, len(v.cargo)})
	}
	for range reader.Count() {
		v.views = append(v.views, reader.Bytes())
	}
}

// merge returns the union of local and remoteVotes, with createdIDs, acceptedMoney and shipments in operation order.
// It uses v as scratch space.
func (v *vote) merge(local *vote, remoteVotes [][]byte) *vote {
	if len(remoteVotes) == 0 || len(remoteVotes) == 1 && string(remoteVotes[0]) == emptyVote {
		return local
	}
	v.reset()
	appendList(&v.createdIDs, local.createdIDs)
	appendList(&v.placements, local.placements)
	appendList(&v.shipments, local.shipments)
	appendList(&v.cargo, local.cargo)
	appendList(&v.acceptedMoney, local.acceptedMoney)
	appendList(&v.views, local.views)
	v.movedItemCount = local.movedItemCount
	for _, encoded := range remoteVotes {
		if len(encoded) == 0 {
			continue
		}
		reader := codec.NewReader(encoded)
		if v.mergeFrom(&reader); reader.Err() != nil {
			panicInvariant("vote of %d bytes: %v", len(encoded), reader.Err())
		}
	}
	sortByOperation(v.createdIDs)
	sortByOperation(v.acceptedMoney)
	if len(remoteVotes) > 1 || len(local.shipments) > 0 && len(v.shipments) > len(local.shipments) {
		slices.SortFunc(v.shipments, func(a, b shipment) int { return cmp.Compare(a.operation, b.operation) })
	}
	return v
}

// appendList appends added, which is usually empty, to list.
func appendList[Element any](list *[]Element, added []Element) {
	if len(added) > 0 {
		*list = append(*list, added...)
	}
}

// findShipment returns the cargo of operation.
func (v *vote) findShipment(operation int32) []cargoItem {
	// The shipments are usually visited in order.
	index := v.nextShipment
	if index >= len(v.shipments) {
		index = 0
	}
	if index == len(v.shipments) || v.shipments[index].operation != operation {
		var found bool
		index, found = slices.BinarySearchFunc(v.shipments, operation, func(sent shipment, operation int32) int { return cmp.Compare(sent.operation, operation) })
		if !found {
			panicInvariant("no vote has the items of operation %d", operation)
		}
	}
	v.nextShipment = index + 1
	return v.cargo[v.shipments[index].start:v.shipments[index].end]
}

// visitShipment calls visit for each item that operation sends, each after its container, given the container and the
// depth of the first item. visit must use its containerID instead of item.Container, and must not change item.
func (v *vote) visitShipment(operation int32, containerID uint64, depth int, visit func(item *Item, containerID uint64, depth int)) {
	shipped := v.findShipment(operation)
	for index := range shipped {
		cargo, itemContainerID := &shipped[index], containerID
		if cargo.depth != 0 {
			itemContainerID = cargo.Container
		}
		if cargo.ID&placeholderBit != 0 {
			v.visitShipment(int32(cargo.ID&^placeholderBit), itemContainerID, depth+cargo.depth, visit)
		} else {
			visit(&cargo.Item, itemContainerID, depth+cargo.depth)
		}
	}
}

// NeedsVotes reports whether a participant's Commit of c needs the votes of the other shards.
func NeedsVotes(c *command.Command) bool {
	for index := range c.Operations {
		if isShipment(&c.Operations[index]) {
			return true
		}
	}
	return false
}

// Decide runs on the coordinator once every vote is yes, even if there is only its own. It checks the
// limits that depend on both ends of a move, and sets result.CreatedItemIds, result.BurnedAmounts and
// result.Epoch. It changes no state.
func (e *Economy) Decide(c *command.Command, plan *Plan, remoteVotes [][]byte, result *meridianv1.ActionResult) *meridianv1.Error {
	votes := e.mergedVotes.merge(&plan.vote, remoteVotes)
	e.decidedVotes, e.decidedPlan = votes, plan
	if err := votes.checkPlacements(c); err != nil {
		return err
	}
	result.CreatedItemIds, result.BurnedAmounts, result.Epoch = result.CreatedItemIds[:0], nil, 0
	for _, burned := range votes.acceptedMoney {
		result.BurnedAmounts = append(result.BurnedAmounts, int64(burned.value))
	}
	for _, created := range votes.createdIDs {
		result.CreatedItemIds = append(result.CreatedItemIds, created.value)
	}
	if c.Type == command.TypeCheckout {
		result.Epoch = e.getNextEpoch(e.getAccount(c.Actor))
	}
	return nil
}

// AppendArrivals appends a vote with the items that the accounts of slots receive from other shards. It
// replaces the other shards' votes in that shard's Commit, and the arrivals of all shards together are
// within the limit that Decide checks. It must follow a successful Decide of c, and precede its Commit.
func (e *Economy) AppendArrivals(buffer []byte, c *command.Command, slots command.SlotRange) []byte {
	arrivals := &e.arrivals
	for _, sent := range e.decidedVotes.shipments {
		operation, start := &c.Operations[sent.operation], len(arrivals.cargo)
		if slots.Contains(command.AccountSlot(operation.Target)) && !slots.Contains(command.AccountSlot(operation.Account)) {
			e.decidedVotes.visitShipment(sent.operation, 0, 0, func(item *Item, containerID uint64, depth int) {
				cargo := extend(&arrivals.cargo)
				cargo.Item, cargo.depth = *item, depth
				cargo.Container = containerID
			})
			arrivals.shipments = append(arrivals.shipments, shipment{sent.operation, start, len(arrivals.cargo)})
			if operation.ItemOperation != 0 {
				// The effect of a split names the stack that it came from.
				arrivals.createdIDs = append(arrivals.createdIDs, operationValue{int32(operation.ItemOperation - 1), e.decidedVotes.getSubjectID(operation)})
			}
		}
	}
	defer arrivals.reset()
	return arrivals.appendTo(buffer)
}

func (v *vote) checkPlacements(c *command.Command) *meridianv1.Error {
	itemCount := v.movedItemCount
	// The votes arrive in any order. An error names the first operation that exceeds the depth.
	sortByOperation(v.placements)
	for _, placement := range v.placements {
		if itemCount > command.MaxTransactionItemCount {
			break
		}
		maxDepth := 0
		v.visitShipment(placement.operation, 0, int(placement.value), func(_ *Item, _ uint64, depth int) {
			itemCount++
			maxDepth = max(maxDepth, depth)
		})
		if operation := &c.Operations[placement.operation]; maxDepth > command.MaxContainerDepth {
			return newDepthError(operation.Target, v.getSubjectID(operation), maxDepth)
		}
	}
	if itemCount > command.MaxTransactionItemCount {
		return newItemCountError(c.Actor)
	}
	return nil
}

// AcceptedMoney appends to accepted, for each operation of the settlement c, the money that its account
// accepts.
func AcceptedMoney(c *command.Command, plan *Plan, remoteVotes [][]byte, accepted []int64) []int64 {
	start := len(accepted)
	accepted = append(accepted, make([]int64, len(c.Operations))...)
	for _, entry := range new(vote).merge(&plan.vote, remoteVotes).acceptedMoney {
		accepted[start+int(entry.operation)] = int64(entry.value)
	}
	return accepted
}
