using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;
using Meridian.Internal;

namespace Meridian
{
    /// <summary>
    /// One incarnation of a location's instance. The client renews it, also during a long tick. It never opens a new incarnation, which would
    /// fence out a legitimate replacement, and never moves an action to a newer lease. A revoked session still sends what it is given.
    /// </summary>
    public sealed class Session
    {
        private readonly Client _client;
        private readonly SessionKeeper _keeper;

        internal Session(Client client, SessionKeeper keeper, V1.SessionResult opened) =>
            (_client, _keeper, UnconfirmedShards) = (client, keeper, opened.UnconfirmedShards);

        /// <summary>The location and the incarnation. The caller must not modify it.</summary>
        public V1.Session Id => _keeper.Id;

        /// <summary>The shards that had not revoked the earlier incarnations. It is empty without <see cref="SessionOptions.AcceptPartialFence"/>.</summary>
        public IReadOnlyList<uint> UnconfirmedShards { get; }

        /// <summary>Is false once the session is closed, or is known to have ended.</summary>
        public bool IsLive => _keeper.IsLive;

        /// <summary>Is <see cref="Client.Submit"/>, and sets the session of an action.</summary>
        public void Submit(V1.Request request, Action<Result> handler) => _client.SubmitCall(BindRequest(request), handler, _keeper);

        /// <summary>Is <see cref="Client.CallAsync"/>, and sets the session of an action.</summary>
        public Task<Result> CallAsync(V1.Request request) => _client.StartCall(BindRequest(request), _keeper);

        /// <summary>
        /// Stops the renewal and revokes the session, which returns all items to their owners. It commits once every shard has confirmed that.
        /// Code 301 means that the session had already ended.
        /// </summary>
        public Task<Result> CloseAsync()
        {
            _keeper.IsLive = false;
            _client.Loop.Post(_keeper.Stop);
            return _client.CallAsync(new V1.Request { CloseSession = new() { Session = Id } });
        }

        private V1.Request BindRequest(V1.Request request)
        {
            if (request.Action != null) request.Action.Session = Id;
            return request;
        }
    }

    /// <summary>The accounts whose notifications may be missing.</summary>
    public sealed class Gap
    {
        internal Gap(IReadOnlyList<V1.SlotRange> ranges) => Ranges = ranges;

        public IReadOnlyList<V1.SlotRange> Ranges { get; }

        public bool Contains(ulong account)
        {
            uint slot = Slots.ComputeSlot(account);
            return Ranges.Any(range => range.First <= slot && slot <= range.Last);
        }
    }
}
