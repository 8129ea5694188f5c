using System;
using Meridian.Protobuf;

namespace Meridian.Internal
{
    /// <summary>The hundreds digit of a code.</summary>
    internal enum CodeClass { Success, Refused, NoResult, Fenced, Rejected }

    internal enum CallKind { Read, Action, Resolve, Session }

    internal enum CallState { Queued, Sent, AwaitingRetry, Ended }

    internal static class Codes
    {
        public static CodeClass GetClass(this V1.Code code) => (CodeClass)((int)code / 100);

        /// <summary>Returns a response that the SDK makes itself.</summary>
        public static V1.Response MakeFailure(V1.Code code, string message) => new() { Error = new() { Code = code, Message = message } };

        /// <summary>Returns the lease of <paramref name="request"/> that <paramref name="error"/> refuses with code 300, or null.</summary>
        public static V1.Lease? FindStaleLease(V1.Request request, V1.Error error) =>
            error.Code == V1.Code.StaleLease ? request.Action?.Leases.Find(lease => lease.Account == error.Account) : null;
    }

    internal static class Slots
    {
        public const uint SlotCount = 1 << 14;

        public static uint ComputeSlot(ulong account) => (uint)(unchecked(account * 0x9E3779B97F4A7C15) >> 50);
    }

    /// <summary>One request, from its submission until its handler has run. After the flush, only the event loop changes it.</summary>
    internal sealed class Call
    {
        public const int GroupCount = 256;

        /// <summary>Encodes <paramref name="request"/>, after it has given a request ID to an action or an OpenSession that has none.</summary>
        public Call(V1.Request request, ClientOptions options)
        {
            if (!request.HasBody) throw new ArgumentException("the request has no body", nameof(request));
            HasCallerId = (request.Action?.RequestId ?? request.OpenSession?.RequestId)?.Length > 0;
            if (!HasCallerId && request.Action != null) request.Action.RequestId = Requests.MakeRequestId();
            if (!HasCallerId && request.OpenSession != null) request.OpenSession.RequestId = Requests.MakeRequestId();
            IsRenewal = request.RenewSession != null;
            Kind = request.Action != null ? CallKind.Action
                : request.ResolveRequest != null ? CallKind.Resolve
                : IsRenewal || request.OpenSession != null || request.CloseSession != null || request.Subscribe != null ? CallKind.Session : CallKind.Read;
            ulong account = request.Action?.Actor ?? (request.Read?.Accounts.Count > 0 ? request.Read.Accounts[0].Account : 0);
            bool isOrder = request.Action?.PlaceOrder != null || request.Action?.AmendOrder != null;
            int ComputeGroup(ulong key) => (int)(Slots.ComputeSlot(key) * GroupCount / Slots.SlotCount) + (isOrder ? GroupCount : 0);
            ulong otherKey = request.Action == null ? 0 : FindOtherKey(request.Action);
            (ActorGroup, OtherGroup) = (ComputeGroup(account), otherKey == 0 ? null : ComputeGroup(otherKey));
            Deadline = SubmitTime + (request.TimeoutMs == 0 ? options.RequestTimeout.TotalMilliseconds : request.TimeoutMs);
            EncodedRequest = request.ToByteArray();
        }

        /// <summary>Returns the key of the action's book, or the first other account in its operations, or 0.</summary>
        private static ulong FindOtherKey(V1.Action action)
        {
            uint commodity = action.PlaceOrder?.Commodity ?? action.AmendOrder?.Commodity ?? action.CancelOrders?.Commodity ?? 0;
            if (commodity != 0) return 1UL << 63 | commodity;
            if (action.Transaction == null) return 0;
            foreach (V1.Operation o in action.Transaction.Operations)
            {
                ulong source = o.MintItem?.Account ?? o.BurnItem?.Account ?? o.MoveItem?.Account ?? o.SplitItem?.Account ?? o.MergeItems?.Account ??
                    o.SetAttributes?.Account ?? o.MintMoney?.Account ?? o.BurnMoney?.Account ?? o.Pay?.Account ?? o.SetClaim?.Account ?? o.SetDrawLocations?.Account ?? 0;
                ulong target = o.MoveItem?.ToAccount ?? o.SplitItem?.ToAccount ?? o.Pay?.ToAccount ?? 0;
                if (source != 0 && source != action.Actor) return source;
                if (target != 0 && target != action.Actor) return target;
            }
            return 0;
        }

        public byte[] EncodedRequest { get; }

        public CallKind Kind { get; }

