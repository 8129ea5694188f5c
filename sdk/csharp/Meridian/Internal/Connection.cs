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

        /// <summary>Input has arrived that ends no frame. <paramref name="receivedBytes"/> counts only the TLS records that are complete.</summary>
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
        // More than the bytes that a runtime reads before the body of a TLS record.
        private const int MinProgressBytes = 512;

        private readonly DialSettings _settings;
        private readonly EventLoop _loop;
        private readonly EventLoop.Timer _timeout;
        private readonly TcpDial _dial;
        // The lock of _output also guards _isClosed and _awaitsWritable. A frame stays there until it is written.
        private readonly Queue<byte[]> _output = new();
        private bool _isClosed, _awaitsWritable;
        // Only the reader uses these: the socket's input since the last frame or report, and the received part of the present frame.
        private int _unreportedBytes, _frameBytes;

        public Connection(DialSettings settings, string address, IConnectionListener listener)
        {
            (_settings, _loop, _dial, Address, Listener) = (settings, settings.Loop, new TcpDial(settings.Loop), address, listener);
            _timeout = new EventLoop.Timer(_loop, () => Fail(new ConnectionException("timeout")));
            ExpectFrame(HandshakeTimeout);
            SendFrame(Encoding.UTF8.GetBytes(settings.Token));
            settings.FailedIpAddresses.TryGetValue(address, out IPAddress? failed);
            StartThread("meridian-reader", () =>
            {
                (string host, ushort port) = ParseAddress(address) ?? throw new ConnectionException("the address is not host:port");
                (Socket socket, IPAddress connected) = _dial.Connect(host, port, failed);
                Post(() => settings.ConnectedIpAddresses[address] = connected);
                using Stream stream = settings.Verifier.RunHandshake(new MonitoredStream(socket, this));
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

        /// <summary>Makes later dials of the address try the IP address of its latest connection last, so that repeated failures try all.</summary>
        public void ReportFailure()
        {
            if (_settings.ConnectedIpAddresses.TryGetValue(Address, out IPAddress? connected)) _settings.FailedIpAddresses[Address] = connected;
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
            _dial.Dispose(); // That ends the calls in which the two threads are blocked.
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
                (_unreportedBytes, _frameBytes) = (0, 0);
                V1.ResponseBatch? batch = length == 0 ? null : new Reader(payload, length).ReadFields(new V1.ResponseBatch());
                Post(() =>
                {
                    _timeout.Stop();
                    Listener.HandleFrame(this, batch);
                });
            }
        }

        private void ReportPartialFrame()
        {
            int receivedBytes = _frameBytes;
            _unreportedBytes = 0;
            Post(() => Listener.HandlePartialFrame(this, receivedBytes));
        }

        private void ReadBytes(Stream stream, byte[] buffer, int length)
        {
            for (int offset = 0; offset < length;)
            {
                if (offset > 0) ReportPartialFrame();
                int byteCount = stream.Read(buffer, offset, length - offset);
                offset += byteCount > 0 ? byteCount : throw new ConnectionException("the node closed the connection");
                _frameBytes += byteCount;
            }
        }

        /// <summary>Reports the progress within a TLS record, which on a slow link takes longer than a failover timeout.</summary>
        private sealed class MonitoredStream : NetworkStream
        {
            private readonly Connection _owner;

            public MonitoredStream(Socket socket, Connection owner) : base(socket) => _owner = owner;

            public override int Read(byte[] buffer, int offset, int size)
            {
                if (_owner._unreportedBytes >= MinProgressBytes) _owner.ReportPartialFrame();
                int byteCount = base.Read(buffer, offset, size);
                _owner._unreportedBytes += byteCount;
                return byteCount;
            }

            public override void Write(byte[] buffer, int offset, int size)
            {
                try
                {
                    base.Write(buffer, offset, size);
                }
                catch (IOException)
                {
                    // The reader fails the connection once it has the earlier input. That may be the refusal of the credential.
                }
            }
        }
    }
}
