using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Meridian.Internal
{
    /// <summary>Renews one session, keeps its subscription, and reports what it loses. Once it has started, only the event loop calls its methods.</summary>
    internal sealed class SessionKeeper
    {
        public const string RenewalRefusedMessage = "the session cannot be renewed, and keeps its leases until it expires or is replaced";
        private const int RenewalsPerTimeout = 4, MaxLostLeaseCount = 1 << 16;
        private const double MinResubscribeDelay = 100;

        private static long _lastSubscriptionId;

        private readonly Client _client;
        private readonly SessionOptions _options;
        private readonly Result _opening;
        private readonly EventLoop.Timer _renewalTimer, _subscriptionTimer;
        // The phase keeps instances that start or recover together from renewing, and changing nodes, together.
        private readonly double _renewalInterval, _renewalPhase;
        private readonly ulong _subscriptionId = (ulong)Interlocked.Increment(ref _lastSubscriptionId);
        private readonly TaskCompletionSource<bool> _started = new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly HashSet<(ulong Account, ulong Epoch)> _lostLeases = new();
        // For each account, the last notification above _resumeTimestamp.
        private readonly Dictionary<ulong, (long Timestamp, ulong TransactionId)> _lastPositions = new();
        private long _resumeTimestamp;
        private Call? _renewal, _subscribe;
        private int _failedRenewalCount;
        // The calls of OnNotification, and the call of OnGap for an overflow of those, that are queued for the game's thread.
        private int _queuedNotificationCount, _queuedOverflowCount;
        private volatile bool _isLive = true, _isRenewalRefused;

        public SessionKeeper(Client client, SessionOptions options, Result opening)
        {
            V1.SessionResult opened = opening.Response.Session!;
            double timeout = opened.TimeoutMs == 0 ? options.Timeout.TotalMilliseconds : opened.TimeoutMs;
            (_client, _options, _opening, Id) = (client, options, opening, opened.Session!);
            (_renewalInterval, _renewalPhase) = (timeout / RenewalsPerTimeout, Clock.DrawDuration(timeout));
            (_renewalTimer, _subscriptionTimer) = (new EventLoop.Timer(client.Loop, SendRenewal), new EventLoop.Timer(client.Loop, SendSubscribe));
        }

        public V1.Session Id { get; }

        /// <summary>Completes once any subscription has started, so that no checkout precedes that.</summary>
        public Task Started => _started.Task;

        public bool IsLive { get => _isLive; set => _isLive = value; }

        public bool IsRenewalRefused => _isRenewalRefused;

        private Engine Engine => _client.Engine;

        public void Start()
        {
            Engine.Sessions.Add(this);
            ScheduleRenewal();
            SendSubscribe();
            if (_options.OnNotification == null) _started.SetResult(true);
        }

        public void Stop()
        {
            _isLive = false;
            Engine.Sessions.Remove(this);
            _renewalTimer.Stop();
            Engine.CancelCall(_renewal);
            CancelSubscribe();
        }

        public void HandleClientClose()
        {
            Stop();
            FailOpening();
        }

        /// <summary>Fails <see cref="Started"/>, by default for a closed client. The open has committed and has revoked the earlier session, so the outcome is unknown.</summary>
        public void FailOpening(V1.Response? failure = null)
        {
            if (!Started.IsCompleted) _started.SetException(new CallException(_opening.MakeUnknown(failure ?? Codes.MakeFailure(V1.Code.Unavailable, Mailbox.ClosedMessage))));
        }

        /// <summary>Takes the result of a call of this session that has a 3xx code.</summary>
        public void ReportFence(Result result)
        {
            V1.Error error = result.Response.Error!;
            if (error.Code == V1.Code.SessionRevoked) EndSession(result);
            else if (Codes.FindStaleLease(result.MakeRetry(), error) is { } lease && lease.Epoch <= error.CurrentEpoch) ReportLostLease(lease);
        }

        public void CancelSubscribe()
        {
            _subscriptionTimer.Stop();
            Engine.CancelCall(_subscribe);
        }

        public void SendSubscribe()
        {
            if (_options.OnNotification == null) return;
            CancelSubscribe();
            var subscribe = new V1.Subscribe { Session = Id, SubscriptionId = _subscriptionId, ResumeTimestamp = _resumeTimestamp };
            _subscribe = Engine.SendCall(new V1.Request { Subscribe = subscribe }, result =>
            {
                if (result.Outcome == Outcome.Committed)
                {
                    AdvanceResumeTimestamp(result.Response.Timestamp);
                    _started.TrySetResult(true);
                }
                else if (result.Outcome == Outcome.Rejected || !Started.IsCompleted) EndSession(result);
                else _subscriptionTimer.SetDeadline(Clock.Now + MinResubscribeDelay);
            });
        }

        public bool IsRecipient(V1.NotificationBatch batch) => _options.OnNotification != null && batch.SubscriptionId == _subscriptionId &&
            batch.Session?.Location == Id.Location && batch.Session.Incarnation == Id.Incarnation;

        public void HandleNotifications(V1.NotificationBatch batch)
        {
            if (batch.Gaps.Count > 0) _client.Mailbox.PostCallback(() => _options.OnGap!(new Gap(batch.Gaps)));
            foreach (V1.Notification notification in batch.Notifications)
            {
                (long, ulong) position = (notification.Timestamp, notification.TransactionId);
                bool isRepeat = _lastPositions.TryGetValue(notification.Account, out var last) && position.CompareTo(last) <= 0;
                if (isRepeat || notification.Timestamp <= _resumeTimestamp) continue;
                _lastPositions[notification.Account] = position;
                ReportNotification(notification);
            }
            AdvanceResumeTimestamp(batch.ResumeTimestamp);
            if (batch.Error is not { } error) return;
            if (error.Code.GetClass() == CodeClass.NoResult) _subscriptionTimer.SetDeadline(Clock.Now + Clock.AddJitter(Math.Max(MinResubscribeDelay, error.RetryAfterMs)));
            else EndSession(_subscribe!.MakeResult(new V1.Response { Error = error }));
        }

        private void AdvanceResumeTimestamp(long timestamp)
        {
            if (timestamp <= _resumeTimestamp) return;
            _resumeTimestamp = timestamp;
            foreach (var passed in _lastPositions.Where(entry => entry.Value.Timestamp <= timestamp).ToList()) _lastPositions.Remove(passed.Key);
        }

        private void ReportNotification(V1.Notification notification)
        {
            if (notification.LeaseEnded) ReportLostLease(new V1.Lease { Account = notification.Account, Epoch = notification.Epoch });
            if (Volatile.Read(ref _queuedNotificationCount) < _options.MaxQueuedNotificationCount)
            {
                Interlocked.Increment(ref _queuedNotificationCount);
                _client.Mailbox.PostCallback(() =>
                {
                    Interlocked.Decrement(ref _queuedNotificationCount);
                    _options.OnNotification!(notification);
                });
            }
            else if (Interlocked.Exchange(ref _queuedOverflowCount, 1) == 0)
            {
                _client.Mailbox.PostCallback(() =>
                {
                    Interlocked.Exchange(ref _queuedOverflowCount, 0);
                    _options.OnGap!(new Gap(new[] { new V1.SlotRange { Last = Slots.SlotCount - 1 } }));
                });
            }
        }

        private void ReportLostLease(V1.Lease lease)
        {
            if (_lostLeases.Count >= MaxLostLeaseCount) _lostLeases.Clear();
            if (_lostLeases.Add((lease.Account, lease.Epoch))) _client.Mailbox.PostCallback(() => _options.OnLeaseLost?.Invoke(lease));
        }

        private void ScheduleRenewal()
        {
            double now = Clock.Now;
            _renewalTimer.SetDeadline(now + _renewalInterval - (now + _renewalPhase) % _renewalInterval);
        }

        // A short timeout replaces an attempt that is stuck on its way, well before the session expires.
        private void SendRenewal() =>
            _renewal = Engine.SendCall(new V1.Request { TimeoutMs = Math.Max(1, (uint)_renewalInterval), RenewSession = new() { Session = Id } }, FinishRenewal);

        private void FinishRenewal(Result result)
        {
            // In a slow cluster, the dials of thousands of clients may still be waiting.
            if (result.Outcome == Outcome.Committed && _failedRenewalCount > 0) Engine.CancelNodeChange();
            _failedRenewalCount = result.Outcome == Outcome.Unknown ? _failedRenewalCount + 1 : 0;
            if (result.Outcome == Outcome.Committed) ScheduleRenewal();
            else if (result.Outcome == Outcome.Rejected) EndSession(result);
            else
            {
                // A node that reaches other shards, but not this session's, is never suspected. The shard may also have no majority,
                // so the intervals between changes of the node double.
                if ((_failedRenewalCount & (_failedRenewalCount - 1)) == 0) Engine.TryNextNode(_renewalInterval / 2);
                SendRenewal();
            }
        }

        private void EndSession(Result cause)
        {
            bool wasLive = _isLive;
            Stop();
            FailOpening(cause.Response);
            if (!wasLive || Started.IsFaulted) return;
            // Any other code does not show the session's end, so no attempt of its calls may follow OnRevoked.
            _isRenewalRefused = cause.Code != V1.Code.SessionRevoked;
            if (_isRenewalRefused) Engine.FailCalls(V1.Code.Unauthenticated, RenewalRefusedMessage, call => call.Session == this);
            _client.Mailbox.PostCallback(() => _options.OnRevoked?.Invoke(cause.Response.Error!));
        }
    }
}
