using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Meridian.Internal
{
    /// <summary>
    /// Opens a client's sessions. A delayed copy of an OpenSession with an unknown outcome would revoke a later session of its location,
    /// so the next open repeats or resolves that request first.
    /// </summary>
    internal sealed class SessionOpener
    {
        private readonly Client _client;
        // An ID is absent while a call repeats or resolves it.
        private readonly List<(ulong Location, byte[] RequestId)> _unknownOpens = new();

        public SessionOpener(Client client) => _client = client;

        public async Task<Session> OpenSessionAsync(SessionOptions options)
        {
            Result? opened = null;
            while (opened == null)
            {
                (byte[]? unknownId, bool hasOthers) = TakeUnknownId(options.Location);
                // The repeat of an open whose session has ended waits for every shard, which a partial fence must not.
                if (unknownId != null && (hasOthers || options.AcceptPartialFence)) await ResolveOpenAsync(options.Location, unknownId).ConfigureAwait(false);
                else opened = await SendOpenAsync(options, unknownId).ConfigureAwait(false);
            }
            var keeper = new SessionKeeper(_client, options, opened);
            if (!_client.Loop.Post(keeper.Start)) keeper.FailOpening();
            await keeper.Started.ConfigureAwait(false);
            return new Session(_client, keeper, opened.Response.Session!);
        }

        // Returns null if the earlier request unknownId is closed, or has a session that is of no use to the caller.
        private async Task<Result?> SendOpenAsync(SessionOptions options, byte[]? unknownId)
        {
            var open = new V1.OpenSession
            {
                Location = options.Location,
                RequestId = unknownId ?? Array.Empty<byte>(),
                TimeoutMs = (uint)options.Timeout.TotalMilliseconds,
                AcceptPartialFence = options.AcceptPartialFence,
            };
            Result result = await _client.CallAsync(new V1.Request { OpenSession = open }).ConfigureAwait(false);
            bool isObsolete = result.Code == V1.Code.RequestIdConflict || result.Code.GetClass() is CodeClass.Fenced or CodeClass.Rejected;
            if (isObsolete && unknownId != null) return null;
            if (!isObsolete && result.Outcome != Outcome.Committed && (unknownId != null || result.Outcome == Outcome.Unknown)) AddUnknownId(options.Location, open.RequestId);
            return result.RequireCommit().Session != null ? result : throw new CallException(result);
        }

        private async Task ResolveOpenAsync(ulong location, byte[] requestId)
        {
            V1.Request request = Requests.MakeResolve(location, requestId);
            request.ResolveRequest!.WithSession = true;
            Result result = await _client.StartCall(request, null, isExempt: true).ConfigureAwait(false);
            if (result.Outcome != Outcome.Unknown) return;
            AddUnknownId(location, requestId);
            throw new CallException(result);
        }

        private void AddUnknownId(ulong location, byte[] requestId)
        {
            lock (_unknownOpens) _unknownOpens.Add((location, requestId));
        }

        private (byte[]? RequestId, bool HasOthers) TakeUnknownId(ulong location)
        {
            lock (_unknownOpens)
            {
                var found = _unknownOpens.FindAll(open => open.Location == location);
                if (found.Count == 0) return (null, false);
                _unknownOpens.Remove(found[0]);
                return (found[0].RequestId, found.Count > 1);
            }
        }
    }
}
