package economy

import (
	"bytes"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

func appendLength[Element any](buffer []byte, list []Element) []byte {
	return codec.AppendUint(buffer, uint64(len(list)))
}

// readIndex reads an index into a list of the given length.
func readIndex(reader *codec.Reader, length int) int32 {
	index := reader.Uint()
	if index >= uint64(length) {
		reader.Fail()
		return 0
	}
	return int32(index)
}

func readHoldMode(reader *codec.Reader) holdMode {
	mode := reader.Uint()
	if mode != uint64(holdNone) && mode != uint64(holdShared) && mode != uint64(holdExclusive) {
		reader.Fail()
	}
	return holdMode(mode)
}

// readStepType reads the effect type of a step, which is unspecified in a settlement.
func readStepType(reader *codec.Reader) meridianv1.EffectType {
	effectType := meridianv1.EffectType(reader.Uint())
	if effectType != meridianv1.EffectType_EFFECT_TYPE_UNSPECIFIED && effect.GetSubject(effectType) == effect.SubjectUnknown {
		reader.Fail()
	}
	return effectType
}

func (i *Item) appendTo(buffer []byte) []byte {
	buffer = appendUints(codec.AppendFixed64(buffer, i.ID), i.Container, i.Version, uint64(i.Quantity), uint64(i.Type))
	return codec.AppendBytes(buffer, i.Attributes)
}

func (i *Item) decode(reader *codec.Reader) {
	i.ID, i.Container, i.Version, i.Quantity = reader.Fixed64(), reader.Uint(), reader.Uint(), int64(reader.Uint())
	i.Type, i.Attributes = uint32(reader.Uint()), reader.Bytes()
}

func decodeItem(reader *codec.Reader) (item Item) {
	item.decode(reader)
	return item
}

// Append appends the encoding of a voted plan to buffer, for a checkpoint.
func (p *Plan) Append(buffer []byte) []byte {
	buffer = appendLength(codec.AppendInt(append(buffer, formatVersion), p.creditLimit), p.legs)
	for _, local := range p.legs {
		buffer = codec.AppendBool(appendUints(buffer, local.accountID, uint64(local.holds)), local.isLeased)
	}
	buffer = appendLength(buffer, p.wallets)
	for _, change := range p.wallets {
		buffer = appendUints(buffer, uint64(change.leg), uint64(change.currency), uint64(change.debit), uint64(change.credit))
	}
	buffer = appendLength(buffer, p.items)
	for index := range p.items {
		row := &p.items[index]
		buffer = codec.AppendBool(appendUints(row.appendTo(buffer), row.storedVersion, uint64(row.leg), uint64(row.hold)), row.isGone)
	}
	buffer = appendLength(appendHolds(buffer, p.claims), p.steps)
	for index := range p.steps {
		planned := &p.steps[index]
		buffer = appendUints(buffer, uint64(planned.effectType), uint64(planned.leg), uint64(planned.operation), planned.relatedItemID)
		buffer = planned.item.appendTo(codec.AppendBool(buffer, planned.isForwarded))
	}
	buffer = appendLength(buffer, p.sessions)
	for _, session := range p.sessions {
		buffer = appendUints(buffer, session.fence.location, session.incarnation)
	}
	buffer = p.AppendVote(appendUints(appendLength(buffer, p.leaseItemIDs), p.leaseItemIDs...))
	// The plans of version 2 entries end here.
	if len(p.contents) > 0 {
		buffer = appendHolds(buffer, p.contents)
	}
	return buffer
}

func appendHolds(buffer []byte, holds []claimHold) []byte {
	buffer = appendLength(buffer, holds)
	for _, held := range holds {
		buffer = appendUints(buffer, uint64(held.leg), uint64(held.hold), held.key)
	}
	return buffer
}

func (p *Plan) readHolds(reader *codec.Reader, holds []claimHold) []claimHold {
	for range reader.Count() {
		holds = append(holds, claimHold{leg: readIndex(reader, len(p.legs)), hold: readHoldMode(reader), key: reader.Uint()})
	}
	return holds
}

// RestorePlan replaces plan with the one of c that Plan.Append wrote. The caller then calls Reserve.
func (e *Economy) RestorePlan(c *command.Command, encoded []byte, plan *Plan) error {
	e.decidedPlan = nil
	plan.reset()
	if err := decodeValue(bytes.Clone(encoded), func(reader *codec.Reader) { plan.readFrom(reader, e, c) }); err != nil {
		return fmt.Errorf("economy: restoring a plan of actor %d: %w", c.Actor, err)
	}
	return nil
}

func (p *Plan) readFrom(reader *codec.Reader, e *Economy, c *command.Command) {
	p.creditLimit = reader.Int()
	for range reader.Count() {
		p.legs = append(p.legs, leg{accountID: reader.Uint(), holds: holdKinds(reader.Uint()), isLeased: reader.Bool()})
	}
	for range reader.Count() {
		p.wallets = append(p.wallets, walletChange{
			leg: readIndex(reader, len(p.legs)), currency: uint32(reader.Uint()), debit: int64(reader.Uint()), credit: int64(reader.Uint()),
		})
	}
	for range reader.Count() {
		p.items = append(p.items, itemRow{
			Item: decodeItem(reader), storedVersion: reader.Uint(), leg: readIndex(reader, len(p.legs)),
			hold: readHoldMode(reader), isGone: reader.Bool(),
		})
	}
	p.claims = p.readHolds(reader, p.claims)
	for range reader.Count() {
		p.steps = append(p.steps, step{
			effectType: readStepType(reader), leg: readIndex(reader, len(p.legs)),
			operation: readIndex(reader, len(c.Operations)), relatedItemID: reader.Uint(),
			isForwarded: reader.Bool(), item: decodeItem(reader),
		})
	}
	for range reader.Count() {
		session := e.findSession(command.Session{Location: reader.Uint(), Incarnation: reader.Uint()})
		if session.fence == nil {
			reader.Fail()
		}
		p.sessions = append(p.sessions, session)
	}
	for range reader.Count() {
		p.leaseItemIDs = append(p.leaseItemIDs, reader.Uint())
	}
	if p.vote.mergeFrom(reader); reader.Len() > 0 {
		p.contents = p.readHolds(reader, p.contents)
	}
}
