using System;
using System.Collections.Generic;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Threading;

namespace Meridian.Internal
{
    /// <summary>
    /// Connects to the first IP address of a host that accepts, and owns that socket. Each attempt has a thread, and starts after a
    /// delay or as soon as another fails. Any thread may dispose it.
    /// </summary>
    internal sealed class TcpDial : IDisposable
    {
        // Timeout allows one retransmission, and keeps a machine without power from prolonging a round of dials.
        private const double Timeout = 1500, MaxAttemptDelay = 250;

        private readonly EventLoop _loop;
        // Has the sockets other than _connected, until they are aborted. Its lock guards all fields.
        private readonly List<Socket> _sockets = new();
        private readonly List<Exception> _errors = new();
        private Socket? _connected;
        private IPAddress? _connectedAddress;
        private bool _isDisposed;

        public TcpDial(EventLoop loop) => _loop = loop;

        /// <summary>Blocks. It tries <paramref name="failed"/> last.</summary>
        public (Socket Socket, IPAddress Address) Connect(string host, ushort port, IPAddress? failed)
        {
            List<IPAddress> targets = OrderAddresses(Dns.GetHostAddresses(host), failed);
            // The last attempt has at least half of the timeout.
            double delay = Math.Min(MaxAttemptDelay, Timeout / 2 / targets.Count), deadline = Clock.Now + Timeout, attemptTime = Clock.LongAgo;
            lock (_sockets)
            {
                for (int startedCount = 0, errorCount = 0; _connected == null;)
                {
                    double now = Clock.Now;
                    if (_errors.Count == targets.Count) throw _errors.LastOrDefault() ?? new ConnectionException("the host has no IP address");
                    if (_isDisposed || now >= deadline) throw new ConnectionException("timeout");
                    if (startedCount < targets.Count && (now >= attemptTime || _errors.Count > errorCount))
                    {
                        IPAddress target = targets[startedCount++];
                        (attemptTime, errorCount) = (startedCount < targets.Count ? now + delay : Clock.Never, Math.Min(errorCount + 1, _errors.Count));
                        _loop.StartWorker("meridian-dial", () => RunAttempt(target, port));
                    }
                    else
                    {
                        Monitor.Wait(_sockets, (int)Math.Ceiling(Math.Min(attemptTime, deadline) - now));
                    }
                }
                AbortAttempts();
                return (_connected, _connectedAddress!);
            }
        }

        public void Dispose()
        {
            lock (_sockets)
            {
                _isDisposed = true;
                AbortAttempts();
                Monitor.Pulse(_sockets);
            }
            _connected?.Dispose();
        }

        // The order is that of the resolver, but alternates between IPv6 and IPv4, so that an unreachable family delays the other by one attempt.
        private static List<IPAddress> OrderAddresses(IPAddress[] addresses, IPAddress? failed)
        {
            List<IPAddress> ordered = addresses.GroupBy(address => address.AddressFamily).SelectMany(family => family.Select((address, index) => (address, index)))
                .OrderBy(entry => entry.index).Select(entry => entry.address).ToList();
            int firstIndex = ordered.FindIndex(address => address.Equals(failed)) + 1;
            return ordered.Skip(firstIndex).Concat(ordered.Take(firstIndex)).ToList();
        }

        // Closing a socket ends the call in which its thread is blocked. On Mono that takes a second, so each gets a thread.
        private void AbortAttempts()
        {
            foreach (Socket socket in _sockets) _loop.StartWorker("meridian-dial", socket.Dispose);
            _sockets.Clear();
        }

        private void RunAttempt(IPAddress target, ushort port)
        {
            Socket? socket = null;
            Exception? failure = null;
            try
            {
                lock (_sockets)
                {
                    if (_isDisposed || _connected != null) return;
                    _sockets.Add(socket = new Socket(target.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true });
                }
                socket.Connect(target, port);
            }
            catch (Exception error) // Runtimes differ in what a closed socket throws.
            {
                failure = error;
            }
            lock (_sockets)
            {
                if (failure != null) _errors.Add(failure);
                else if (_connected == null && _sockets.Remove(socket!)) (_connected, _connectedAddress) = (socket, target);
                Monitor.Pulse(_sockets);
            }
        }
    }
}
