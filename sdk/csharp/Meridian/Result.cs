using System;
using Meridian.Protobuf;

namespace Meridian
{
    /// <summary>What is known about a call.</summary>
    public enum Outcome
    {
        /// <summary>The action may have committed, or may still. Submit <see cref="Result.MakeRetry"/> or <see cref="Result.MakeResolve"/>.</summary>
        Unknown,
        /// <summary>The action is durable, or the read succeeded.</summary>
        Committed,
        /// <summary>No attempt of the call committed or ever will.</summary>
        Rejected,
    }

    /// <summary>The end of a call.</summary>
    public sealed class Result
    {
        private readonly byte[] _encodedRequest;

        internal Result(Outcome outcome, V1.Response response, int attemptCount, byte[] encodedRequest) =>
            (Outcome, Response, AttemptCount, _encodedRequest) = (outcome, response, attemptCount, encodedRequest);

        public Outcome Outcome { get; }

        public V1.Response Response { get; }

        /// <summary>The number of times that the request was sent.</summary>
        public int AttemptCount { get; }

        public V1.Code Code => Response.Error?.Code ?? V1.Code.Ok;

        /// <summary>Returns the response of a committed call.</summary>
        /// <exception cref="CallException">The call has another outcome.</exception>
        public V1.Response RequireCommit() => Outcome == Outcome.Committed ? Response : throw new CallException(this);

        /// <summary>Returns the request as it was sent, so that it takes effect at most once however often it is submitted.</summary>
        public V1.Request MakeRetry() => Message.Parse<V1.Request>(_encodedRequest);

        /// <summary>
        /// Returns a request that settles an unknown outcome: it gets the action's response, or is rejected with code 400, after which
        /// the action can never commit. For any other call, including a resolve, it is <see cref="MakeRetry"/>.
        /// </summary>
        public V1.Request MakeResolve()
        {
            V1.Request request = MakeRetry();
            return request.Action == null ? request : Requests.MakeResolve(request.Action);
        }

        /// <summary>Returns the result of the same request after a later step has failed.</summary>
        internal Result MakeUnknown(V1.Response failure) => new(Outcome.Unknown, failure, AttemptCount, _encodedRequest);

        public override string ToString() =>
            Outcome.ToString().ToLowerInvariant() + (Response.Error is { } error ? $": code {(int)error.Code}: {error.Message}" : "");
    }

    /// <summary>A call was rejected, or its outcome is unknown.</summary>
    public sealed class CallException : Exception
    {
        internal CallException(Result result) : base(result.ToString()) => Result = result;

        public Result Result { get; }
    }

    /// <summary>The client has a full queue or is closed, or the session's renewal was refused. Nothing was sent, and the handler never runs.</summary>
    public sealed class SubmitException : InvalidOperationException
    {
        internal SubmitException(V1.Code code, string message) : base(message) => Code = code;

        /// <summary>Overloaded, Unavailable or Unauthenticated, for those three causes.</summary>
        public V1.Code Code { get; }
    }
}
