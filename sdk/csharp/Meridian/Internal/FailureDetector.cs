using System;

namespace Meridian.Internal
{
    /// <summary>
    /// Decides when the node of the home link is at fault. Slow or overloaded shards are never evidence: every client would then
    /// reconnect and resend at once, which turns a brief stall into a lasting overload.
    /// </summary>
    internal sealed class FailureDetector
    {
        // A node may report only unreachable shards for UnreachableFactor timeouts. The timeouts double with each recent suspicion.
        private const int UnreachableFactor = 6, MaxSuspicionCount = 5, OutageSuspicionCount = 4;
        // They are reset after StableFactor times their present length, plus SuspicionResetDelay.
        private const double StableFactor = 3, SuspicionResetDelay = 5000;

        private readonly double _silenceTimeout;
        private double _minTimeout;
        // When the node last answered, last became suspect, and was last silent for _silenceTimeout.
        private double _livenessTime, _suspicionTime = Clock.LongAgo, _slowTime = Clock.LongAgo;
        // When the node first reported an unreachable shard after the last progress.
        private double _unreachableTime = Clock.Never;
        private double _idleTime = Clock.Now;
        private bool _hasPinged, _isSilent, _isPartitioned;
        private int _recentSuspicionCount;

        public FailureDetector(double failoverTimeout) => _silenceTimeout = AddTimeoutJitter(failoverTimeout);

        public enum Decision { Wait, Ping, FailOver }

        public bool IsSuspecting => _isSilent || _isPartitioned;

        public bool IsSilent => _isSilent;

        public bool HasRepeatedSuspicions => _recentSuspicionCount > 1;

        /// <summary>The silence after which to ping.</summary>
        public double PingDelay => Timeout / 3;

        public double PingTime => _livenessTime + PingDelay;

        private double Timeout => Math.Max(_silenceTimeout * (1 << _recentSuspicionCount), _minTimeout);

        /// <summary>Takes ResponseBatch.MinFailoverTimeoutMs.</summary>
        public void SetMinTimeout(double timeout) => _minTimeout = AddTimeoutJitter(timeout);

        /// <summary>Takes the code of a response. A node can produce 1xx and 2xx codes without any shard.</summary>
        public void RecordCode(double now, V1.Code code)
        {
            if (code.GetClass() is not (CodeClass.Refused or CodeClass.NoResult)) RecordProgress(now);
            else if (code is V1.Code.Unavailable or V1.Code.NoQuorum) _unreachableTime = Math.Min(_unreachableTime, now);
        }

        /// <summary>Notes that a shard answered, or that the connection is new.</summary>
        public void RecordProgress(double now)
        {
            (_unreachableTime, _isPartitioned) = (Clock.Never, false);
            RecordLiveness(now);
        }

        /// <summary>Notes the answer to a ping, or the progress of a large transfer.</summary>
        public void RecordLiveness(double now)
        {
            (_livenessTime, _hasPinged, _isSilent) = (now, false, false);
            ResetTimeoutsIfStable(now);
        }

        /// <summary>Notes that the last pending call has ended.</summary>
        public void BeginIdleInterval(double now) => _idleTime = now;

        /// <summary>Keeps the time without a pending call from counting as silence. The silence before it still counts, because the last call may have ended by its own timeout.</summary>
        public void EndIdleInterval(double now)
        {
            double idleDuration = now - _idleTime;
            _livenessTime = Math.Min(now, _livenessTime + idleDuration);
            if (_unreachableTime < Clock.Never) _unreachableTime = Math.Min(now, _unreachableTime + idleDuration);
            ResetTimeoutsIfStable(now);
        }

        /// <summary>Notes that no node accepted a connection. All of them will be slow when they return.</summary>
        public void RecordOutage(double now) => (_suspicionTime, _recentSuspicionCount) = (now, OutageSuspicionCount);

        /// <summary><paramref name="timerDelay"/> is how late this check runs.</summary>
        public (Decision Decision, double NextTime) CheckNode(double now, double timerDelay, bool hasOtherNodes)
        {
            // This process was paused or starved, as by a garbage collection, so responses may be waiting unread.
            if (timerDelay > PingDelay / 2) _livenessTime += timerDelay;
            double silence = now - _livenessTime;
            if (silence >= _silenceTimeout) _slowTime = now;
            if (hasOtherNodes && Math.Max(_unreachableTime, _suspicionTime) <= now - UnreachableFactor * Timeout) return StartSuspicion(now, isSilent: false);
            if (silence < PingDelay) return (Decision.Wait, _livenessTime + PingDelay);
            if (!_hasPinged) (_livenessTime, _hasPinged) = (now - PingDelay, true);
            double failoverTime = Math.Max(_livenessTime, _suspicionTime) + Timeout;
            // The ping is repeated, because a node that was cut off dropped the earlier one.
            return now >= failoverTime ? StartSuspicion(now, isSilent: true) : (Decision.Ping, Math.Min(now + PingDelay, failoverTime));
        }

        // Returns a random duration from timeout to 1.25 times timeout.
        private static double AddTimeoutJitter(double timeout) => timeout + Clock.DrawDuration(timeout / 4);

        private void ResetTimeoutsIfStable(double now)
        {
            if (now - Math.Max(_suspicionTime, _slowTime) > StableFactor * _silenceTimeout * (1 << _recentSuspicionCount) + SuspicionResetDelay) _recentSuspicionCount = 0;
        }

        private (Decision, double) StartSuspicion(double now, bool isSilent)
        {
            double nextTime = now + PingDelay;
            (_isSilent, _isPartitioned, _suspicionTime) = (isSilent, !isSilent, now);
            _recentSuspicionCount = Math.Min(_recentSuspicionCount + 1, MaxSuspicionCount);
            return (Decision.FailOver, nextTime);
        }
    }
}
