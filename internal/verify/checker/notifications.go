package checker

import (
	"cmp"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// notificationModel compares the notifications that sessions recorded with the history. It runs on one goroutine.
type notificationModel struct {
	*verification
	subscribers map[sessionID]*subscriber
	// unmatched holds the recorded notifications whose transaction has not been replayed.
	unmatched map[notificationKey]recordedNotification
	// leases holds each account's latest lease, unless that was released.
	leases map[uint64]*notifiedLease
	// laterHolders has the sessions that were notified under a lease that had not been granted in the serial order.
	laterHolders map[leaseID]sessionID
	// endTimes has the time at which a session was told of the end of each lease.
	endTimes map[leaseID]int64
	// suspects holds, by account, the leases that have a missing notification.
	suspects  map[uint64]*notifiedLease
	locations locationTable
	effects   []*meridianv1.Effect
}

type notificationKey struct{ account, transactionID uint64 }

type leaseID struct{ account, epoch uint64 }

// recordedNotification is encoded, because a run has millions.
type recordedNotification struct {
	session sessionID
	encoded []byte
}

// subscriber is what one session recorded.
type subscriber struct {
	// startTime is when the Subscribe that started the subscription returned, or never.
	startTime int64
	// endTime is when it was told that no shard commits under it any more, or never.
	endTime int64
	// progress is in ascending order.
	progress []recordedProgress
	gaps     []recordedGap
}

type recordedProgress struct{ resumeTimestamp, time int64 }

// findProgress returns the first progress whose resume timestamp reaches timestamp, or nil.
func (s *subscriber) findProgress(timestamp int64) *recordedProgress {
	index, _ := slices.BinarySearchFunc(s.progress, timestamp, func(p recordedProgress, timestamp int64) int { return cmp.Compare(p.resumeTimestamp, timestamp) })
	if index == len(s.progress) {
		return nil
	}
	return &s.progress[index]
}

// recordedGap excuses the transactions above afterTimestamp that had committed by time.
type recordedGap struct {
	slots                []*meridianv1.SlotRange
	afterTimestamp, time int64
}

type notifiedLease struct {
	session sessionID
	epoch   uint64
	// invokeTime is that of the checkout.
	invokeTime int64
	// missing is the first transaction without a notification. The shard may have applied it after the lease had ended.
	missing *step
	// hasOnlyDeposits is false if one of those transactions kept a checkout or a release waiting.
	hasOnlyDeposits bool
}

// indexNotifications checks the order of the recorded notifications. It returns nil if the records have no batch of them.
func (v *verification) indexNotifications() *notificationModel {
	m := &notificationModel{
		verification: v, subscribers: map[sessionID]*subscriber{}, unmatched: map[notificationKey]recordedNotification{},
		leases: map[uint64]*notifiedLease{}, laterHolders: map[leaseID]sessionID{}, endTimes: map[leaseID]int64{},
		suspects: map[uint64]*notifiedLease{}, locations: locationTable{},
	}
	type sessionAccount struct {
		session sessionID
		account uint64
	}
	lastEntries := map[sessionAccount]historyEntry{}
	for fileIndex := range v.records.files {
		for _, address := range v.records.files[fileIndex].batches {
			event, err := v.records.decodeEvent(address)
			if err != nil {
				v.reportViolation(PromiseNotifications, 0, "%v", err)
				continue
			}
			session := newSessionID(event.Notifications.Session)
			for _, n := range event.Notifications.Notifications {
				last, key := lastEntries[sessionAccount{session, n.Account}], notificationKey{n.Account, n.TransactionId}
				if _, isRepeated := m.unmatched[key]; isRepeated || last.compare(&meridianv1.Position{Timestamp: n.Timestamp, TransactionId: n.TransactionId}) >= 0 {
					v.reportViolation(PromiseNotifications, n.Timestamp, "session %v got {%v} twice or after transaction %d of timestamp %d", session, n, last.transactionID, last.timestamp)
				}
				encoded, _ := n.MarshalVT() // It was just decoded.
				lastEntries[sessionAccount{session, n.Account}] = historyEntry{timestamp: n.Timestamp, transactionID: n.TransactionId}
				m.unmatched[key] = recordedNotification{session, encoded}
				if n.LeaseEnded {
					m.endTimes[leaseID{n.Account, n.Epoch}] = event.Time
				}
			}
			m.addProgress(session, event)
		}
	}
	if len(m.subscribers) == 0 {
		return nil
	}
	v.notificationCount.Add(int64(len(m.unmatched)))
	m.findStartTimes()
	return m
}

func (m *notificationModel) addProgress(session sessionID, event *meridianv1.ClientEvent) {
	if m.subscribers[session] == nil {
		m.subscribers[session] = &subscriber{startTime: never, endTime: never}
	}
	s, batch := m.subscribers[session], event.Notifications
	var resumeTimestamp int64
	if len(s.progress) > 0 {
		resumeTimestamp = s.progress[len(s.progress)-1].resumeTimestamp
	}
	if len(batch.Gaps) > 0 {
		s.gaps = append(s.gaps, recordedGap{batch.Gaps, resumeTimestamp, event.Time})
	}
	if batch.ResumeTimestamp > resumeTimestamp {
		s.progress = append(s.progress, recordedProgress{batch.ResumeTimestamp, event.Time})
	}
	if batch.Error.GetCode() == meridianv1.Code_CODE_SESSION_REVOKED {
		s.endTime = min(s.endTime, event.Time)
	}
}

// findStartTimes takes the last Subscribe of each session that did not resume.
func (m *notificationModel) findStartTimes() {
	for index := range m.records.calls {
		if c := &m.records.calls[index]; c.kind == callSubscribe && c.succeeded() {
			request := m.records.getRequest(c).GetSubscribe()
			if s := m.subscribers[newSessionID(request.Session)]; s != nil && request.ResumeTimestamp == 0 && (s.startTime == never || s.startTime < c.returnTime) {
				s.startTime = c.returnTime
			}
		}
	}
}

func (m *notificationModel) addBatch(b *batch) {
	for index := range b.steps {
		s := &b.steps[index]
		if s.record == nil {
			continue
		}
		if m.checkReportedEnds(s); s.record.Kind == kindRevocation {
			m.applyRevocation(s)
		}
		m.effects = slices.DeleteFunc(append(m.effects[:0], s.record.Effects...), func(effect *meridianv1.Effect) bool { return isBookEffect(effect) || effect.Account == 0 })
		slices.SortStableFunc(m.effects, func(left, right *meridianv1.Effect) int { return cmp.Compare(left.Account, right.Account) })
		for start, end := 0, 0; start < len(m.effects); start = end {
			for end < len(m.effects) && m.effects[end].Account == m.effects[start].Account {
				end++
			}
			m.checkAccount(s, m.effects[start].Account, m.effects[start:end])
		}
	}
}

// checkReportedEnds requires that s was sent before its session learned that it, or one of the leases of s, had ended.
func (m *notificationModel) checkReportedEnds(s *step) {
	if holder := m.subscribers[newSessionID(s.record.Session)]; holder != nil && holder.endTime != never && m.precedes(holder.endTime, s.invokeTime) {
		m.reportStep(PromiseFencing, s, "it was sent after its subscription had reported the end of its session at %d", holder.endTime)
	}
	for _, lease := range s.record.Leases {
		if endTime, hasEnded := m.endTimes[leaseID{lease.Account, lease.Epoch}]; hasEnded && m.precedes(endTime, s.invokeTime) {
			m.reportStep(PromiseFencing, s, "it was sent after a notification had reported the end of lease {%v} at %d", lease, endTime)
		}
	}
}

func (m *notificationModel) applyRevocation(s *step) {
	m.locations.applyTransaction(s.record)
	for account, lease := range m.suspects {
		if m.locations.isRevoked(lease.session, account) {
			m.judgeSuspect(s, account, true)
		}
	}
}

// judgeSuspect follows the end of the lease of account by s. mayOvertake means that s need not have waited for the transaction
// whose notification is missing. That is still no excuse if the holder had passed that transaction before s was executed.
func (m *notificationModel) judgeSuspect(s *step, account uint64, mayOvertake bool) {
	lease := m.suspects[account]
	if lease == nil {
		return
	}
	delete(m.suspects, account)
	passTime := m.subscribers[lease.session].findProgress(lease.missing.timestamp).time
	if !mayOvertake && !lease.hasOnlyDeposits || m.isCertainlyAfter(s, passTime) {
		m.reportMissing(account, lease)
	}
}

// isCertainlyAfter reports whether s was executed after the real time recordedTime.
func (m *notificationModel) isCertainlyAfter(s *step, recordedTime int64) bool {
	return m.precedes(recordedTime, s.invokeTime) || recordedTime < s.timestamp && uint64(s.timestamp-recordedTime) > m.timestampError
}

// checkAccount checks the notification of the effects of s on account, and then applies them to its lease.
func (m *notificationModel) checkAccount(s *step, account uint64, effects []*meridianv1.Effect) {
	lease, key := m.leases[account], notificationKey{account, s.record.TransactionId}
	if recorded, isRecorded := m.unmatched[key]; isRecorded {
		delete(m.unmatched, key)
		m.checkNotification(s, recorded, lease, effects)
	} else if m.isRequired(s, account, lease) {
		if lease.missing == nil {
			lease.missing, lease.hasOnlyDeposits = &step{timestamp: s.timestamp, record: s.record.CloneVT()}, true
		}
		lease.hasOnlyDeposits, m.suspects[account] = lease.hasOnlyDeposits && isDeposit(effects), lease
	}
	for _, effect := range effects {
		if effect.Type == leaseGranted {
			m.judgeSuspect(s, account, false)
			granted := &notifiedLease{session: sessionID{effect.Counterparty, effect.Key}, epoch: effect.Epoch, invokeTime: s.invokeTime}
			if m.leases[account] = granted; m.laterHolders[leaseID{account, effect.Epoch}] == granted.session {
				delete(m.laterHolders, leaseID{account, effect.Epoch})
			}
		} else if effect.Type == leaseReturned && effect.Flag {
			m.judgeSuspect(s, account, false)
			delete(m.leases, account)
		}
	}
}

// isDeposit reports whether effects may be those of a leg that does not keep the account's lease from changing.
func isDeposit(effects []*meridianv1.Effect) bool {
	return !slices.ContainsFunc(effects, func(effect *meridianv1.Effect) bool {
		return !isReport(effect) &&
			!slices.Contains([]meridianv1.EffectType{moneyMinted, moneyReceived, moneyFromMarket, itemMinted, itemReceived, itemSplitCreated, itemFromMarket}, effect.Type)
	})
}

// isRequired reports whether the holder of lease must have recorded a notification of s: it has passed s without a gap.
func (m *notificationModel) isRequired(s *step, account uint64, lease *notifiedLease) bool {
	if lease == nil || newSessionID(s.record.Session) == lease.session || m.locations.isRevoked(lease.session, account) {
		return false
	}
	holder := m.subscribers[lease.session]
	return holder != nil && holder.findProgress(s.timestamp) != nil && m.precedes(holder.startTime, max(lease.invokeTime, s.invokeTime)) && !m.hasGap(holder, s, account)
}

func (m *notificationModel) hasGap(holder *subscriber, s *step, account uint64) bool {
	slot := getSlot(account)
	return slices.ContainsFunc(holder.gaps, func(gap recordedGap) bool {
		return s.timestamp > gap.afterTimestamp && !m.isCertainlyAfter(s, gap.time) &&
			slices.ContainsFunc(gap.slots, func(slots *meridianv1.SlotRange) bool { return slots.First <= slot && slot <= slots.Last })
	})
}

func (m *notificationModel) reportMissing(account uint64, lease *notifiedLease) {
	m.reportStep(PromiseNotifications, lease.missing, "session %v, which leases account %d under epoch %d, has neither its notification nor a gap", lease.session, account, lease.epoch)
}

func (m *notificationModel) checkNotification(s *step, recorded recordedNotification, lease *notifiedLease, effects []*meridianv1.Effect) {
	actual, record := &meridianv1.Notification{}, s.record
	_ = actual.UnmarshalVT(recorded.encoded) // indexNotifications has encoded it.
	switch {
	case newSessionID(record.Session) == recorded.session:
		m.reportStep(PromiseNotifications, s, "session %v was notified of its own action", recorded.session)
	case lease != nil && actual.Epoch == lease.epoch && recorded.session == lease.session:
	case isDeposit(effects) && (lease == nil || actual.Epoch > lease.epoch):
		m.laterHolders[leaseID{actual.Account, actual.Epoch}] = recorded.session
	default:
		m.reportStep(PromiseNotifications, s, "session %v got {%v}, but the lease is %+v", recorded.session, actual, lease)
	}
	expected := &meridianv1.Notification{
		Account: actual.Account, Epoch: actual.Epoch, Timestamp: record.Timestamp, TransactionId: record.TransactionId, Actor: record.Actor,
		Kind: record.Kind, Reason: record.Reason, Effects: effects, LeaseEnded: effects[0].Type == leaseGranted,
	}
	if !expected.EqualVT(actual) {
		m.reportStep(PromiseNotifications, s, "the notification is {%v}, expected {%v}", actual, expected)
	}
}

// finish runs after the whole history.
func (m *notificationModel) finish() {
	for key, recorded := range m.unmatched {
		n := &meridianv1.Notification{}
		_ = n.UnmarshalVT(recorded.encoded) // indexNotifications has encoded it.
		m.reportViolation(PromiseNotifications, n.Timestamp, "session %v got {%v}, but the history has no such effect on account %d", recorded.session, n, key.account)
	}
	for lease, session := range m.laterHolders {
		m.reportViolation(PromiseNotifications, 0, "session %v was notified under epoch %d of account %d, which it never held", session, lease.epoch, lease.account)
	}
	for _, account := range slices.Sorted(maps.Keys(m.suspects)) {
		m.reportMissing(account, m.suspects[account])
	}
}
