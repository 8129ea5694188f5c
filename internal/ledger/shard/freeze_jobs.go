package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The cost of a round, in cancelled orders. A book or an account may have to be loaded.
const (
	// maxFreezeCost bounds one round, and the rounds that one entry starts before its last.
	maxFreezeCost = command.MaxFillCount
	bookCost      = 256
	accountCost   = 32
)

// freezeJobType is stored in messages and checkpoints.
type freezeJobType byte

const (
	// jobCancelOrders has the books close the orders of the frozen account that is its subject.
	jobCancelOrders freezeJobType = 1
	// jobCheckBook asks the shards of the accounts with open orders in the book that is its subject whether
	// they are frozen.
	jobCheckBook freezeJobType = 2
)

type freezeJobKey struct {
	kind    freezeJobType
	subject uint64
}

func (k freezeJobKey) getSlot() command.Slot {
	if k.kind == jobCheckBook {
		return command.BookID(k.subject).Slot()
	}
	return command.AccountSlot(k.subject)
}

func (k freezeJobKey) append(buffer []byte) []byte {
	return appendUints(buffer, uint64(k.kind), k.subject)
}

func readFreezeJobKey(reader *codec.Reader) freezeJobKey {
	key := freezeJobKey{freezeJobType(reader.Uint()), reader.Uint()}
	if key.kind != jobCancelOrders && key.kind != jobCheckBook {
		reader.Fail()
	}
	return key
}

// freezeItem is an order of a jobCancelOrders, or an account, with book 0, of a jobCheckBook.
type freezeItem struct {
	book command.BookID
	id   uint64
}

func (i freezeItem) getSlot() command.Slot {
	if i.book == 0 {
		return command.AccountSlot(i.id)
	}
	return i.book.Slot()
}

func (i freezeItem) append(buffer []byte) []byte {
	return appendUints(buffer, uint64(i.book), i.id)
}

func readFreezeItem(reader *codec.Reader) freezeItem {
	return freezeItem{command.BookID(reader.Uint()), reader.Uint()}
}

// freezeJob has each item of its subject confirmed by the item's shard. No item is added while it runs.
//
// A pass goes through the items in rounds of bounded cost. A shard that is silent, or that no longer owns an item,
// does not stop the pass, but makes it incomplete. The job ends with its first complete pass. A request names its
// items, so one that is repeated or late does no harm.
type freezeJob struct {
	// cursor is the last item of the latest round, or the zero item if the next round starts a pass.
	cursor       freezeItem
	isIncomplete bool
	// round is the timestamp of the latest round, and unconfirmed lists the shards that have not answered it.
	round       int64
	unconfirmed []command.ShardID
	// isQueued is true while the job is in freezeJobs.queue.
	isQueued bool
	// responses are held on the leader only.
	responses []heldResponse
}

// freezeJobs holds the shard's running jobs.
type freezeJobs struct {
	byKey map[freezeJobKey]*freezeJob
	// queue lists the jobs whose next round starts as soon as an entry has room for it.
	queue []freezeJobKey
}

func (j *freezeJobs) listKeys() []freezeJobKey {
	return slices.SortedFunc(maps.Keys(j.byKey), func(left, right freezeJobKey) int {
		return cmp.Or(cmp.Compare(left.kind, right.kind), cmp.Compare(left.subject, right.subject))
	})
}

func (j *freezeJobs) enqueueJob(key freezeJobKey) {
	j.byKey[key].isQueued = true
	j.queue = append(j.queue, key)
}

func (j *freezeJobs) addJob(key freezeJobKey, job *freezeJob) {
	if j.byKey == nil {
		j.byKey = map[freezeJobKey]*freezeJob{}
	}
	j.byKey[key] = job
}

// startJob returns the job of key, which it starts unless it is running.
func (j *freezeJobs) startJob(key freezeJobKey) *freezeJob {
	if j.byKey[key] == nil {
		j.addJob(key, &freezeJob{})
		j.enqueueJob(key)
	}
	return j.byKey[key]
}

func (j *freezeJobs) append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(j.byKey)))
	for _, key := range j.listKeys() {
		job := j.byKey[key]
		buffer = codec.AppendBool(job.cursor.append(key.append(buffer)), job.isIncomplete)
		buffer = appendUints(buffer, uint64(job.round), uint64(len(job.unconfirmed)))
		for _, shard := range job.unconfirmed {
			buffer = codec.AppendUint(buffer, uint64(shard))
		}
	}
	buffer = codec.AppendUint(buffer, uint64(len(j.queue)))
	for _, key := range j.queue {
		buffer = key.append(buffer)
	}
	return buffer
}

func (j *freezeJobs) read(reader *codec.Reader) {
	for range reader.Count() {
		key := readFreezeJobKey(reader)
		job := &freezeJob{cursor: readFreezeItem(reader), isIncomplete: reader.Bool(), round: int64(reader.Uint())}
		for range reader.Count() {
			job.unconfirmed = append(job.unconfirmed, command.ShardID(reader.Uint()))
		}
		j.addJob(key, job)
	}
	for range reader.Count() {
		if key := readFreezeJobKey(reader); j.byKey[key] != nil {
			j.enqueueJob(key)
		} else {
			reader.Fail()
		}
	}
}

