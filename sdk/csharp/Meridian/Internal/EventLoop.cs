using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Threading;

namespace Meridian.Internal
{
    /// <summary>Every time and duration in this namespace is a double of milliseconds.</summary>
    internal static class Clock
    {
        public const double Never = double.PositiveInfinity, LongAgo = double.NegativeInfinity;

        [ThreadStatic]
        private static Random? _random;

        public static double Now => Stopwatch.GetTimestamp() * (1000.0 / Stopwatch.Frequency);

        // Mono's default seed is the time, which clients that start together would share.
        private static Random Random => _random ??= new Random(Guid.NewGuid().GetHashCode());

        public static double DrawDuration(double limit) => Random.NextDouble() * limit;

        /// <summary>Returns a random duration from <paramref name="delay"/> to 1.5 times that.</summary>
        public static double AddJitter(double delay) => delay + DrawDuration(delay / 2);

        public static double ComputeBackoff(double minBackoff, double maxBackoff, int attemptCount) =>
            Math.Min(maxBackoff, minBackoff * Math.Pow(2, Math.Max(0, attemptCount - 1)));

        public static IEnumerable<T> Shuffle<T>(IEnumerable<T> elements) => elements.OrderBy(_ => Random.Next());
    }

    /// <summary>Runs the logic of one client on one thread, which never waits for a socket.</summary>
    internal sealed class EventLoop
    {
        // Nothing interrupts the resolution of a host name, so Stop waits only this long for a worker.
        private const int WorkerExitTimeout = 5000;

        private readonly object _mutex = new();
        private readonly List<Thread> _workers = new();
        private readonly HashSet<Timer> _runningTimers = new();
        private readonly Thread _thread;
        private List<Action> _posted = new(), _taken = new();
        private bool _isStopped;

        public EventLoop() => _thread = new Thread(RunCallbacks) { IsBackground = true, Name = "meridian-loop" };

        public void Start() => _thread.Start();

        /// <summary>Any thread may call it. After <see cref="Stop"/>, it returns false and does nothing.</summary>
        public bool Post(Action callback)
        {
            lock (_mutex)
            {
                if (_isStopped) return false;
                _posted.Add(callback);
                Monitor.Pulse(_mutex);
                return true;
            }
        }

        /// <summary>Starts a thread that may block. Any thread may call it.</summary>
        public void StartWorker(string name, ThreadStart body)
        {
            var worker = new Thread(body) { IsBackground = true, Name = name };
            lock (_workers)
            {
                _workers.RemoveAll(started => !started.IsAlive);
                _workers.Add(worker);
                worker.Start();
            }
        }

        /// <summary>
        /// Waits for the posted callbacks, for <paramref name="lastCallback"/>, which must end the workers, and for those.
        /// Mono can hang or abort if the process exits while a thread is in a TLS handshake.
        /// </summary>
        public void Stop(Action lastCallback)
        {
            lock (_mutex)
            {
                Post(lastCallback);
                _isStopped = true;
            }
            _thread.Join();
            Thread? running;
            do
            {
                lock (_workers) running = _workers.Find(worker => worker.IsAlive);
            } while (running?.Join(WorkerExitTimeout) == true);
        }

        private void RunCallbacks()
        {
            while (true)
            {
                Timer? next = null;
                foreach (Timer timer in _runningTimers)
                {
                    if (next == null || timer.Deadline < next.Deadline) next = timer;
                }
                double delay = (next?.Deadline ?? Clock.Never) - Clock.Now;
                if (delay <= 0) next!.Fire();
                bool isLast;
                lock (_mutex)
                {
                    if (_posted.Count == 0 && delay > 0) Monitor.Wait(_mutex, (int)Math.Min(int.MaxValue - 1, Math.Ceiling(delay)));
                    (_posted, _taken, isLast) = (_taken, _posted, _isStopped);
                }
                foreach (Action callback in _taken) callback();
                _taken.Clear();
                if (isLast) return;
            }
        }

        /// <summary>Only the loop's thread may use a timer.</summary>
        public sealed class Timer
        {
            private readonly EventLoop _loop;
            private readonly Action _callback;

            public Timer(EventLoop loop, Action callback) => (_loop, _callback) = (loop, callback);

            /// <summary>Is <see cref="Clock.Never"/> if the timer is stopped or has fired.</summary>
            public double Deadline { get; private set; } = Clock.Never;

            public void SetDeadline(double deadline)
            {
                Deadline = deadline;
                _ = deadline < Clock.Never ? _loop._runningTimers.Add(this) : _loop._runningTimers.Remove(this);
            }

            public void Stop() => SetDeadline(Clock.Never);

            internal void Fire()
            {
                Stop();
                _callback();
            }
        }
    }
}
