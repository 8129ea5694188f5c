using System;
using System.Collections.Generic;
using System.Linq;

namespace Meridian.Internal
{
    /// <summary>
    /// Sends calls until they have results. Only the event loop uses it, so it has no lock.
    /// A call has no timer of its own. One timer, which runs only while calls are pending, drives retries, deadlines and failover.
    /// </summary>
    internal sealed class Engine : IHomeLinkListener
    {
        // Spaces the scans for expired calls, so that a backlog cannot make them expensive.
        private const double ScanDelayPerCall = 0.01;
        // Groups retries that are due at about the same time into one batch.
        private const double MinMaintenanceDelay = 4;
        // The calls of a former connection wait at most this many failover timeouts.
        private const int FormerConnectionFactor = 20;
        // The size of a request, or of the received part of a frame, from which it counts as a large transfer.
        private const int MinLargeTransferBytes = 64 << 10;

        private readonly ClientOptions _options;
        private readonly Mailbox _mailbox;
        private readonly CallTable _table = new();
        private readonly RetryScheduler _retries;
        private readonly EventLoop.Timer _timer;
        // The connections that a move has replaced, and that still owe responses, with the times at which they expire.
        private readonly Dictionary<Connection, double> _formerConnections = new();
        // When _timer was due, and when to look for calls that are past their deadline.
        private double _maintenanceTime, _expiryScanTime = Clock.Never;
        // What the home link has received of its present frame.
        private int _partialFrameBytes;
        // The one large request for which a change of node waits.
        private (Call? Call, int AttemptCount) _upload;
        // Carries the renewals while a large transfer occupies the home link.
        private Connection? _renewalLink;
        private ConnectionException? _dialError;
        // The code 102 with which a node has ended a stream since the last new home link. It replaces the error of a round of dials: after
        // a rotation of the authority no node passes verification, so none refuses the token again.
        private ConnectionException? _refusal;

        public Engine(EventLoop loop, Credentials credentials, ClientOptions options, Mailbox mailbox)
        {
            (_options, _mailbox, _retries, _timer) = (options, mailbox, new RetryScheduler(_table, options), new EventLoop.Timer(loop, RunMaintenance));
            Home = new HomeLink(new DialSettings(loop, credentials, options), new AddressBook(credentials, options), this);
        }

        public List<SessionKeeper> Sessions { get; } = new();

        private HomeLink Home { get; }

        private double FailoverTimeout => _options.FailoverTimeout.TotalMilliseconds;

        /// <summary>Takes calls, and sends them as one batch.</summary>
        public void SendCalls(List<Call> calls)
        {
            if (calls.Count == 0) return;
            if (_renewalLink != null && calls.Exists(call => call.IsRenewal))
            {
                // A large request may have ended without a response, and a client with one address has no use for that link after the transfer.
                PromoteRenewalLink();
                if (_renewalLink != null && !HasLargeTransfer()) DropConnection(_renewalLink);
            }
            double now = Clock.Now;
            if (_table.Calls.Count == 0)
            {
                Home.Detector.EndIdleInterval(now);
                ArmTimer(now, Home.Detector.PingTime);
                _expiryScanTime = Clock.Never;
            }
            foreach (Call call in calls)
            {
                _table.AddCall(call);
                _expiryScanTime = Math.Min(_expiryScanTime, call.Deadline);
                if (call.Session?.IsRenewalRefused == true) CompleteCall(call, Codes.MakeFailure(V1.Code.Unauthenticated, SessionKeeper.RenewalRefusedMessage));
            }
            ArmTimer(now, Math.Min(now + Home.Detector.PingDelay, _expiryScanTime));
            SendBatch(now);
        }

        /// <summary>Sends a call of the SDK's own.</summary>
        public Call SendCall(V1.Request request, Action<Result> ioHandler)
        {
            var call = new Call(request, _options) { IoHandler = ioHandler };
            SendCalls(new List<Call> { call });
            return call;
        }

        /// <summary>Forgets a call of the SDK's own, if it is pending.</summary>
        public void CancelCall(Call? call)
        {
            if (call != null) RemoveCall(call);
        }

        /// <summary>Ends the selected calls with a response that the SDK makes itself.</summary>
        public void FailCalls(V1.Code code, string message, Func<Call, bool> isSelected)
        {
            foreach (Call call in _table.ListCalls().Where(isSelected)) CompleteCall(call, Codes.MakeFailure(code, message));
        }

        public void Close(List<Call> unsent)
        {
            Home.Close();
            _renewalLink?.Dispose();
            foreach (Connection former in _formerConnections.Keys) former.Dispose();
            foreach (SessionKeeper session in Sessions.ToList()) session.HandleClientClose();
            unsent.ForEach(_table.AddCall);
            FailCalls(V1.Code.Unavailable, Mailbox.ClosedMessage, _ => true);
        }

        /// <summary>Follows a failed renewal. It moves the client to another node, or during a large transfer only the renewals.</summary>
        public void TryNextNode(double minAge) => Home.TryNextNode(minAge, HasLargeTransfer(), _renewalLink);

