using System;
using System.Collections.Generic;
using System.Linq;

namespace Meridian.Internal
{
    /// <summary>Finds a better node than that of a working home link: after IsStopping, on the cluster's advice, or to return after a failover.</summary>
    internal sealed class Relocator
    {
        private const double MaxDepartureDelay = 500;
        // The least time before the client returns to a node that failed, or tries again to reach its best node.
        private const double ReturnDelay = 10_000;
        // For an advised node, this many times MoveWithinMs replaces ReturnDelay if that is shorter.
        private const int ReturnWindowCount = 4;

        private readonly AddressBook _book;
        private readonly Dialer _dialer;
        private Connection? _home;
        private double _retryDelay, _failureTime;
        private int _attemptCount;
        private string? _failedAddress;

        /// <summary><paramref name="callback"/> gets the connection that should become the home link. It returns false to postpone the move.</summary>
        public Relocator(DialSettings settings, AddressBook book, Func<Connection, bool> callback)
        {
            _book = book;
            _dialer = new Dialer(settings, (dialed, _) =>
            {
                Connection home = _home!;
                if (dialed != null && IsBetter(dialed, home) && callback(dialed)) return;
                dialed?.Dispose();
                ScheduleMove(home, Clock.AddJitter(_retryDelay), home.IsStopping ? _retryDelay : Math.Min(2 * _retryDelay, ReturnDelay));
            });
        }

        /// <summary>Takes a home link that ends other than by a move. Its node is avoided for a while.</summary>
        public void RecordFailure(Connection home) =>
            (_failedAddress, _failureTime) = (home.Advice.OwnAddress.Length > 0 ? home.Advice.OwnAddress : home.Address, Clock.Now);

        /// <summary>Replaces any earlier plan. Call it whenever <paramref name="home"/> or what its node says has changed.</summary>
        public void PlanMove(Connection? home)
        {
            _dialer.Cancel();
            _home = home;
            if (home == null) return;
            _book.ApplyAdvice(home);
            (double window, string best) = (home.Advice.MoveWithinMs, _book.Best);
            if (home.IsStopping) ScheduleMove(home, Clock.DrawDuration(MaxDepartureDelay), Dialer.MinStagger);
            else if (home.MustBeLeft) ScheduleMove(home, Clock.DrawDuration(window), 2 * Dialer.MinStagger);
            else if (best == home.Address || best == home.Advice.OwnAddress) return;
            else if (window == 0 || _book.IsPreferred(best)) ScheduleMove(home, Clock.AddJitter(ReturnDelay), ReturnDelay);
            else
            {
                // The node may have a fault that only this client sees. The more the move gains, the shorter is the window, and so the wait.
                double remaining = best == _failedAddress ? _failureTime + Math.Min(ReturnWindowCount * window, ReturnDelay) - Clock.Now : 0;
                ScheduleMove(home, Math.Max(0, remaining) + Clock.DrawDuration(window), Math.Min(window, ReturnDelay));
            }
        }

        // Any node is better than one that stops, so that needs no probe.
        private void ScheduleMove(Connection home, double delay, double retryDelay)
        {
            _retryDelay = retryDelay;
            _dialer.Start(ListTargets(home), Dialer.MinStagger, delay, isProbe: !home.IsStopping);
        }

        private IEnumerable<string> ListTargets(Connection home)
        {
            if (!home.MustBeLeft) return new[] { _book.Best };
            // The dialed address is the last, for a load balancer.
            List<string> targets = _book.ListAll().Where(address => address != home.Address).Append(home.Address).ToList();
            if (home.IsStopping) return targets;
            // Only the new node's advice shows whether it is any better, so each attempt starts at another address.
            targets.Remove(home.Advice.OwnAddress);
            return targets.Skip(_attemptCount++ % Math.Max(1, targets.Count));
        }

        // It requires the consent of the next node, so two nodes that disagree do not pass a client back and forth.
        private bool IsBetter(Connection next, Connection home) => home.IsStopping || !next.MustBeLeft &&
            (home.MustBeLeft || !_book.FollowsAdvice || next.Advice.Addresses.Count == 0 || next.Advice.Addresses[0] == next.Advice.OwnAddress);
    }
}