        public bool IsRenewal { get; }

        /// <summary>The request ID is from the caller, who may have sent it before.</summary>
        public bool HasCallerId { get; }

        /// <summary>Is the same for the calls of one shard, or of one part of a shard. That of an order is higher by <see cref="GroupCount"/>.</summary>
        public int ActorGroup { get; }

        /// <summary>The group of the call's book or second account, likewise.</summary>
        public int? OtherGroup { get; }

        public bool IsInOtherGroup { get; set; }

        /// <summary>The group in which the call waits.</summary>
        public int Group => IsInOtherGroup ? OtherGroup!.Value : ActorGroup;

        /// <summary>Set after the first code 202.</summary>
        public bool HadNoQuorum { get; set; }

        public double SubmitTime { get; } = Clock.Now;

        public double Deadline { get; }

        /// <summary>Runs on the game's thread. A call has this or <see cref="IoHandler"/>, which runs on the event loop.</summary>
        public Action<Result>? Handler { get; set; }

        public Action<Result>? IoHandler { get; set; }

        public SessionKeeper? Session { get; set; }

        /// <summary>The limits of the options do not refuse the call.</summary>
        public bool IsExempt { get; set; }

        /// <summary>The call counts toward those limits. The SDK's own calls do not.</summary>
        public bool IsCounted { get; set; }

        public ulong Tag { get; set; }

        public CallState State { get; set; }

        public int AttemptCount { get; set; }

        /// <summary>The attempts of a read that got code 203. Each doubles the timeout of the next.</summary>
        public int TimeoutCount { get; set; }

        /// <summary>The latest response with a 2xx code.</summary>
        public V1.Response? LastRefusal { get; set; }

        public V1.Code LastCode => LastRefusal?.Error?.Code ?? V1.Code.Ok;

        /// <summary>The connection of the attempt that is sent.</summary>
        public Connection? Connection { get; set; }

        /// <summary>When the call leaves the backlog, once it has joined that.</summary>
        public double BacklogEndTime { get; set; } = Clock.LongAgo;

        /// <summary>Set while an attempt from the backlog is queued or sent.</summary>
        public bool IsDeferred { get; set; }

        /// <summary>Returns what <paramref name="response"/> proves.</summary>
        public Result MakeResult(V1.Response response)
        {
            if (IgnoresCredentialFilter(response))
                response = Codes.MakeFailure(V1.Code.InvalidArgument, "the node has ignored credential_id, which needs cluster version 6: finish the cluster's upgrade");
            Outcome outcome = response.Error is not { Code: not V1.Code.Ok } error ? Outcome.Committed : IsRejection(error) ? Outcome.Rejected : Outcome.Unknown;
            return new Result(outcome, response, AttemptCount, EncodedRequest);
        }

        // Only successes and 4xx codes are stored under the request ID. Any other code describes one attempt, so it is a rejection
        // only if it also rules out every other copy of the request.
        private bool IsRejection(V1.Error error)
        {
            CodeClass codeClass = error.Code.GetClass();
            if (codeClass is CodeClass.NoResult or > CodeClass.Rejected) return false;
            if (Kind == CallKind.Read || IsRenewal) return true;
            if (Kind == CallKind.Resolve) return codeClass == CodeClass.Rejected && (error.Closure?.SessionsOnly != true || DecodeRequest().ResolveRequest!.WithSession);
            if (codeClass == CodeClass.Rejected) return true;
            // A copy may exist with another body, lease or credential.
            if (HasCallerId) return false;
            if (codeClass == CodeClass.Fenced)
            {
                // An OpenSession has committed. Every copy of an action names the same lease, which is never live again once it was granted.
                V1.Request request = DecodeRequest();
                return request.OpenSession == null && (Codes.FindStaleLease(request, error)?.Epoch ?? 0) <= error.CurrentEpoch;
            }
            // Even the same bytes can be valid on another node, which has another release or knows another cluster version.
            // A refusal of the credential ends a connection, not an attempt, so every attempt that was sent may have passed.
            return AttemptCount <= (error.Code == V1.Code.Unauthenticated ? 0 : 1);
        }

        // A node of a release without that filter drops it from a ListHistory, and returns every record.
        private bool IgnoresCredentialFilter(V1.Response response) => response.History is { } page &&
            DecodeRequest().ListHistory is { CredentialId: not 0 } query && page.Records.Exists(record => record.CredentialId != query.CredentialId);

        private V1.Request DecodeRequest() => Message.Parse<V1.Request>(EncodedRequest);
    }
}
