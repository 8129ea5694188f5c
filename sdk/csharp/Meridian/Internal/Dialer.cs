using System;
using System.Collections.Generic;
using System.Net;

namespace Meridian.Internal
{
    /// <summary>What all dials of a client share.</summary>
    internal sealed class DialSettings
    {
        public const ulong AdviceTag = 1;

        public DialSettings(EventLoop loop, Credentials credentials, ClientOptions options)
        {
            (Loop, Verifier, Token, FailoverTimeout) = (loop, new NodeVerifier(credentials), credentials.Token, options.FailoverTimeout.TotalMilliseconds);
            var follow = new V1.FollowCluster { ClientKey = BitConverter.ToUInt64(Requests.MakeRequestId(), 8) };
            FollowFrame = new V1.RequestBatch { Requests = { new V1.Request { Tag = AdviceTag, FollowCluster = follow } } }.ToByteArray();
        }

        public EventLoop Loop { get; }

        public NodeVerifier Verifier { get; }

        public string Token { get; }

        public double FailoverTimeout { get; }

        /// <summary>The time in which a node must answer the first request of a probe.</summary>
        public double ProbeTimeout => 2 * FailoverTimeout;

        public byte[] FollowFrame { get; }

        /// <summary>Has the IP address of the latest connection, for each dialed address.</summary>
        public Dictionary<string, IPAddress> ConnectedIpAddresses { get; } = new();

        /// <summary>Has the IP address that failed last, for each dialed address.</summary>
        public Dictionary<string, IPAddress> FailedIpAddresses { get; } = new();
    }

    /// <summary>Tries addresses in order, overlapping slow dials, until a node has accepted the token.</summary>
    internal sealed class Dialer : IConnectionListener
    {
        // A paused node still accepts TCP connections, so only a timeout reveals it. A node is just as slow when thousands of clients
        // reconnect, and each further handshake then slows them all. So dials overlap later if another node has failed too.
        public const double MinStagger = 250, OutageStagger = 2000;

        private readonly DialSettings _settings;
        private readonly Action<Connection?, ConnectionException?> _callback;
        private readonly EventLoop.Timer _timer;
        // Each dial maps to whether its node has accepted the token.
        private readonly Dictionary<Connection, bool> _dials = new();
        private Queue<string> _addresses = new();
        private double _stagger;
        private bool _isProbe;
        private ConnectionException? _lastError;

        /// <summary><paramref name="callback"/> gets a connection, or else an error.</summary>
        public Dialer(DialSettings settings, Action<Connection?, ConnectionException?> callback)
        {
            (_settings, _callback) = (settings, callback);
            _timer = new EventLoop.Timer(settings.Loop, () =>
            {
                if (_dials.Count > 0) _stagger *= 2;
                DialNextAddress();
            });
        }

        public bool IsRunning => _addresses.Count + _dials.Count > 0;

        /// <summary>
        /// A dial runs for <paramref name="stagger"/>, which doubles each time, before the next starts beside it. A probe also requires an
        /// answer to a ping, which a node gives only once it has caught up, and then to a FollowCluster. Without an address, nothing happens.
        /// </summary>
        public void Start(IEnumerable<string> addresses, double stagger, double startDelay = 0, bool isProbe = false)
        {
            Cancel();
            (_addresses, _stagger, _isProbe) = (new Queue<string>(addresses), stagger, isProbe);
            if (IsRunning) _timer.SetDeadline(Clock.Now + startDelay);
        }

        public void Cancel()
        {
            _timer.Stop();
            _addresses.Clear();
            foreach (Connection dial in _dials.Keys) dial.Dispose();
            _dials.Clear();
            _lastError = null;
        }

        public void HandleFrame(Connection source, V1.ResponseBatch? batch)
        {
            V1.Response? response = batch?.Responses.Count > 0 ? batch.Responses[batch.Responses.Count - 1] : null;
            if (response?.Tag == 0 && response.Error?.Code.GetClass() == CodeClass.Refused)
            {
                source.ReportFailure();
                Finish(null, new ConnectionException($"connect to {source.Address}: {response.Error.Message}", true));
            }
            else if (response?.Tag == 0 || batch?.IsStopping == true)
            {
                HandleError(source, new ConnectionException(response?.Error?.Message ?? "the node is stopping"));
            }
            else if (!_isProbe || response != null)
            {
                source.Advice = response?.NodeAdvice ?? source.Advice;
                _dials.Remove(source);
                Finish(source, null);
            }
            else
            {
                if (!_dials[source]) source.SendPing();
                else if (!source.IsFollowed) source.SendFrame(_settings.FollowFrame);
                (source.IsFollowed, _dials[source]) = (_dials[source], true);
                source.ExpectFrame(_settings.ProbeTimeout);
            }
        }

        public void HandleError(Connection source, ConnectionException error)
        {
            if (_lastError == null || !error.IsCredentialError) _lastError = new ConnectionException($"connect to {source.Address}: {error.Message}", error.IsCredentialError);
            source.ReportFailure();
            source.Dispose();
            _dials.Remove(source);
            if (_addresses.Count > 0) DialNextAddress();
            else if (_dials.Count == 0) Finish(null, _lastError);
        }

        public void HandlePartialFrame(Connection source, int receivedBytes) { }

        public void HandleWritable(Connection source) { }

        private void DialNextAddress()
        {
            _dials.Add(new Connection(_settings, _addresses.Dequeue(), this), false);
            _timer.SetDeadline(_addresses.Count == 0 ? Clock.Never : Clock.Now + _stagger);
        }

        private void Finish(Connection? dialed, ConnectionException? error)
        {
            Cancel();
            _callback(dialed, error);
        }
    }
}
