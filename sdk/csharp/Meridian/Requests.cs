using System;
using System.Collections.Generic;
using System.Security.Cryptography;

namespace Meridian
{
    /// <summary>An account in an action, with the lease that the action names for it. Epoch is 0 for a service, and for an account that only receives.</summary>
    public readonly struct Party
    {
        public Party(ulong account, ulong epoch = 0) => (Account, Epoch) = (account, epoch);

        public ulong Account { get; }

        public ulong Epoch { get; }

        internal void AddLeaseTo(V1.Action action)
        {
            if (Epoch != 0) action.Leases.Add(new V1.Lease { Account = Account, Epoch = Epoch });
        }
    }

    /// <summary>Builders of the requests other than transactions.</summary>
    public static class Requests
    {
        private const uint MaxMarketPageSize = 4096;

        private static readonly RandomNumberGenerator RandomSource = RandomNumberGenerator.Create();

        /// <summary>Returns a new UUIDv7. Use it to store an ID before its action is submitted.</summary>
        public static byte[] MakeRequestId()
        {
            // The layout is that of RFC 9562: 48 bits of Unix milliseconds, then 74 random bits around the version and the variant.
            var id = new byte[16];
            RandomSource.GetBytes(id);
            long milliseconds = DateTimeOffset.UtcNow.ToUnixTimeMilliseconds();
            for (int index = 0; index < 6; index++) id[index] = (byte)(milliseconds >> (40 - 8 * index));
            id[6] = (byte)(0x70 | id[6] & 0x0F);
            id[8] = (byte)(0x80 | id[8] & 0x3F);
            return id;
        }

        /// <summary>Returns a request for <paramref name="action"/>, which has any body. It names the lease of <paramref name="actor"/>, if there is one.</summary>
        public static V1.Request MakeAction(Party actor, V1.Action action)
        {
            action.Actor = actor.Account;
            actor.AddLeaseTo(action);
            return new V1.Request { Action = action };
        }

        /// <summary>Takes the next lease of the account. In a handoff, set ReplaceEpoch to the epoch that the player came from.</summary>
        public static V1.Request MakeCheckout(ulong account, V1.Checkout checkout) => MakeAction(new Party(account), new() { Checkout = checkout });

        public static V1.Request MakeExtendLease(Party actor, params ulong[] itemIds) =>
            MakeAction(actor, new() { ExtendLease = new() { ItemIds = { itemIds } } });

        public static V1.Request MakeReturn(Party actor, params ulong[] itemIds) => MakeAction(actor, new() { Return = new() { ItemIds = { itemIds } } });

        /// <summary>Returns all items and ends the lease of <paramref name="actor"/>.</summary>
        public static V1.Request MakeRelease(Party actor) => MakeAction(actor, new() { Return = new() { Release = true } });

        public static V1.Request MakePlaceOrder(Party actor, V1.PlaceOrder order) => MakeAction(actor, new() { PlaceOrder = order });

        public static V1.Request MakeCancelOrders(Party actor, V1.CancelOrders cancellation) => MakeAction(actor, new() { CancelOrders = cancellation });

        public static V1.Request MakeAmendOrder(Party actor, V1.AmendOrder amendment) => MakeAction(actor, new() { AmendOrder = amendment });

        /// <summary>Reads <paramref name="book"/>, unless it is null, and <paramref name="accounts"/> at one instant.</summary>
        public static V1.Request MakeRead(V1.BookQuery? book, params V1.AccountQuery[] accounts) =>
            new() { Read = new() { Book = book, Accounts = { accounts } } };

        /// <summary>
        /// Reads the best bid and ask of a commodity in the markets from <paramref name="firstMarket"/> on, at one instant.
        /// If the result's NextMarket is not 0, it is the first market of the next page.
        /// </summary>
        public static V1.Request MakeReadBestPrices(uint commodity, uint firstMarket = 0) =>
            MakeRead(new() { Commodity = commodity, Market = firstMarket, MarketLimit = MaxMarketPageSize });

        /// <summary>Asks for the result of an action, and closes <paramref name="requestId"/> if there is none.</summary>
        public static V1.Request MakeResolve(ulong actor, byte[] requestId) => new() { ResolveRequest = new() { Actor = actor, RequestId = requestId } };

        /// <summary>Is that request for an action that the caller has sent. It names whether the action has a session.</summary>
        public static V1.Request MakeResolve(V1.Action action)
        {
            V1.Request request = MakeResolve(action.Actor, action.RequestId);
            (request.ResolveRequest!.WithSession, request.ResolveRequest.WithoutSession) = (action.Session != null, action.Session == null);
            return request;
        }

        /// <summary>Lets the initializer of a repeated field take a sequence.</summary>
        internal static void Add<T>(this List<T> list, IEnumerable<T> elements) => list.AddRange(elements);
    }
}
