using System;
using System.Collections.Generic;
using System.IO;
using System.Net;
using System.Net.Sockets;
using System.Text;
using System.Threading;
using Meridian.Protobuf;

namespace Meridian.Internal
{
    internal sealed class ConnectionException : IOException
    {
        public ConnectionException(string message, bool isCredentialError = false) : base(message) => IsCredentialError = isCredentialError;

        /// <summary>The node refused the token, or it failed verification and none has ever passed. No retry helps.</summary>
        public bool IsCredentialError { get; }
    }

    /// <summary>Is called only from the event loop, and never after <see cref="Connection.Dispose"/>.</summary>
    internal interface IConnectionListener
    {
        /// <summary><paramref name="batch"/> is null for an empty frame.</summary>
        void HandleFrame(Connection source, V1.ResponseBatch? batch);

        /// <summary>A part of a large frame has arrived.</summary>
        void HandlePartialFrame(Connection source, int receivedBytes);

        void HandleWritable(Connection source);

        void HandleError(Connection source, ConnectionException error);
    }

    /// <summary>
    /// A TLS connection of the framed protocol. It sends the token by itself, and fails unless a first frame arrives in time.
    /// It reads and writes on two threads of its own, so it does not depend on a thread pool that the game may exhaust.
    /// </summary>
    internal sealed class Connection : IDisposable
    {
        private const double HandshakeTimeout = 5000;
        private const int HeaderBytes = 4, MaxFrameBytes = 1 << 30, ReusedBufferBytes = 32 << 10;

        private readonly EventLoop _loop;
        private readonly EventLoop.Timer _timeout;
        // The lock of _output also guards _socket, _isClosed and _awaitsWritable. A frame stays there until it is written.
        private readonly Queue<byte[]> _output = new();
        private Socket? _socket;
        private bool _isClosed, _awaitsWritable;

        public Connection(EventLoop loop, NodeVerifier verifier, string token, string address, IConnectionListener listener)
        {
            (_loop, Address, Listener) = (loop, address, listener);
            _timeout = new EventLoop.Timer(loop, () => Fail(new ConnectionException("timeout")));
            ExpectFrame(HandshakeTimeout);
            SendFrame(Encoding.UTF8.GetBytes(token));
            StartThread("meridian-reader", () =>
            {
                using Stream stream = verifier.RunHandshake(new NetworkStream(ConnectSocket()));
                StartThread("meridian-writer", () => WriteFrames(stream));
                ReadFrames(stream);
            });
        }

        public string Address { get; }

        public IConnectionListener Listener { get; set; }

        // These are what the node has said about itself, and whether it was asked.
        public V1.NodeAdvice Advice { get; set; } = new();

        public bool IsStopping { get; set; }

        public bool IsFollowed { get; set; }

        public bool MustBeLeft => IsStopping || Advice.ShouldLeave;

        /// <summary>Returns null unless <paramref name="address"/> is host:port.</summary>
        public static (string Host, ushort Port)? ParseAddress(string address)
        {
            int colonIndex = address.LastIndexOf(':');
            return colonIndex > 0 && ushort.TryParse(address.Substring(colonIndex + 1), out ushort port) ? (address.Substring(0, colonIndex).Trim('[', ']'), port) : null;
        }

        /// <summary>Fails the connection unless a frame arrives within <paramref name="timeout"/>.</summary>
        public void ExpectFrame(double timeout) => _timeout.SetDeadline(Clock.Now + timeout);

        /// <summary>Pings and calls <see cref="ExpectFrame"/>, unless a frame is expected already.</summary>
        public void ExpectPingAnswer(double timeout)
        {
            if (_timeout.Deadline < Clock.Never) return;
            SendPing();
            ExpectFrame(timeout);
        }

        /// <summary>Returns whether all output is written. If not, HandleWritable follows. A caller that waits for it keeps the output bounded.</summary>
        public bool PollWritable()
        {
            lock (_output) return !(_awaitsWritable = _output.Count > 0);
        }