        /// <summary>Follows a successful renewal after failed ones.</summary>
        public void CancelNodeChange() => Home.CancelProbe();

        public bool TakeRenewalLink(Connection dialed)
        {
            if (!HasLargeTransfer()) return false;
            if (_renewalLink == null) _upload = default;
            SelectUpload();
            _renewalLink?.Dispose();
            (_renewalLink, dialed.Listener) = (dialed, this);
            foreach (Call call in _table.Calls.Where(call => call.IsRenewal && call.State == CallState.Sent)) _table.QueueCall(call);
            SendBatch(Clock.Now);
            return true;
        }

        public void HandleWritable(Connection source) => SendBatch(Clock.Now);

        public void HandlePartialFrame(Connection source, int receivedBytes)
        {
            if (_formerConnections.ContainsKey(source))
            {
                // It lasts while it makes progress.
                _formerConnections[source] = Clock.Now + FormerConnectionFactor * FailoverTimeout;
                source.ExpectFrame(FailoverTimeout);
            }
            if (source != Home.Connection) return;
            _partialFrameBytes = receivedBytes;
            Home.Detector.RecordLiveness(Clock.Now);
            Home.CancelNeedlessDial();
        }

        public void HandleFrame(Connection source, V1.ResponseBatch? batch)
        {
            double now = Clock.Now;
            source.IsStopping |= batch?.IsStopping == true;
            if (source == Home.Connection) HandleHomeFields(batch, now);
            foreach (V1.Response response in batch?.Responses ?? Enumerable.Empty<V1.Response>())
            {
                if (response.Tag == 0)
                {
                    if (response.Error?.Code == V1.Code.Unauthenticated) _refusal = new ConnectionException(response.Error.Message, true);
                    DropConnection(source);
                    return;
                }
                if (response.Tag != DialSettings.AdviceTag)
                {
                    MatchResponse(source, response, now);
                }
                else if (response.NodeAdvice != null)
                {
                    source.Advice = response.NodeAdvice;
                    if (source == Home.Connection) Home.PlanMove();
                }
            }
            Home.CancelNeedlessDial();
            CloseFormerConnections(now);
            if (source == Home.Connection) PromoteRenewalLink();
        }

        public void HandleError(Connection source, ConnectionException error) => DropConnection(source);

        public void HandleLinkChange(Connection? former)
        {
            double now = Clock.Now;
            _partialFrameBytes = 0;
            if (_renewalLink != null) DropConnection(_renewalLink);
            _mailbox.SetConnectionStatus(Home.Connection?.Address, _dialError = null);
            if (former != null) _formerConnections.Add(former, now + FormerConnectionFactor * FailoverTimeout);
            if (Home.Connection == null) return;
            _refusal = null;
            // The old subscriptions go first, or the first batch would repeat them with older timestamps.
            foreach (SessionKeeper session in Sessions) session.CancelSubscribe();
            foreach (Call call in _table.ListCalls())
            {
                bool isOwed = call.Kind != CallKind.Session && call.Connection != null && _formerConnections.ContainsKey(call.Connection);
                bool isWaiting = call.State == CallState.AwaitingRetry && (call.LastCode == V1.Code.Overloaded || now < call.BacklogEndTime);
                if (!isOwed && !isWaiting) ResendCall(call, now);
            }
            foreach (SessionKeeper session in Sessions) session.SendSubscribe();
            CloseFormerConnections(now);
            ArmTimer(now, now); // For the calls that have joined the backlog.
            SendBatch(now);
        }

        public void HandleDialError(ConnectionException error)
        {
            _mailbox.SetConnectionStatus(null, _dialError = error = _refusal ?? error);
            if (error.IsCredentialError) FailCalls(V1.Code.Unauthenticated, error.Message, _ => true);
        }

        private void HandleHomeFields(V1.ResponseBatch? batch, double now)
        {
            _partialFrameBytes = 0;
            if (batch == null)
            {
                Home.Detector.RecordLiveness(now);
                return;
            }
            if (batch.MinFailoverTimeoutMs != 0) Home.Detector.SetMinTimeout(batch.MinFailoverTimeoutMs);
            if (batch.IsStopping) Home.PlanMove();
            foreach (V1.NotificationBatch notifications in batch.Notifications) Sessions.Find(session => session.IsRecipient(notifications))?.HandleNotifications(notifications);
        }

        private void MatchResponse(Connection source, V1.Response response, double now)
        {
            V1.Code code = response.Error?.Code ?? V1.Code.Ok;
            if (source == Home.Connection) Home.Detector.RecordCode(now, code);
            // The failure of an attempt that was abandoned says nothing of the present one.
            if (_table.FindCall(response.Tag) is not { } call || code != V1.Code.Ok && call.Connection != source) return;
            bool hasResult = code.GetClass() != CodeClass.NoResult;
            if (hasResult) _retries.AddAnswer(call, code);
            if (hasResult || call.Kind != CallKind.Session && _options.MaxAttemptCount != 0 && call.AttemptCount >= _options.MaxAttemptCount)
            {
                CompleteCall(call, response);
                return;
            }
            call.LastRefusal = response;
            if (call.Kind == CallKind.Read && code == V1.Code.DeadlineExceeded) call.TimeoutCount++;
            ArmTimer(now, _retries.ScheduleRetry(call, now));
        }

