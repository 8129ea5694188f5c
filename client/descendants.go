package client

import (
	"cmp"
	"context"
	"iter"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Descendant is an item that holds, or was made from, units of a traced item.
type Descendant struct {
	ItemID uint64
	// ParentID is the first descendant that led to this one, and Origin the effect by which it did: an ITEM_SPLIT,
	// an ITEM_MERGED, or the ITEM_MINTED of a transaction that burned from the parent. The traced item has neither.
	ParentID uint64
	Origin   *meridianv1.Effect
	// Records has the transactions of the item from that of Origin on, oldest first, with only the effects on the item.
	Records []*meridianv1.TransactionRecord
}

// pendingDescendant is a descendant whose Records, from the transaction start on, are not yet read.
type pendingDescendant struct {
	Descendant
	start *meridianv1.TransactionRecord
}

// comparePositions compares two records in the serial order. A nil record is first.
func comparePositions(left, right *meridianv1.TransactionRecord) int {
	return cmp.Or(cmp.Compare(left.GetTimestamp(), right.GetTimestamp()), cmp.Compare(left.GetTransactionId(), right.GetTransactionId()))
}

// ListDescendants traces an item forward through splits, merges and crafts. It yields the item, and then each descendant
// once, in the serial order of their origins. Units that enter a book are not followed: the ITEM_TO_MARKET effect in
// Records names their order. Each item is read at its own instant, which is after the call began.
func (c *Client) ListDescendants(ctx context.Context, itemID uint64) iter.Seq2[*Descendant, error] {
	return func(yield func(*Descendant, error) bool) {
		// pending is in descending order of start, so an item is first reached by its earliest origin.
		pending, visited := []*pendingDescendant{{Descendant: Descendant{ItemID: itemID}}}, map[uint64]bool{}
		for len(pending) > 0 {
			current := pending[len(pending)-1]
			if pending = pending[:len(pending)-1]; visited[current.ItemID] {
				continue
			}
			visited[current.ItemID] = true
			children, err := c.loadDescendant(ctx, current)
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(&current.Descendant, nil) {
				return
			}
			for _, child := range children {
				index, _ := slices.BinarySearchFunc(pending, child, func(left, right *pendingDescendant) int { return comparePositions(right.start, left.start) })
				pending = slices.Insert(pending, index, child)
			}
		}
	}
}

// loadDescendant sets parent.Records, and returns the items that they lead to.
func (c *Client) loadDescendant(ctx context.Context, parent *pendingDescendant) (children []*pendingDescendant, err error) {
	for page, err := range c.ListProvenance(ctx, &meridianv1.GetProvenance{ItemId: parent.ItemID, OmitAncestors: true}) {
		if err != nil {
			return nil, err
		}
		parent.Records = append(parent.Records, page.Records...)
		if index := slices.IndexFunc(page.Records, func(record *meridianv1.TransactionRecord) bool { return comparePositions(record, parent.start) < 0 }); index >= 0 {
			parent.Records = parent.Records[:len(parent.Records)-len(page.Records)+index]
			break
		}
	}
	slices.Reverse(parent.Records)
	for _, record := range parent.Records {
		addChild := func(itemID uint64, origin *meridianv1.Effect) {
			children = append(children, &pendingDescendant{Descendant{ItemID: itemID, ParentID: parent.ItemID, Origin: origin}, record})
		}
		if err := c.visitChildren(ctx, parent.ItemID, record, addChild); err != nil {
			return nil, err
		}
	}
	return children, nil
}

// visitChildren calls visit with each item that record, which has the effects on parentID, made from that item.
func (c *Client) visitChildren(ctx context.Context, parentID uint64, record *meridianv1.TransactionRecord, visit func(itemID uint64, origin *meridianv1.Effect)) error {
	isBurned := false
	for _, effect := range record.Effects {
		switch {
		case effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT && effect.ItemId == parentID:
			visit(effect.RelatedItemId, effect)
		case effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED && effect.RelatedItemId == parentID:
			visit(effect.ItemId, effect)
		case effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED:
			isBurned = true
		}
	}
	if !isBurned || len(record.Result.GetCreatedItemIds()) == 0 {
		return nil
	}
	lookup := &meridianv1.GetTransaction{Actor: record.Actor, RequestId: record.RequestId, TransactionId: record.TransactionId}
	response, err := c.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: lookup}})
	for _, effect := range response.GetTransaction().GetEffects() {
		if effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED {
			visit(effect.ItemId, effect)
		}
	}
	return err
}
