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
	orders       settledOrderModel
	effects      []*meridianv1.Effect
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
	// reachedAllShards is false if that response did not wait for every shard.
	reachedAllShards bool
	resumeTimestamp  int64
	gaps             []recordedGap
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
	// missingDeposit is the first deposit without a notification. It is excused if the lease ends, which it may have been undecided at.
	missingDeposit *step
}

// indexNotifications checks the order of the recorded notifications. It returns nil if the records have no batch of them.
func (v *verification) indexNotifications() *notificationModel {
	m := &notificationModel{
		verification: v, subscribers: map[sessionID]*subscriber{}, unmatched: map[notificationKey]recordedNotification{},
		leases: map[uint64]*notifiedLease{}, laterHolders: map[leaseID]sessionID{}, orders: newSettledOrderModel(),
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
		m.subscribers[session] = &subscriber{startTime: never}
	}
	s, batch := m.subscribers[session], event.Notifications
	if len(batch.Gaps) > 0 {
		s.gaps = append(s.gaps, recordedGap{batch.Gaps, s.resumeTimestamp, event.Time})
	}
	s.resumeTimestamp = max(s.resumeTimestamp, batch.ResumeTimestamp)
}

// findStartTimes takes the last Subscribe of each session that did not resume.
func (m *notificationModel) findStartTimes() {
	for index := range m.records.calls {
		if c := &m.records.calls[index]; c.kind == callSubscribe && c.succeeded() {
			request := m.records.getRequest(c).GetSubscribe()
			if s := m.subscribers[newSessionID(request.Session)]; s != nil && request.ResumeTimestamp == 0 && (s.startTime == never || s.startTime < c.returnTime) {
				s.startTime, s.reachedAllShards = c.returnTime, c.timestamp > 1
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
		m.effects = slices.DeleteFunc(append(m.effects[:0], s.record.Effects...), func(effect *meridianv1.Effect) bool { return isBookEffect(effect) || effect.Account == 0 })
		slices.SortStableFunc(m.effects, func(left, right *meridianv1.Effect) int { return cmp.Compare(left.Account, right.Account) })
		for start, end := 0, 0; start < len(m.effects); start = end {
			for end < len(m.effects) && m.effects[end].Account == m.effects[start].Account {
				end++
			}
			m.checkAccount(s, m.effects[start].Account, m.effects[start:end])
		}
		for _, effect := range s.record.Effects {
			if isBookEffect(effect) {
				m.orders.applyEffect(effect, m.isReported(s, effect.Account))
			}
		}
	}
}

// checkAccount checks the notification of the effects of s on account, and then applies them to its lease.
func (m *notificationModel) checkAccount(s *step, account uint64, effects []*meridianv1.Effect) {
	lease, key := m.leases[account], notificationKey{account, s.record.TransactionId}
	if recorded, isRecorded := m.unmatched[key]; isRecorded {
		delete(m.unmatched, key)
		m.checkNotification(s, recorded, lease, effects)
	} else if m.isRequired(s, account, lease) {
		if !isDeposit(effects) {
			m.reportMissing(s, account, lease)
		} else if lease.missingDeposit == nil {
			lease.missingDeposit = &step{timestamp: s.timestamp, record: s.record.CloneVT()}
		}
	}
	for _, effect := range effects {
		if effect.Type == leaseGranted {
			granted := &notifiedLease{session: sessionID{effect.Counterparty, effect.Key}, epoch: effect.Epoch, invokeTime: s.invokeTime}
			if m.leases[account] = granted; m.laterHolders[leaseID{account, effect.Epoch}] == granted.session {
				delete(m.laterHolders, leaseID{account, effect.Epoch})
			}
		} else if effect.Type == leaseReturned && effect.Flag {
			delete(m.leases, account)
		}
	}
}

// isDeposit reports whether effects may be those of a leg that does not keep the account's lease from changing.
func isDeposit(effects []*meridianv1.Effect) bool {
	return !slices.ContainsFunc(effects, func(effect *meridianv1.Effect) bool {
		return !slices.Contains([]meridianv1.EffectType{moneyMinted, moneyReceived, moneyFromMarket, itemMinted, itemReceived, itemSplitCreated, itemFromMarket}, effect.Type)
	})
}

// findSubscriber returns the holder of lease if it has had every notification up to s, or a gap for it, and otherwise nil.
func (m *notificationModel) findSubscriber(s *step, lease *notifiedLease) *subscriber {
	if lease == nil {
		return nil
	}
	found := m.subscribers[lease.session]
	if found == nil || s.timestamp > found.resumeTimestamp || !m.precedes(found.startTime, max(lease.invokeTime, s.invokeTime)) {
		return nil
	}
	return found
}

// isRequired reports whether the holder of lease must have recorded a notification of s.
func (m *notificationModel) isRequired(s *step, account uint64, lease *notifiedLease) bool {
	holder := m.findSubscriber(s, lease)
	return holder != nil && newSessionID(s.record.Session) != lease.session && !m.hasGap(holder, s, account)
}

func (m *notificationModel) hasGap(holder *subscriber, s *step, account uint64) bool {
	slot := getSlot(account)
	return slices.ContainsFunc(holder.gaps, func(gap recordedGap) bool {
		isTooEarly := m.precedes(gap.time, s.invokeTime) || gap.time < s.timestamp && uint64(s.timestamp-gap.time) > m.timestampError
		return s.timestamp > gap.afterTimestamp && !isTooEarly &&
			slices.ContainsFunc(gap.slots, func(slots *meridianv1.SlotRange) bool { return slots.First <= slot && slot <= slots.Last })
	})
}

// isReported reports whether a book certainly had a subscriber when it executed s, as far as the holder of account shows.
func (m *notificationModel) isReported(s *step, account uint64) bool {
	holder := m.findSubscriber(s, m.leases[account])
	return holder != nil && holder.reachedAllShards && m.precedes(holder.startTime, s.invokeTime) && !m.hasGap(holder, s, account)
}

func (m *notificationModel) reportMissing(s *step, account uint64, lease *notifiedLease) {
	m.reportStep(PromiseNotifications, s, "session %v, which leases account %d under epoch %d, has neither its notification nor a gap", lease.session, account, lease.epoch)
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
	if record.Kind == kindSettlement {
		expected.SettledOrders, expected.HasMoreSettledOrders = actual.SettledOrders, actual.HasMoreSettledOrders
		if difference := m.orders.matchReport(actual); difference != "" {
			m.reportStep(PromiseNotifications, s, "%s: {%v}", difference, actual)
		}
	}
	if !expected.EqualVT(actual) {
		m.reportStep(PromiseNotifications, s, "the notification is {%v}, expected {%v}", actual, expected)
	}
}

// finish runs after the whole history.
func (m *notificationModel) finish() {
	for key, recorded := range m.unmatched {
		n := &meridianv1.Notification{}
		// A settlement of fills whose fees took all their value has no effect, and may have no record.
		if _ = n.UnmarshalVT(recorded.encoded); len(n.Effects) > 0 || n.Kind != kindSettlement {
			m.reportViolation(PromiseNotifications, n.Timestamp, "session %v got {%v}, but the history has no such effect on account %d", recorded.session, n, key.account)
		} else if difference := findUndeliveredOrder(n); difference != "" {
			m.reportViolation(PromiseNotifications, n.Timestamp, "%s: {%v}", difference, n)
		}
	}
	for lease, session := range m.laterHolders {
		m.reportViolation(PromiseNotifications, 0, "session %v was notified under epoch %d of account %d, which it never held", session, lease.epoch, lease.account)
	}
	for _, account := range slices.Sorted(maps.Keys(m.leases)) {
		if lease := m.leases[account]; lease.missingDeposit != nil {
			m.reportMissing(lease.missingDeposit, account, lease)
		}
	}
}
