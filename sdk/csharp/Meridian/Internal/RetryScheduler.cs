using System;
using System.Collections.Generic;

namespace Meridian.Internal
{
    /// <summary>
    /// Keeps retries from multiplying an overload. A retry costs one token. Answers earn tokens, and an answered retry earns two, so a
    /// backlog drains at a doubling rate once the cluster recovers. Without a token a call waits; it does not fail.
    /// </summary>
    internal sealed class RetryBudget
    {
        private const double InitialTokenCount = 100, TokensPerSecond = 4, TokensPerAnswer = 0.2, TokensPerAnsweredRetry = 2;

        private readonly double _capacity;
        private double _tokenCount = InitialTokenCount, _refillTime;

        public RetryBudget(int maxPendingCount) => _capacity = Math.Max(InitialTokenCount, maxPendingCount);

        public void AddAnswer(bool isRetry) => _tokenCount = Math.Min(_capacity, _tokenCount + (isRetry ? TokensPerAnsweredRetry : TokensPerAnswer));

        public bool TakeToken(double now)
        {
            _tokenCount = Math.Max(_tokenCount, Math.Min(InitialTokenCount, _tokenCount + (now - _refillTime) / 1000 * TokensPerSecond));
            _refillTime = now;
            if (_tokenCount < 1) return false;
            _tokenCount--;
            return true;
        }
    }

    /// <summary>
    /// Holds the calls that await a retry. Those that an outage has delayed form the backlog. Retried together when it ends, they would
    /// overload the cluster, so they are sent as deferred requests, a window at a time and the oldest first.
    /// </summary>
    internal sealed class RetryScheduler
    {
        // How often a call that waits for a token looks for one that an answer has earned.
        private const double TokenPollInterval = 100;
        // How long after a batch a retry that needs a token waits to join the next one. A message costs a node far more than a request.
        private const double BatchDelay = 75;
        private const double MaxSessionBackoff = 200;
        // The age of a call that no ordinary change of leader explains.
        private const double MinBacklogAge = 1500;
        // The least retry_after_ms of a refusal by a node's queue, which holds seconds of work.
        private const double QueueRetryDelay = 500;
        // The calls in flight from the backlog are at most MinBacklogWindow, plus its peak size over BacklogWindowDivisor.
        private const int MinBacklogWindow = 16, BacklogWindowDivisor = 16;

        private readonly CallTable _table;
        private readonly ClientOptions _options;
        // A call moves from _backlog to _backlogByAge once it is due and its group is not failing. There its entry has its SubmitTime.
        private readonly RetryQueue _freeRetries = new(null), _budgetedRetries, _backlog, _backlogByAge;
        // Set for each group whose last response was a refusal that a change of leader does not explain.
        private readonly bool[] _isFailing = new bool[Call.GroupCount];
        // The time of each group's last code 202. Among the failing groups, the one that has just got it goes last.
        private readonly double[] _noQuorumTimes = new double[Call.GroupCount];
        private int _backlogPeakCount;
        private double _lastBatchTime = Clock.LongAgo;

        public RetryScheduler(CallTable table, ClientOptions options)
        {
            (_table, _options, _budgetedRetries, _backlog) = (table, options, new(new(options.MaxPendingCount)), new(new(options.MaxPendingCount)));
            _backlogByAge = new RetryQueue(_backlog.Budget);
        }

        private int BacklogSize => _backlog.EntryCount + _backlogByAge.EntryCount;

        private int BacklogWindow => MinBacklogWindow + _backlogPeakCount / BacklogWindowDivisor;

        private bool IsBacklogEmpty => BacklogSize + _table.DeferredCount == 0;