        public void SendPing()
        {
            lock (_output)
            {
                if (_output.Count < 2) SendFrame(Array.Empty<byte>());
            }
        }

        public void SendFrame(byte[] payload)
        {
            var frame = new byte[HeaderBytes + payload.Length];
            for (int index = 0; index < HeaderBytes; index++) frame[index] = (byte)(payload.Length >> (24 - 8 * index));
            Buffer.BlockCopy(payload, 0, frame, HeaderBytes, payload.Length);
            lock (_output)
            {
                _output.Enqueue(frame);
                Monitor.Pulse(_output);
            }
        }

        public void Dispose()
        {
            _timeout.Stop();
            lock (_output)
            {
                _isClosed = true;
                Monitor.Pulse(_output);
            }
            _socket?.Dispose(); // That ends the calls in which the two threads are blocked.
        }

        private void Fail(ConnectionException error)
        {
            Dispose();
            Listener.HandleError(this, error);
        }

        private void Post(Action callback) => _loop.Post(() =>
        {
            if (!_isClosed) callback();
        });

        private void StartThread(string name, Action body) => _loop.StartWorker(name, () =>
        {
            try
            {
                body();
            }
            catch (Exception error) // Runtimes differ in what a closed or failed stream throws.
            {
                Post(() => Fail(error as ConnectionException ?? new ConnectionException(error.GetBaseException().Message)));
            }
        });

        // Each dial starts at a random IP address of a host name, so a node that does not serve cannot block the others.
        private Socket ConnectSocket()
        {
            (string host, ushort port) = ParseAddress(Address) ?? throw new ConnectionException("the address is not host:port");
            Exception lastError = new ConnectionException("the host has no IP address");
            foreach (IPAddress address in Clock.Shuffle(Dns.GetHostAddresses(host)))
            {
                try
                {
                    lock (_output) _socket = _isClosed ? throw new ConnectionException("closed") : new Socket(address.AddressFamily, SocketType.Stream, ProtocolType.Tcp);
                    _socket.NoDelay = true;
                    _socket.Connect(address, port);
                    return _socket;
                }
                catch (SocketException error)
                {
                    _socket?.Dispose();
                    lastError = error;
                }
            }
            throw lastError;
        }

        private void WriteFrames(Stream stream)
        {
            while (true)
            {
                byte[] frame;
                lock (_output)
                {
                    while (_output.Count == 0 && !_isClosed) Monitor.Wait(_output);
                    if (_isClosed) return;
                    frame = _output.Peek();
                }
                stream.Write(frame, 0, frame.Length);
                lock (_output)
                {
                    _output.Dequeue();
                    if (_output.Count > 0 || !_awaitsWritable) continue;
                    _awaitsWritable = false;
                }
                Post(() => Listener.HandleWritable(this));
            }
        }

        private void ReadFrames(Stream stream)
        {
            for (var reused = new byte[ReusedBufferBytes]; ;)
            {
                ReadBytes(stream, reused, HeaderBytes);
                int length = IPAddress.NetworkToHostOrder(BitConverter.ToInt32(reused, 0));
                if (length is < 0 or > MaxFrameBytes) throw new ConnectionException($"a frame has {(uint)length} bytes, limit 1 GiB");
                byte[] payload = length <= reused.Length ? reused : new byte[length];
                ReadBytes(stream, payload, length);
                V1.ResponseBatch? batch = length == 0 ? null : new Reader(payload, length).ReadFields(new V1.ResponseBatch());
                Post(() =>
                {
                    _timeout.Stop();
                    Listener.HandleFrame(this, batch);
                });
            }
        }

        private void ReportPartialFrame(int receivedBytes) => Post(() => Listener.HandlePartialFrame(this, receivedBytes));

        private void ReadBytes(Stream stream, byte[] buffer, int length)
        {
            for (int offset = 0; offset < length;)
            {
                if (offset > 0) ReportPartialFrame(offset);
                int byteCount = stream.Read(buffer, offset, length - offset);
                offset += byteCount > 0 ? byteCount : throw new ConnectionException("the node closed the connection");
            }
        }
    }
}