// dropForeignJobs forgets the jobs whose subjects a split has moved out of slots.
func (j *freezeJobs) dropForeignJobs(slots command.SlotRange) {
	maps.DeleteFunc(j.byKey, func(key freezeJobKey, _ *freezeJob) bool { return !slots.Contains(key.getSlot()) })
	j.queue = slices.DeleteFunc(j.queue, func(key freezeJobKey) bool { return j.byKey[key] == nil })
}

// abandonRounds stops waiting for the answers that go to the parent of a split.
func (j *freezeJobs) abandonRounds() {
	for _, job := range j.byKey {
		job.isIncomplete, job.unconfirmed = job.isIncomplete || len(job.unconfirmed) > 0, nil
	}
}

// abandonRoundsOf stops waiting for the answers of the shard retired.
func (j *freezeJobs) abandonRoundsOf(retired command.ShardID) {
	for _, job := range j.byKey {
		if index := slices.Index(job.unconfirmed, retired); index >= 0 {
			job.isIncomplete, job.unconfirmed = true, slices.Delete(job.unconfirmed, index, index+1)
		}
	}
}

// continueFreezeJobs starts the queued rounds that fit into the entry.
func (m *freezeManager) continueFreezeJobs() {
	for cost := 0; cost < maxFreezeCost && len(m.jobs.queue) > 0; {
		key := m.jobs.queue[0]
		m.jobs.queue = m.jobs.queue[1:]
		cost += accountCost + m.startFreezeRound(key, m.jobs.byKey[key])
	}
}

// startFreezeRound sends the items after the job's cursor to their shards, and returns their cost.
func (m *freezeManager) startFreezeRound(key freezeJobKey, job *freezeJob) (cost int) {
	itemsByShard, isLast := map[command.ShardID][]freezeItem{}, true
	m.visitFreezeItems(key, job.cursor, func(item freezeItem) bool {
		if isLast = cost < maxFreezeCost; !isLast {
			return false
		}
		switch item.book {
		case 0:
			cost += accountCost
		case job.cursor.book:
			cost++
		default:
			cost += bookCost
		}
		shard := m.slotMap.FindShard(item.getSlot())
		itemsByShard[shard], job.cursor = append(itemsByShard[shard], item), item
		return true
	})
	if isLast {
		job.cursor = freezeItem{}
	}
	job.isQueued, job.round = false, m.clock.IssueTimestamp()
	for _, shard := range slices.Sorted(maps.Keys(itemsByShard)) {
		switch items := itemsByShard[shard]; {
		case shard == m.id:
			job.isIncomplete = !m.executeFreezeRequest(key.kind, items) || job.isIncomplete
		case m.checkSilence(shard) != nil:
			job.isIncomplete = true
		default:
			message := key.append(m.beginMessage(messageFreezeRequest, uint64(job.round), job.round))
			for _, item := range items {
				message = item.append(message)
			}
			m.sendMessage(shard, message)
			job.unconfirmed = append(job.unconfirmed, shard)
		}
	}
	m.finishFreezeRound(key, job)
	return cost
}

// finishFreezeRound ends or continues the job if its round has all its answers. An incomplete pass continues only at
// ticks, so that it costs little while a shard is silent.
func (m *freezeManager) finishFreezeRound(key freezeJobKey, job *freezeJob) {
	switch {
	case len(job.unconfirmed) > 0 || job.isIncomplete:
	case job.cursor != freezeItem{}:
		m.jobs.enqueueJob(key)
	default:
		delete(m.jobs.byKey, key)
		m.completeFreezeJob(key, job)
	}
}

func (m *freezeManager) handleFreezeRequest(source command.ShardID, round uint64, reader *codec.Reader) {
	key := readFreezeJobKey(reader)
	var items []freezeItem
	for reader.Len() > 0 && reader.Err() == nil {
		items = append(items, readFreezeItem(reader))
	}
	if reader.Err() == nil {
		isConfirmed := m.executeFreezeRequest(key.kind, items)
		m.sendMessage(source, codec.AppendBool(key.append(m.beginMessage(messageFreezeReply, round, m.clock.Value())), isConfirmed))
	}
}

func (m *freezeManager) handleFreezeReply(source command.ShardID, round uint64, reader *codec.Reader) {
	key, isConfirmed := readFreezeJobKey(reader), reader.Bool()
	job := m.jobs.byKey[key]
	if job == nil || uint64(job.round) != round || !slices.Contains(job.unconfirmed, source) {
		return
	}
	job.unconfirmed = slices.DeleteFunc(job.unconfirmed, func(shard command.ShardID) bool { return shard == source })
	job.isIncomplete = job.isIncomplete || !isConfirmed
	m.finishFreezeRound(key, job)
}

// checkFreezeJobs runs at each tick. It stops waiting for silent shards, and continues the incomplete passes.
func (m *freezeManager) checkFreezeJobs() {
	m.startBookChecks()
	for _, key := range m.jobs.listKeys() {
		job := m.jobs.byKey[key]
		job.unconfirmed = slices.DeleteFunc(job.unconfirmed, func(shard command.ShardID) bool {
			m.PingShard(shard)
			isSilent := m.checkSilence(shard) != nil
			job.isIncomplete = job.isIncomplete || isSilent
			return isSilent
		})
		if m.refuseOverdueResponses(key, job); len(job.unconfirmed) == 0 && !job.isQueued {
			job.isIncomplete = job.isIncomplete && job.cursor != freezeItem{}
			m.jobs.enqueueJob(key)
		}
	}
}