        /// <summary>Takes a call whose attempt got a 2xx code, and returns the time at which to call <see cref="QueueDueRetries"/>.</summary>
        public double ScheduleRetry(Call call, double now)
        {
            double backoff = Clock.ComputeBackoff(_options.MinBackoff.TotalMilliseconds, _options.MaxBackoff.TotalMilliseconds, call.AttemptCount);
            if (call.Kind == CallKind.Session) backoff = Math.Min(backoff, MaxSessionBackoff);
            double retryAfter = call.LastRefusal!.Error!.RetryAfterMs, retryTime = now + Clock.AddJitter(Math.Max(backoff, retryAfter));
            _table.EndAttempt(call, CallState.AwaitingRetry);
            if (call.LastCode == V1.Code.NoQuorum) AttributeRefusal(call, now);
            _isFailing[call.Group % Call.GroupCount] |= call.LastCode != V1.Code.Unavailable;
            // Session calls, and the first retries after a change of leader, need no token.
            bool isFree = call.Kind == CallKind.Session || call.AttemptCount <= 2 && call.LastCode == V1.Code.Unavailable;
            if (!AddToBacklog(call, now, retryTime, retryAfter)) (isFree ? _freeRetries : _budgetedRetries).AddEntry(call, retryTime);
            return retryTime;
        }

        /// <summary>
        /// Chooses the group in which a call of two shards waits, since code 202 does not say which of them is unavailable. In a group that
        /// answers, the call would be preferred at each retry.
        /// </summary>
        private void AttributeRefusal(Call call, double now)
        {
            call.IsInOtherGroup ^= call.OtherGroup is { } otherGroup && !_isFailing[call.Group % Call.GroupCount] &&
                (call.HadNoQuorum || _isFailing[otherGroup % Call.GroupCount]);
            (call.HadNoQuorum, _noQuorumTimes[call.Group % Call.GroupCount]) = (true, now);
        }

        /// <summary>Makes the call await a retry at <paramref name="retryTime"/>, if it belongs in the backlog.</summary>
        public bool AddToBacklog(Call call, double now, double retryTime, double retryAfter = 0)
        {
            // That includes an old call that a node's queue has refused, and any overload while the backlog lasts, so that those keep their order too.
            bool shouldHold = call.LastCode == V1.Code.NoQuorum ||
                now - call.SubmitTime >= MinBacklogAge && (call.LastCode != V1.Code.Overloaded || retryAfter >= QueueRetryDelay || !IsBacklogEmpty);
            if (call.BacklogEndTime == Clock.LongAgo && call.Kind != CallKind.Session && shouldHold) call.BacklogEndTime = now + 0.75 * (call.Deadline - now);
            if (retryTime >= call.BacklogEndTime) return false;
            _table.EndAttempt(call, CallState.AwaitingRetry);
            if (IsBacklogEmpty) _backlogPeakCount = 0;
            _backlog.AddEntry(call, retryTime);
            _backlogPeakCount = Math.Max(_backlogPeakCount, BacklogSize);
            _budgetedRetries.AddEntry(call, call.BacklogEndTime);
            return true;
        }

        /// <summary>Counts a response without a 2xx code.</summary>
        public void AddAnswer(Call call, V1.Code code)
        {
            _isFailing[call.ActorGroup % Call.GroupCount] = false;
            // A rejection may come from the actor's shard alone.
            if (code == V1.Code.Ok && call.OtherGroup is { } otherGroup) _isFailing[otherGroup % Call.GroupCount] = false;
            _budgetedRetries.Budget!.AddAnswer(call.AttemptCount > 1 || call.IsDeferred);
            _backlog.Budget!.AddAnswer(call.AttemptCount > 1 || call.IsDeferred);
        }

        /// <summary>Queues the retries that should not wait for a batch, and returns the time at which to call it again.</summary>
        public double QueueDueRetries(double now)
        {
            double nextTime = QueueRetries(_freeRetries, now), batchTime = _lastBatchTime + BatchDelay;
            if (now >= batchTime) return Math.Min(nextTime, QueueLimitedRetries(now));
            return _budgetedRetries.EntryCount == 0 ? nextTime : Math.Min(nextTime, batchTime);
        }

        /// <summary>Queues the due retries, for a batch that is about to be sent.</summary>
        public void QueueRetriesForBatch(double now) => QueueLimitedRetries(_lastBatchTime = now);

