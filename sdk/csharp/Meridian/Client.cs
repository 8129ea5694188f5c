using System;
using System.Threading.Tasks;
using Meridian.Internal;

namespace Meridian
{
    /// <summary>
    /// A connection to a cluster, served by threads of its own. It owns batching, retries, failover and session renewal.
    /// A tick calls <see cref="RunHandlers()"/>, any number of <see cref="Submit"/>, and <see cref="Flush"/>. None of them waits for the network.
    /// One thread at a time may run the handlers, and any thread may call the other methods. docs/engine-sdks.md is the manual.
    /// </summary>
    public sealed class Client : IDisposable
    {
        private readonly SessionOpener _opener;
        private readonly Action _sendSubmittedCalls;

        /// <summary>Starts to connect in the background.</summary>
        /// <exception cref="ArgumentException">An option or the credentials are invalid.</exception>
        public Client(Credentials credentials, ClientOptions? options = null)
        {
            Options = (options ?? new ClientOptions()).CopyIfValid();
            Mailbox = new Mailbox(Options);
            Engine = new Engine(Loop, credentials, Options, Mailbox);
            _opener = new SessionOpener(this);
            _sendSubmittedCalls = () => Engine.SendCalls(Mailbox.TakeSubmittedCalls());
            Loop.Start();
        }

        /// <summary>The node to which the client is connected, or null.</summary>
        public string? Address => Mailbox.Address;

        /// <summary>The number of calls that have no result yet, or whose handlers have not run.</summary>
        public int PendingCount => Mailbox.PendingCount;

        internal ClientOptions Options { get; }

        internal EventLoop Loop { get; } = new();

        internal Mailbox Mailbox { get; }

        // Only the thread of Loop may use it.
        internal Engine Engine { get; }

        /// <summary>Returns the node's address. It fails at once if the cluster refuses the credentials, and otherwise after the request timeout.</summary>
        /// <exception cref="System.IO.IOException">There is no connection.</exception>
        public Task<string> WaitUntilConnectedAsync() => Mailbox.WaitUntilConnectedAsync();

        /// <summary>
        /// Queues <paramref name="request"/> for the next <see cref="Flush"/>. <paramref name="handler"/> gets exactly one result. Calls in flight are unordered.
        /// It writes a new RequestId into an action that has none, so submitting the same object again is a retry.
        /// </summary>
        /// <exception cref="SubmitException">Nothing was sent.</exception>
        /// <exception cref="ArgumentException">The request has no body, or exceeds 2 MiB.</exception>
        public void Submit(V1.Request request, Action<Result> handler) => SubmitCall(request, handler, null);

        /// <summary>Submits and flushes. The task has the result, whatever its outcome, without <see cref="RunHandlers()"/>.</summary>
        /// <exception cref="SubmitException">Nothing was sent.</exception>
        public Task<Result> CallAsync(V1.Request request) => StartCall(request, null);

        /// <summary>Sends the queued requests as one batch, in the background.</summary>
        public void Flush()
        {
            if (Mailbox.BeginFlush()) Loop.Post(_sendSubmittedCalls);
        }

        /// <summary>Runs the handlers and callbacks that are due, and returns their number. If one throws, the later ones stay queued.</summary>
        public int RunHandlers() => RunHandlers(TimeSpan.MaxValue);

        /// <summary>Starts no handler but the first after <paramref name="maxDuration"/>.</summary>
        public int RunHandlers(TimeSpan maxDuration) => Mailbox.RunHandlers(Clock.Now + maxDuration.TotalMilliseconds);

        /// <summary>
        /// Starts the location's next incarnation, and completes once the earlier ones can commit on no shard. After an unknown outcome,
        /// call it again: it continues the earlier call, whose delayed copies therefore cannot revoke the result.
        /// </summary>
        /// <exception cref="CallException">The session did not open, or that is unknown.</exception>
        public Task<Session> OpenSessionAsync(SessionOptions options) => _opener.OpenSessionAsync(options.CopyIfValid());

        /// <summary>Ends the connections and the renewal of sessions, and waits for the client's threads. Each pending call gets an unknown outcome, for a last <see cref="RunHandlers()"/>.</summary>
        public void Dispose()
        {
            if (Mailbox.Close()) Loop.Stop(() => Engine.Close(Mailbox.TakeSubmittedCalls()));
        }

        internal void SubmitCall(V1.Request request, Action<Result> handler, SessionKeeper? session)
        {
            if (handler == null) throw new ArgumentNullException(nameof(handler));
            QueueCall(request, new Call(request, Options) { Handler = handler, Session = session });
        }

        internal Task<Result> StartCall(V1.Request request, SessionKeeper? session, bool isExempt = false)
        {
            var completion = new TaskCompletionSource<Result>(TaskCreationOptions.RunContinuationsAsynchronously);
            QueueCall(request, new Call(request, Options) { IoHandler = completion.SetResult, Session = session, IsExempt = isExempt });
            Flush();
            return completion.Task;
        }

        private void QueueCall(V1.Request request, Call call)
        {
            try
            {
                Mailbox.AddCall(call);
            }
            catch (Exception) when (request.Action != null && !call.HasCallerId)
            {
                request.Action.RequestId = Array.Empty<byte>(); // The next attempt is still the first.
                throw;
            }
        }
    }
}
