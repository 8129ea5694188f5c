package query

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	defaultProvenanceSize = 100
	// maxProvenanceBytes of protobuf end a provenance early.
	maxProvenanceBytes = 2 << 20
	// maxSourceCount bounds the inputs of one craft, and the fills of one purchase, that are followed.
	maxSourceCount = 64
	// maxSearchPageCount bounds the search of one account's or book's history for an order or its fills.
	maxSearchPageCount = 4
)

// provenance walks back from an item to the stacks that it was made from. An ancestor's transactions
// precede the one that links it, so taking the newest pending transaction first yields them in order.
type provenance struct {
	service *Service
	limit   int
	// pending is in ascending order of position.
	pending []provenanceStep
	// tracedBefore has, for each item, the position before which its transactions were added.
	tracedBefore map[uint64]history.Position
}

// provenanceStep is a transaction of the result, with those of its effects that were reached.
type provenanceStep struct {
	// part is enough to find the whole transaction.
	part *pb.TransactionRecord
	// itemIDs are the item or its ancestors that the transaction changed.
	itemIDs []uint64
	// isSale is true if the stack that the transaction sold is an ancestor.
	isSale bool
}

func (s *Service) getProvenance(ctx context.Context, request *pb.GetProvenance, response *pb.Response) error {
	if err := validatePageSize(request.GetLimit()); err != nil {
		return err
	}
	// Finding the item waits until the shards have applied its acknowledged transactions.
	if err := s.getItem(ctx, &pb.GetItem{ItemId: request.GetItemId()}, response); err != nil {
		return err
	}
	walk := provenance{service: s, limit: int(cmp.Or(request.Limit, defaultProvenanceSize)), tracedBefore: map[uint64]history.Position{}}
	err := walk.addItem(ctx, request.ItemId, response.Item.Account, history.Position{Timestamp: response.Timestamp + 1})
	page, sizeBytes := new(pb.HistoryPage), 0
	for err == nil && len(walk.pending) > 0 {
		if len(page.Records) == walk.limit || sizeBytes > maxProvenanceBytes {
			page.Next = exportPosition(new(history.GetPosition(page.Records[len(page.Records)-1])))
			break
		}
		var record *pb.TransactionRecord
		record, err = walk.takeNewestStep(ctx)
		page.Records, sizeBytes = append(page.Records, record), sizeBytes+record.SizeVT()
	}
	response.Item, response.History = nil, page
	return err
}

// findStep returns the pending step of part's transaction, which it adds if there is none.
func (p *provenance) findStep(part *pb.TransactionRecord) *provenanceStep {
	index, isPending := slices.BinarySearchFunc(p.pending, history.GetPosition(part), func(step provenanceStep, position history.Position) int {
		return history.GetPosition(step.part).Compare(position)
	})
	if !isPending {
		p.pending = slices.Insert(p.pending, index, provenanceStep{part: part})
	}
	return &p.pending[index]
}

// addItem adds the transactions of itemID that precede before, at which owner had it. It asks the owner's
// shard, and then those of the accounts from which the item arrived.
func (p *provenance) addItem(ctx context.Context, itemID, owner uint64, before history.Position) error {
	if traced, isTraced := p.tracedBefore[itemID]; isTraced && traced.Compare(before) >= 0 {
		return nil
	}
	p.tracedBefore[itemID] = before
	request := makeItemRequest(itemID, p.limit+1)
	request.before = before
	var asked []command.SlotRange
	for accounts := []uint64{owner}; len(accounts) > 0; accounts = accounts[1:] {
		if slices.ContainsFunc(asked, func(slots command.SlotRange) bool { return slots.Contains(command.AccountSlot(accounts[0])) }) {
			continue
		}
		reply, parts, err := p.service.queryRecords(ctx, makeAccountTarget(accounts[0]), request)
		if err != nil {
			return err
		}
		asked = append(asked, reply.slots)
		for _, part := range parts {
			if step := p.findStep(part); !slices.Contains(step.itemIDs, itemID) {
				step.itemIDs = append(step.itemIDs, itemID)
			}
			for _, found := range part.Effects {
				if accounts = append(accounts, found.Account); found.Type == pb.EffectType_EFFECT_TYPE_ITEM_RECEIVED {
					accounts = append(accounts, found.Counterparty)
				}
			}
		}
	}
	return nil
}

// takeNewestStep returns the whole record of the newest pending step, and adds the ancestors that it links.
func (p *provenance) takeNewestStep(ctx context.Context) (record *pb.TransactionRecord, err error) {
	step := p.pending[len(p.pending)-1]
	p.pending = p.pending[:len(p.pending)-1]
	// A settlement or an expiry has no request ID. It is reported with only the effects that were reached.
	if record = step.part; record.Actor != 0 {
		if record, _, err = p.service.findTransaction(ctx, record.Actor, command.RequestID(record.RequestId)); err != nil {
			return nil, err
		}
	}
	for _, found := range record.Effects {
		if slices.Contains(step.itemIDs, found.ItemId) {
			err = p.addSources(ctx, record, found)
		} else if step.isSale && found.Type == pb.EffectType_EFFECT_TYPE_ITEM_TO_MARKET {
			err = p.addItem(ctx, found.ItemId, found.Account, history.GetPosition(record))
		}
		if err != nil {
			return nil, err
		}
	}
	return record, nil
}