        private double QueueLimitedRetries(double now)
        {
            while (_backlog.EntryCount > 0)
            {
                (int group, (double time, ulong tag, int attemptCount)) = _backlog.FindNextEntry(now, this, int.MaxValue);
                if (now < time || _isFailing[group % Call.GroupCount]) break;
                _backlog.RemoveFirstEntry(group);
                if (FindWaitingCall(tag, attemptCount) is { } call) _backlogByAge.AddEntry(call, call.SubmitTime);
            }
            double budgetedTime = QueueRetries(_budgetedRetries, now);
            // A saturated book or account gets more than half of the window only if no other group has a due call.
            QueueRetries(_backlogByAge, now, BacklogWindow / 2);
            QueueRetries(_backlog, now, BacklogWindow / 2);
            return Math.Min(budgetedTime, Math.Min(QueueRetries(_backlogByAge, now), QueueRetries(_backlog, now)));
        }

        private Call? FindWaitingCall(ulong tag, int attemptCount) =>
            _table.FindCall(tag) is { State: CallState.AwaitingRetry } call && call.AttemptCount == attemptCount ? call : null;

        private double QueueRetries(RetryQueue retries, double now, int groupLimit = int.MaxValue)
        {
            bool isBacklog = retries.Budget == _backlog.Budget;
            while (retries.EntryCount > 0)
            {
                (int group, (double time, ulong tag, int attemptCount)) = retries.FindNextEntry(now, this, groupLimit);
                if (_table.GetDeferredCount(group) >= groupLimit) break;
                if (FindWaitingCall(tag, attemptCount) is { } call)
                {
                    if (now < time) return time;
                    bool isWindowFull = isBacklog && _table.DeferredCount >= BacklogWindow;
                    if (isWindowFull || retries.Budget?.TakeToken(now) == false) return now + TokenPollInterval;
                    _table.QueueCall(call, isDeferred: isBacklog);
                }
                retries.RemoveFirstEntry(group);
            }
            return Clock.Never;
        }

        /// <summary>
        /// Orders retries by time, except that the due retries of a failing group follow those of the other groups. The calls of an unavailable
        /// shard are always overdue, and would otherwise take every token. An entry is obsolete once its call has left that wait.
        /// </summary>
        private sealed class RetryQueue
        {
            private readonly Dictionary<int, SortedSet<(double Time, ulong Tag, int AttemptCount)>> _groups = new();

            public RetryQueue(RetryBudget? budget) => Budget = budget;

            public RetryBudget? Budget { get; }

            public int EntryCount { get; private set; }

            public void AddEntry(Call call, double time)
            {
                if (!_groups.TryGetValue(call.Group, out var entries)) _groups[call.Group] = entries = new();
                if (entries.Add((time, call.Tag, call.AttemptCount))) EntryCount++;
            }

            /// <summary>A group that has <paramref name="groupLimit"/> deferred calls in flight comes last.</summary>
            public (int Group, (double Time, ulong Tag, int AttemptCount) Entry) FindNextEntry(double now, RetryScheduler owner, int groupLimit)
            {
                (bool IsAtLimit, bool IsSecondary, double Time, int Group) next = (true, true, Clock.Never, 0);
                foreach (var group in _groups)
                {
                    double time = group.Value.Min.Time;
                    bool isSecondary = time > now || owner._isFailing[group.Key % Call.GroupCount];
                    if (isSecondary) time = Math.Max(time, owner._noQuorumTimes[group.Key % Call.GroupCount]);
                    (bool, bool, double, int) candidate = (owner._table.GetDeferredCount(group.Key) >= groupLimit, isSecondary, time, group.Key);
                    if (candidate.CompareTo(next) < 0) next = candidate;
                }
                return (next.Group, _groups[next.Group].Min);
            }

            public void RemoveFirstEntry(int group)
            {
                _groups[group].Remove(_groups[group].Min);
                if (_groups[group].Count == 0) _groups.Remove(group);
                EntryCount--;
            }
        }
    }
}
