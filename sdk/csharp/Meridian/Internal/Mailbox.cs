using System;
using System.Collections.Generic;
using System.IO;
using System.Threading.Tasks;

namespace Meridian.Internal
{
    /// <summary>All that the event loop shares with the game's threads. Its lock is held only briefly, so a tick never waits for work of the loop.</summary>
    internal sealed class Mailbox
    {
        public const string ClosedMessage = "the client is closed";
        private const int MaxRequestBytes = 2 << 20;

        private readonly object _mutex = new();
        private readonly ClientOptions _options;
        // An element has an ended call with its result, or a callback.
        private readonly Queue<(Call? Call, Result? Result, Action? Callback)> _completed = new();
        private List<Call> _submitted = new();
        private long _pendingBytes;
        private bool _isFlushPosted, _isClosed;
        private ConnectionException? _dialError;
        // Is completed and replaced at each change of Address, _dialError or _isClosed.
        private TaskCompletionSource<bool> _statusChange = new(TaskCreationOptions.RunContinuationsAsynchronously);

        public Mailbox(ClientOptions options) => _options = options;

        public int PendingCount { get; private set; }

        public string? Address { get; private set; }

        public void AddCall(Call call)
        {
            if (call.EncodedRequest.Length > MaxRequestBytes) throw new ArgumentException($"the request has {call.EncodedRequest.Length} bytes, limit {MaxRequestBytes}");
            if (call.Session?.IsRenewalRefused == true) throw new SubmitException(V1.Code.Unauthenticated, SessionKeeper.RenewalRefusedMessage);
            lock (_mutex)
            {
                if (_isClosed) throw new SubmitException(V1.Code.Unavailable, ClosedMessage);
                if (call.Kind != CallKind.Session && !call.IsExempt && (PendingCount >= _options.MaxPendingCount || _pendingBytes >= _options.MaxPendingBytes))
                    throw new SubmitException(V1.Code.Overloaded, $"{PendingCount} calls of {_pendingBytes} bytes are pending, which reaches MaxPendingCount or MaxPendingBytes");
                (call.IsCounted, PendingCount, _pendingBytes) = (true, PendingCount + 1, _pendingBytes + call.EncodedRequest.Length);
                _submitted.Add(call);
            }
        }

        /// <summary>Returns whether the caller must have the loop call <see cref="TakeSubmittedCalls"/>.</summary>
        public bool BeginFlush()
        {
            lock (_mutex) return _submitted.Count > 0 && !_isFlushPosted && (_isFlushPosted = true);
        }

        public List<Call> TakeSubmittedCalls()
        {
            lock (_mutex)
            {
                List<Call> taken = _submitted;
                (_submitted, _isFlushPosted) = (new List<Call>(taken.Count), false);
                return taken;
            }
        }

        public void DeliverResult(Call call, Result result)
        {
            lock (_mutex)
            {
                if (call.Handler == null) ReleaseCall(call);
                else _completed.Enqueue((call, result, null));
            }
            call.IoHandler?.Invoke(result);
        }

        public void PostCallback(Action callback)
        {
            lock (_mutex) _completed.Enqueue((null, null, callback));
        }

        public int RunHandlers(double deadline)
        {
            // Calls that end meanwhile wait for the next run, so that this one ends.
            int runCount = 0, maxCount;
            lock (_mutex) maxCount = _completed.Count;
            for (; runCount < maxCount && (runCount == 0 || Clock.Now < deadline); runCount++)
            {
                (Call? Call, Result? Result, Action? Callback) next;
                lock (_mutex)
                {
                    if (_completed.Count == 0) break; // A handler has run the others.
                    next = _completed.Dequeue();
                    if (next.Call != null) ReleaseCall(next.Call);
                }
                next.Call?.Handler!(next.Result!);
                next.Callback?.Invoke();
            }
            return runCount;
        }

        /// <summary>Returns whether the client was open.</summary>
        public bool Close()
        {
            lock (_mutex)
            {
                if (_isClosed) return false;
                _isClosed = true;
                SetConnectionStatus(null, null);
                return true;
            }
        }

        public void SetConnectionStatus(string? address, ConnectionException? dialError)
        {
            lock (_mutex)
            {
                (Address, _dialError) = (_isClosed ? null : address, dialError);
                _statusChange.SetResult(true);
                _statusChange = new(TaskCreationOptions.RunContinuationsAsynchronously);
            }
        }

        public async Task<string> WaitUntilConnectedAsync()
        {
            for (Task timeout = Task.Delay(_options.RequestTimeout); ;)
            {
                Task change;
                lock (_mutex)
                {
                    if (Address != null) return Address;
                    if (_isClosed) throw new IOException(ClosedMessage);
                    if (timeout.IsCompleted || _dialError?.IsCredentialError == true) throw new IOException($"no connection: {_dialError?.Message ?? "timeout"}");
                    change = _statusChange.Task;
                }
                await Task.WhenAny(change, timeout).ConfigureAwait(false);
            }
        }

        private void ReleaseCall(Call call)
        {
            if (call.IsCounted) (PendingCount, _pendingBytes) = (PendingCount - 1, _pendingBytes - call.EncodedRequest.Length);
        }
    }
}
