package economy

import (
	"encoding/binary"
	"errors"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
)

// deltaWindowCount is the number of accounts of a delta that are loaded into the CPU cache together.
const deltaWindowCount = 24

// deltaRecorder encodes the changes of the stored state, so that another replica can repeat them without
// evaluating a command. Reservations are not part of it. The trees and the supply record their own changes.
type deltaRecorder struct {
	isRecording bool
	// accounts has, for each account of each commit, its ID, the length
	// of the trees' delta after the commit, whether it was used before, and its scalar fields.
	accounts []byte
	// itemCounters has a slot and its new count for each change, and fences each changed row.
	itemCounters, fences []byte
	// loads has the ID and the row of accounts that were loaded, which saves the followers a read. Until a
	// checkpoint ends, which clears recordsLoads, such a row is also the account's state at the start of the delta.
	loads        []byte
	recordsLoads bool
}

// ResetDelta forgets the recorded changes, and starts or stops recording.
func (e *Economy) ResetDelta(isRecording bool) {
	e.delta = deltaRecorder{isRecording, e.delta.accounts[:0], e.delta.itemCounters[:0], e.delta.fences[:0], e.delta.loads[:0], isRecording}
	e.pages.ResetDelta(isRecording)
	e.supply.isRecording, e.supply.delta, e.supply.hasDigestChanged = isRecording, e.supply.delta[:0], false
}

// GetDeltaBytes returns about the size that AppendDelta would append.
func (e *Economy) GetDeltaBytes() int {
	return len(e.delta.loads) + len(e.delta.accounts) + len(e.pages.Delta()) + len(e.supply.delta)
}

// AppendDelta appends the changes since ResetDelta to buffer.
func (e *Economy) AppendDelta(buffer []byte) []byte {
	for _, part := range [...][]byte{e.delta.loads, e.delta.accounts, e.pages.Delta(), e.delta.itemCounters, e.delta.fences, e.supply.delta} {
		buffer = codec.AppendBytes(buffer, part)
	}
	if e.supply.hasDigestChanged {
		buffer = e.supply.digest.AppendValue(buffer, nil)
	}
	return buffer
}

// ApplyDelta repeats the changes that AppendDelta wrote. The stored state must equal the one in which
// they began, and nothing may be reserved. After an error the Economy is unusable.
func (e *Economy) ApplyDelta(delta []byte) error {
	reader := codec.NewReader(delta)
	err := errors.Join(
		readAll(reader.Bytes(), e.applyLoad), e.applyAccountDelta(reader.Bytes(), reader.Bytes()), readAll(reader.Bytes(), e.applyItemCounter),
		readAll(reader.Bytes(), e.applyFence), readAll(reader.Bytes(), e.supply.applyChange), reader.Err(),
	)
	if err == nil && reader.Len() > 0 {
		err = decodeValue(reader.Rest(), e.supply.modifyDigest().readValue)
	}
	return err
}

// readAll calls read until it has consumed encoded.
func readAll(encoded []byte, read func(*codec.Reader)) error {
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 {
		read(&reader)
	}
	return reader.Err()
}

func (e *Economy) recordLoad(accountID uint64, value []byte) {
	if e.delta.recordsLoads {
		e.delta.loads = codec.AppendBytes(codec.AppendUint(e.delta.loads, accountID), value)
	}
}

func (e *Economy) applyLoad(reader *codec.Reader) {
	if accountID, value := reader.Uint(), reader.Bytes(); reader.Err() == nil && e.accounts.get(accountID) == nil {
		e.admitRow(accountID, value)
	}
}

// recordCommit records the accounts that the commit of plan may have changed.
func (e *Economy) recordCommit(plan *Plan) {
	encoded := e.delta.accounts
	for index := range plan.legs {
		if changed := plan.legs[index].account; e.tracker.IsModified(&changed.state) {
			encoded = binary.LittleEndian.AppendUint32(codec.AppendUint(encoded, changed.id), uint32(len(e.pages.Delta())))
			lengthOffset := len(encoded)
			encoded = changed.appendScalars(codec.AppendBool(append(encoded, 0), changed.isReferenced))
			encoded[lengthOffset] = byte(len(encoded) - lengthOffset - 1)
		}
	}
	e.delta.accounts = encoded
}

func (e *Economy) applyAccountDelta(accounts, trees []byte) error {
	reader, treeReader := codec.NewReader(accounts), e.pages.NewDeltaReader(trees, e.modifyTree)
	var scalars [deltaWindowCount][]byte
	for reader.Len() > 0 {
		legs, treesEnd := e.prefetchLegs[:0], 0
		for len(legs) < deltaWindowCount && reader.Len() > 0 {
			legs = append(legs, prefetchLeg{accountID: reader.Uint()})
			treesEnd, scalars[len(legs)-1] = int(reader.Fixed32()), reader.Raw(int(reader.Byte()))
		}
		if err := reader.Err(); err != nil {
			return err
		}
		e.prefetchAccounts(legs)
		if err := treeReader.ApplyUntil(treesEnd); err != nil {
			return err
		}
		for index := range legs {
			changed, fields := e.findOrAdmitAccount(legs[index].accountID), codec.NewReader(scalars[index])
			changed.modify()
			changed.isReferenced = fields.Bool()
			if changed.readScalars(&fields); fields.Err() != nil {
				return fields.Err()
			}
		}
	}
	return nil
}

func (e *Economy) modifyTree(prefix paged.Prefix) paged.Tree {
	const tagOffset = len(prefix) - 1
	owner := e.findOrAdmitAccount(binary.BigEndian.Uint64(prefix[tagOffset-accountIDBytes:]))
	if owner.modify(); prefix[tagOffset] == indexPageTag {
		return owner.getIndex()
	}
	owner.nonContainers = 0
	return owner.getItems()
}

func (e *Economy) applyItemCounter(reader *codec.Reader) {
	slot, assignedCount := command.Slot(reader.Uint()), reader.Uint()
	if !e.slots.Contains(slot) {
		reader.Fail()
		return
	}
	e.setItemCounter(e.getItemCounter(slot), assignedCount)
}

func (e *Economy) applyFence(reader *codec.Reader) {
	var changed fence
	if decodeValue(reader.Bytes(), changed.readValue) != nil {
		reader.Fail()
		return
	}
	e.setFence(changed.location, changed.opened, changed.draining, changed.revoked, changed.partial)
}

func (s *supplyCounters) recordChange(change *supplyChange) {
	encoded := codec.AppendUint(codec.AppendUint(codec.AppendUint(s.delta, uint64(change.asset)), uint64(change.reason)), uint64(change.amount))
	s.delta = codec.AppendBool(codec.AppendBool(encoded, change.isMoney), change.isBurned)
}

func (s *supplyCounters) applyChange(reader *codec.Reader) {
	s.addChange(supplyChange{
		asset: uint32(reader.Uint()), reason: uint32(reader.Uint()), amount: int64(reader.Uint()), isMoney: reader.Bool(), isBurned: reader.Bool(),
	})
}
