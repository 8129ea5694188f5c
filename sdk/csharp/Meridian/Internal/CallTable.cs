using System;
using System.Collections.Generic;
using System.Linq;
using Meridian.Protobuf;

namespace Meridian.Internal
{
    /// <summary>The calls of the event loop that have no result yet.</summary>
    internal sealed class CallTable
    {
        // A node's timeout for a request without TimeoutMs.
        private const double AttemptTimeout = 5000;
        // With one more request, a full batch is still below a node's limit of 4 MiB.
        private const int FullBatchBytes = 128 << 10;
        // The protobuf keys of RequestBatch.requests and RequestBatch.deferred_requests.
        private const uint RequestsKey = 1 << 3 | 2, DeferredRequestsKey = 2 << 3 | 2;

        private readonly Dictionary<ulong, Call> _calls = new();
        // These wait for the next batch, the renewals first. The calls that have left the state Queued since are skipped.
        private readonly Queue<Call> _renewals = new(), _queue = new();
        private readonly int[] _groupDeferredCounts = new int[Call.GroupCount + 1];
        private readonly Writer _batch = new();
        private readonly V1.Request _suffix = new();
        private ulong _lastTag = DialSettings.AdviceTag;

        public Dictionary<ulong, Call>.ValueCollection Calls => _calls.Values;

        public int DeferredCount { get; private set; }

        /// <summary>Counts all orders as one group, since those of a saturated book have many actors.</summary>
        public int GetDeferredCount(int group) => _groupDeferredCounts[Math.Min(group, Call.GroupCount)];

        public bool HasQueuedCalls => _renewals.Count + _queue.Count > 0;

        /// <summary>Returns a copy, in the order of submission.</summary>
        public List<Call> ListCalls() => Calls.OrderBy(call => call.Tag).ToList();

        public Call? FindCall(ulong tag) => _calls.TryGetValue(tag, out Call call) ? call : null;

        public void AddCall(Call call)
        {
            _calls.Add(call.Tag = ++_lastTag, call);
            QueueCall(call);
        }

        public void RemoveCall(Call call)
        {
            EndAttempt(call, CallState.Ended);
            _calls.Remove(call.Tag);
        }

        public void QueueCall(Call call, bool isDeferred = false)
        {
            EndAttempt(call, CallState.Queued);
            call.IsDeferred = isDeferred;
            if (isDeferred) CountDeferredCall(call, 1);
            (call.IsRenewal ? _renewals : _queue).Enqueue(call);
        }

        /// <summary>Takes any call whose attempt has been answered or abandoned.</summary>
        public void EndAttempt(Call call, CallState nextState)
        {
            if (call.IsDeferred) CountDeferredCall(call, -1);
            (call.IsDeferred, call.Connection, call.State) = (false, null, nextState);
        }

        private void CountDeferredCall(Call call, int change)
        {
            DeferredCount += change;
            _groupDeferredCounts[Math.Min(call.Group, Call.GroupCount)] += change;
        }

        /// <summary>Keeps the queues from growing during an outage.</summary>
        public void PruneQueues()
        {
            foreach (Queue<Call> queue in new[] { _renewals, _queue })
            {
                for (int count = queue.Count; count > 0; count--)
                {
                    if (queue.Dequeue() is { State: CallState.Queued } call) queue.Enqueue(call);
                }
            }
        }

        /// <summary>Returns an encoded RequestBatch for <paramref name="connection"/>, which may be empty. The calls that do not fit stay queued.</summary>
        public byte[] TakeBatch(Connection connection, double now, bool hasOnlyRenewals = false)
        {
            while ((hasOnlyRenewals ? _renewals.Count > 0 : HasQueuedCalls) && _batch.Length < FullBatchBytes)
            {
                Call call = (_renewals.Count > 0 ? _renewals : _queue).Dequeue();
                if (call.State != CallState.Queued || call.Deadline <= now) continue;
                // The fields of an attempt follow the encoded request. Of two values of a scalar field, a parser keeps the last.
                (_suffix.Tag, _suffix.TimeoutMs) = (call.Tag, (uint)Clock.ComputeBackoff(AttemptTimeout, call.Deadline - now, call.TimeoutCount + 1) + 1);
                int start = _batch.WriteKey(call.IsDeferred ? DeferredRequestsKey : RequestsKey).BeginLength();
                _batch.WriteEncoded(call.EncodedRequest);
                _suffix.WriteFields(_batch);
                _batch.EndLength(start);
                (call.State, call.Connection) = (CallState.Sent, connection);
                call.AttemptCount++;
            }
            return _batch.TakeBytes();
        }
    }
}