// addSources adds the stacks from which the effect created, of record, made or enlarged its item.
func (p *provenance) addSources(ctx context.Context, record *pb.TransactionRecord, created *pb.Effect) error {
	position := history.GetPosition(record)
	switch created.Type {
	case pb.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED:
		return p.addItem(ctx, created.RelatedItemId, created.Counterparty, position)
	case pb.EffectType_EFFECT_TYPE_ITEM_MERGED:
		return p.addItem(ctx, created.RelatedItemId, created.Account, position)
	case pb.EffectType_EFFECT_TYPE_ITEM_MINTED:
		return visitSources(record, pb.EffectType_EFFECT_TYPE_ITEM_BURNED, func(input *pb.Effect) error {
			return p.addItem(ctx, input.ItemId, input.Account, position)
		})
	case pb.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
		if record.Actor == 0 {
			return p.addPurchases(ctx, created, position)
		}
		return p.addOrderSources(ctx, record, created)
	}
	return nil
}

// visitSources calls visit for the first maxSourceCount effects of effectType in record.
func visitSources(record *pb.TransactionRecord, effectType pb.EffectType, visit func(*pb.Effect) error) error {
	count := 0
	for _, found := range record.Effects {
		if found.Type == effectType && count < maxSourceCount {
			if err := visit(found); err != nil {
				return err
			}
			count++
		}
	}
	return nil
}

// addOrderSources adds the sell orders whose goods an action delivered: those that it filled or withdrew.
func (p *provenance) addOrderSources(ctx context.Context, record *pb.TransactionRecord, delivered *pb.Effect) error {
	for _, effectType := range []pb.EffectType{
		pb.EffectType_EFFECT_TYPE_ORDER_FILLED, pb.EffectType_EFFECT_TYPE_ORDER_CANCELLED, pb.EffectType_EFFECT_TYPE_ORDER_REDUCED,
	} {
		err := visitSources(record, effectType, func(order *pb.Effect) error {
			if order.Side != pb.Side_SIDE_SELL || order.Commodity != delivered.Commodity {
				return nil
			}
			return p.addPlacement(ctx, order, history.GetPosition(record))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addPlacement adds the transaction that placed a sell order, whose ID is that of the order.
func (p *provenance) addPlacement(ctx context.Context, order *pb.Effect, before history.Position) error {
	search := shardRequest{operation: operationListPlacement, key: order.Account, filter: order.OrderId, before: before, limit: 1}
	return p.visitRecords(ctx, makeAccountTarget(order.Account), search, func(placement *pb.TransactionRecord) (bool, error) {
		p.findStep(placement).isSale = true
		return true, nil
	})
}

// addPurchases adds the newest sales into the account's resting buy orders, and its newest expired sell
// orders, which make up the quantity that a settlement delivered.
func (p *provenance) addPurchases(ctx context.Context, delivered *pb.Effect, before history.Position) error {
	search := shardRequest{operation: operationListPurchases, key: uint64(delivered.Commodity), filter: delivered.Account, before: before, limit: 1}
	missingQuantity, sourceCount := delivered.Quantity, 0
	return p.visitRecords(ctx, makeSlotTarget(command.BookSlot(delivered.Commodity)), search, func(record *pb.TransactionRecord) (isLast bool, err error) {
		p.findStep(record).isSale = true
		sourceCount++
		for _, order := range record.Effects {
			missingQuantity -= order.Quantity
			if order.Type == pb.EffectType_EFFECT_TYPE_ORDER_EXPIRED && sourceCount < maxSourceCount && err == nil {
				sourceCount++
				err = p.addPlacement(ctx, order, history.GetPosition(record))
			}
		}
		return missingQuantity <= 0 || sourceCount >= maxSourceCount, err
	})
}

// visitRecords calls visit for the transactions that search lists, until it reports the last one.
func (p *provenance) visitRecords(ctx context.Context, to target, search shardRequest, visit func(*pb.TransactionRecord) (isLast bool, err error)) error {
	for emptyPageCount := 0; emptyPageCount < maxSearchPageCount; {
		reply, records, err := p.service.queryRecords(ctx, to, search)
		if err != nil {
			return err
		}
		for _, record := range records {
			if isLast, err := visit(record); isLast || err != nil {
				return err
			}
		}
		if reply.next == nil {
			return nil
		}
		if search.before = *reply.next; len(records) == 0 {
			emptyPageCount++
		}
	}
	return nil
}
