using System.Collections.Generic;
using System.Linq;

namespace Meridian.Internal
{
    internal interface IHomeLinkListener : IConnectionListener
    {
        /// <summary>The connection was replaced or lost. After a move, <paramref name="former"/> is the old one, which still owes responses.</summary>
        void HandleLinkChange(Connection? former);

        /// <summary>A connection that TryNextNode has dialed replaces the home link, unless this takes it.</summary>
        bool TakeRenewalLink(Connection dialed);

        /// <summary>Returns whether a large request or response is under way on the connection.</summary>
        bool HasLargeTransfer();

        /// <summary>A round of dials failed while there was no connection. Another follows.</summary>
        void HandleDialError(ConnectionException error);
    }

    /// <summary>
    /// The client's connection, and the choice of its node. When it suspects its node, it dials the others while it keeps the old
    /// connection, and abandons the dial if the suspicion ends first. Only a switch resends the pending calls.
    /// </summary>
    internal sealed class HomeLink
    {
        private const double MinReconnectDelay = 20, MaxReconnectDelay = 1000;

        private readonly IHomeLinkListener _listener;
        private readonly DialSettings _settings;
        private readonly AddressBook _book;
        // _dialer replaces a connection that has failed or is suspect, and _prober one on which renewals fail.
        private readonly Dialer _dialer, _prober;
        private readonly Relocator _relocator;
        private double _connectionTime;
        private int _failedRoundCount;

        public HomeLink(DialSettings settings, AddressBook book, IHomeLinkListener listener)
        {
            (_settings, _book, _listener, Detector) = (settings, book, listener, new FailureDetector(settings.FailoverTimeout));
            _dialer = new Dialer(settings, FinishDialing);
            _prober = new Dialer(settings, (dialed, _) =>
            {
                if (dialed != null && !listener.TakeRenewalLink(dialed)) ReplaceConnection(dialed);
            });
            _relocator = new Relocator(settings, book, dialed =>
            {
                // A large transfer could outlast the former connection, and would then start again.
                if (!Connection!.IsStopping && listener.HasLargeTransfer()) return false;
                SetConnection(dialed, Connection);
                return true;
            });
            StartDialing(book.ListAll());
        }

        /// <summary>Is null while no node is connected.</summary>
        public Connection? Connection { get; private set; }

        public FailureDetector Detector { get; }

        public bool HasOtherNodes => _book.HasSeveral;

        /// <summary>Call it after the detector has got a sign of life.</summary>
        public void CancelNeedlessDial()
        {
            if (Connection != null && !Detector.IsSuspecting && _dialer.IsRunning) _dialer.Cancel();
        }

        /// <summary>Call it after the node has sent advice or IsStopping.</summary>
        public void PlanMove() => _relocator.PlanMove(Connection);

        /// <summary>Pings a quiet node and starts a failover from a suspect one. Returns when to run it again.</summary>
        public double CheckNode(double now, double timerDelay)
        {
            if (Connection == null || _dialer.IsRunning) return now + Detector.PingDelay;
            (FailureDetector.Decision decision, double nextTime) = Detector.CheckNode(now, timerDelay, _book.HasSeveral);
            if (decision == FailureDetector.Decision.Ping) Connection.SendPing();
            if (decision == FailureDetector.Decision.FailOver)
            {
                Connection.ReportFailure();
                List<string> addresses = _book.ListAfter(Connection.Address);
                if (Detector.IsSilent) addresses.Add(Connection.Address); // The fault may be in the TCP connection alone.
                StartDialing(addresses);
            }
            return nextTime;
        }

        /// <summary>
        /// Dials the next node that answers, unless the connection is younger than <paramref name="minAge"/>. During a large transfer,
        /// that is the node after that of <paramref name="renewalLink"/>, and at last that node itself.
        /// </summary>
        public void TryNextNode(double minAge, bool hasLargeTransfer, Connection? renewalLink)
        {
            if (Connection == null || _dialer.IsRunning || _prober.IsRunning || Clock.Now - _connectionTime < minAge) return;
            string failedAddress = (hasLargeTransfer ? renewalLink ?? Connection : Connection).Address;
            List<string> addresses = _book.ListAfter(failedAddress);
            if (hasLargeTransfer) addresses.Add(failedAddress);
            _prober.Start(addresses, Dialer.OutageStagger, isProbe: true);
        }

        /// <summary>Abandons the dial of <see cref="TryNextNode"/>.</summary>
        public void CancelProbe() => _prober.Cancel();

        /// <summary>Replaces a connection that has failed, preferring the other nodes.</summary>
        public void Reconnect()
        {
            if (!_dialer.IsRunning) StartDialing(_book.ListAfter(Connection!.Address).Append(Connection.Address));
            ReplaceConnection(null);
        }

        public void Close()
        {
            Connection?.Dispose();
            Connection = null;
            _dialer.Cancel();
            _prober.Cancel();
            PlanMove();
        }

        private void StartDialing(IEnumerable<string> addresses)
        {
            _failedRoundCount = 0;
            _dialer.Start(addresses, Detector.HasRepeatedSuspicions ? Dialer.OutageStagger : Dialer.MinStagger);
        }

        private void FinishDialing(Connection? dialed, ConnectionException? error)
        {
            if (dialed != null) ReplaceConnection(dialed);
            if (Connection != null) return;
            Detector.RecordOutage(Clock.Now);
            _dialer.Start(_book.ListAll(), Dialer.OutageStagger, Clock.AddJitter(Clock.ComputeBackoff(MinReconnectDelay, MaxReconnectDelay, ++_failedRoundCount)));
            _listener.HandleDialError(error!);
        }

        public void ReplaceConnection(Connection? next)
        {
            if (Connection != null) _relocator.RecordFailure(Connection);
            Connection?.Dispose();
            SetConnection(next, null);
        }

        private void SetConnection(Connection? next, Connection? former)
        {
            (Connection, _connectionTime) = (next, Clock.Now);
            if (next != null)
            {
                if (!next.IsFollowed) next.SendFrame(_settings.FollowFrame);
                (next.Listener, next.IsFollowed) = (_listener, true);
                _prober.Cancel();
            }
            PlanMove();
            Detector.RecordProgress(_connectionTime);
            CancelNeedlessDial();
            _listener.HandleLinkChange(former);
        }
    }
}