        private void CompleteCall(Call call, V1.Response response)
        {
            if (call.State == CallState.Ended) return; // The handler of another call has ended it.
            RemoveCall(call);
            Result result = call.MakeResult(response);
            if (result.Code.GetClass() == CodeClass.Fenced) call.Session?.ReportFence(result);
            _mailbox.DeliverResult(call, result);
        }

        private void RemoveCall(Call call)
        {
            if (call.State == CallState.Ended) return;
            _table.RemoveCall(call);
            if (_table.Calls.Count == 0) Home.Detector.BeginIdleInterval(Clock.Now);
        }

        // If the transfer stalls, the failure detector replaces the link.
        public bool HasLargeTransfer() => _partialFrameBytes >= MinLargeTransferBytes || _table.Calls.Any(IsUploading);

        // Returns whether the home link owes the answer to a large request.
        private bool IsUploading(Call call) => call.State == CallState.Sent && call.Connection == Home.Connection && call.EncodedRequest.Length >= MinLargeTransferBytes;

        private void SelectUpload()
        {
            if (_upload.Call == null && _table.Calls.Where(IsUploading).OrderBy(call => call.Tag).FirstOrDefault() is { } oldest) _upload = (oldest, oldest.AttemptCount);
        }

        // The renewal link becomes the home link when the transfer ends, before the next has made progress. The client thus leaves a
        // saturated link after one transfer, and loses no time if the next link is no faster.
        private void PromoteRenewalLink()
        {
            if (_renewalLink is not { } next || !Home.HasOtherNodes || _partialFrameBytes >= MinLargeTransferBytes) return;
            SelectUpload();
            if (_upload.Call is { } upload && IsUploading(upload) && upload.AttemptCount == _upload.AttemptCount) return;
            (_renewalLink, _upload) = (null, default);
            Home.ReplaceConnection(next);
        }

        private void SendBatch(double now)
        {
            if (_renewalLink != null && _table.TakeBatch(_renewalLink, now, hasOnlyRenewals: true) is { Length: > 0 } renewals) _renewalLink.SendFrame(renewals);
            while (_table.HasQueuedCalls && Home.Connection is { } home && home.PollWritable())
            {
                _retries.QueueRetriesForBatch(now);
                if (_table.TakeBatch(home, now) is { Length: > 0 } batch) home.SendFrame(batch);
            }
        }

        // Queues the call for the home link, or moves it to the backlog if it has waited for long.
        private void ResendCall(Call call, double now)
        {
            if (!_retries.AddToBacklog(call, now, now) && call.State != CallState.Queued) _table.QueueCall(call);
        }

        private void DropConnection(Connection failed)
        {
            if (failed == Home.Connection)
            {
                Home.Reconnect();
                return;
            }
            double now = Clock.Now;
            failed.Dispose();
            _formerConnections.Remove(failed);
            if (failed == _renewalLink) _renewalLink = null;
            foreach (Call call in _table.ListCalls().Where(call => call.Connection == failed)) ResendCall(call, now);
            ArmTimer(now, now);
        }

        private void CloseFormerConnections(double now)
        {
            if (_formerConnections.Count == 0) return;
            foreach (Connection former in _formerConnections.Keys.ToList())
            {
                if (now >= _formerConnections[former] || !_table.Calls.Any(call => call.Connection == former)) DropConnection(former);
            }
        }

        // Makes RunMaintenance run no later than about deadline.
        private void ArmTimer(double now, double deadline)
        {
            deadline = Math.Max(deadline, now + MinMaintenanceDelay);
            if (deadline < _timer.Deadline) _timer.SetDeadline(_maintenanceTime = deadline);
        }

        private void RunMaintenance()
        {
            double now = Clock.Now, timerDelay = now - _maintenanceTime;
            if (now >= _expiryScanTime) ExpireCalls(now);
            CloseFormerConnections(now);
            foreach (Connection former in _formerConnections.Keys) former.ExpectPingAnswer(FailoverTimeout);
            double nextTime = Math.Min(_expiryScanTime, _retries.QueueDueRetries(now));
            SendBatch(now);
            if (_table.Calls.Count > 0) ArmTimer(now, Math.Min(nextTime, Home.CheckNode(now, timerDelay)));
        }

        private void ExpireCalls(double now)
        {
            foreach (Call call in _table.Calls.Where(call => now >= call.Deadline).ToList())
            {
                string cause = _dialError == null ? "" : ": " + _dialError.Message;
                CompleteCall(call, call.LastRefusal ?? Codes.MakeFailure(V1.Code.DeadlineExceeded, $"no response before the timeout, after {call.AttemptCount} attempts{cause}"));
            }
            double earliestDeadline = _table.Calls.Select(call => call.Deadline).DefaultIfEmpty(Clock.Never).Min();
            _expiryScanTime = Math.Max(earliestDeadline, now + _table.Calls.Count * ScanDelayPerCall);
            _table.PruneQueues();
        }
    }
}
