using System;
using System.Collections.Generic;

namespace Meridian
{
    /// <summary>Where an item goes: a container of the account, or with 0 its top level.</summary>
    public readonly struct Destination
    {
        public Destination(ulong account, ulong containerId = 0) => (Account, ContainerId) = (account, containerId);

        public ulong Account { get; }

        public ulong ContainerId { get; }
    }

    /// <summary>An item to mint.</summary>
    public readonly struct ItemStack
    {
        public ItemStack(uint type, long quantity, byte[]? attributes = null) => (Type, Quantity, Attributes) = (type, quantity, attributes);

        public uint Type { get; }

        public long Quantity { get; }

        public byte[]? Attributes { get; }
    }

    /// <summary>
    /// Builds a general transaction. Operations apply in the order of the calls: change an item before you move it to another account.
    /// The ID of an item or a container may be a result of <see cref="ReferToCreatedItem"/>.
    /// </summary>
    public sealed class Transaction
    {
        // The upper half of each result of ReferToCreatedItem, and of no item ID.
        private const ulong ReferencePrefix = 0xC000_0000;

        public Transaction(Party actor, string kind)
        {
            Body = new V1.Transaction { Kind = kind };
            Request = Requests.MakeAction(actor, new() { Transaction = Body });
        }

        /// <summary>Is always the same object, so a second Submit of it is a retry.</summary>
        public V1.Request Request { get; }

        /// <summary>Has the fields without a method, such as Reason, Metadata and RelatedAccounts.</summary>
        public V1.Transaction Body { get; }

        /// <summary>Returns a value that stands for the item that the latest operation creates: a MintItem, or a SplitItem inside one account.</summary>
        public ulong ReferToCreatedItem() => ReferencePrefix << 32 | (uint)Body.Operations.Count;

        /// <summary>Names the lease of <paramref name="party"/>, if it has one.</summary>
        public Transaction AddParty(Party party)
        {
            party.AddLeaseTo(Request.Action!);
            return this;
        }

        /// <summary>Lets an instance use a shared account without its lease.</summary>
        public Transaction DrawOn(ulong account)
        {
            if (!Body.SharedAccounts.Contains(account)) Body.SharedAccounts.Add(account);
            return this;
        }

        public Transaction AddOperation(V1.Operation operation)
        {
            Body.Operations.Add(operation);
            return this;
        }

        public Transaction AddPrecondition(V1.Precondition precondition)
        {
            Body.Preconditions.Add(precondition);
            return this;
        }

        public Transaction MintItem(ItemStack stack, Destination destination)
        {
            var mint = new V1.MintItem { Account = destination.Account, Type = stack.Type, Quantity = stack.Quantity, Attributes = stack.Attributes ?? Array.Empty<byte>() };
            (mint.ContainerId, mint.ContainerOperation) = ParseItemName(destination.ContainerId);
            return AddOperation(new() { MintItem = mint });
        }

        /// <summary>Adds units to a stack with their type and attributes. The result's CreatedItemIds includes an ID that no longer exists.</summary>
        public Transaction MintIntoStack(ulong account, ulong itemId, ItemStack units) =>
            MintItem(units, new Destination(account)).MergeItems(account, itemId, ReferToCreatedItem());

        public Transaction BurnItem(ulong account, ulong itemId, long quantity) => AddBurn(itemId, new() { Account = account, Quantity = quantity });

        /// <summary>Destroys a whole stack, which must contain nothing by then.</summary>
        public Transaction BurnStack(ulong account, ulong itemId) => AddBurn(itemId, new() { Account = account, All = true });

        public Transaction BurnWithContents(ulong account, ulong itemId) => AddBurn(itemId, new() { Account = account, All = true, WithContents = true });

        /// <summary>Moves an item with everything that it contains.</summary>
        public Transaction MoveItem(ulong account, ulong itemId, Destination destination)
        {
            var move = new V1.MoveItem { Account = account, ToAccount = destination.Account };
            (move.ItemId, move.ItemOperation) = ParseItemName(itemId);
            (move.ContainerId, move.ContainerOperation) = ParseItemName(destination.ContainerId);
            return AddOperation(new() { MoveItem = move });
        }

        /// <summary>Moves <paramref name="quantity"/> units to a new stack.</summary>
        public Transaction SplitItem(ulong account, ulong itemId, long quantity, Destination destination)
        {
            var split = new V1.SplitItem { Account = account, Quantity = quantity, ToAccount = destination.Account };
            (split.ItemId, split.ItemOperation) = ParseItemName(itemId);
            (split.ContainerId, split.ContainerOperation) = ParseItemName(destination.ContainerId);
            return AddOperation(new() { SplitItem = split });
        }

        /// <summary>Adds the stack <paramref name="sourceItemId"/> to <paramref name="itemId"/>, and deletes it.</summary>
        public Transaction MergeItems(ulong account, ulong itemId, ulong sourceItemId)
        {
            var merge = new V1.MergeItems { Account = account };
            (merge.ItemId, merge.ItemOperation) = ParseItemName(itemId);
            (merge.SourceItemId, merge.SourceOperation) = ParseItemName(sourceItemId);
            return AddOperation(new() { MergeItems = merge });
        }

        public Transaction SetAttributes(ulong account, ulong itemId, byte[] attributes)
        {
            var update = new V1.SetAttributes { Account = account, Attributes = attributes };
            (update.ItemId, update.ItemOperation) = ParseItemName(itemId);
            return AddOperation(new() { SetAttributes = update });
        }

        public Transaction MintMoney(ulong account, uint currency, long amount) =>
            AddOperation(new() { MintMoney = new() { Account = account, Currency = currency, Amount = amount } });

        public Transaction BurnMoney(ulong account, uint currency, long amount) =>
            AddOperation(new() { BurnMoney = new() { Account = account, Currency = currency, Amount = amount } });

        /// <summary>Destroys as much of <paramref name="maxAmount"/> as the wallet has. The result's BurnedAmounts says how much that was.</summary>
        public Transaction BurnMoneyUpTo(ulong account, uint currency, long maxAmount) =>
            AddOperation(new() { BurnMoney = new() { Account = account, Currency = currency, Amount = maxAmount, UpTo = true } });

        public Transaction Pay(ulong account, ulong toAccount, uint currency, long amount) =>
            AddOperation(new() { Pay = new() { Account = account, ToAccount = toAccount, Currency = currency, Amount = amount } });

        /// <summary>Records <paramref name="holder"/> under <paramref name="key"/>. Holder 0 clears the claim.</summary>
        public Transaction SetClaim(ulong account, ulong key, ulong holder) => AddOperation(new() { SetClaim = new() { Account = account, Key = key, Holder = holder } });

        /// <summary>Replaces the locations whose instances may draw on the account. Only a service or an operator may send it.</summary>
        public Transaction SetDrawLocations(ulong account, IEnumerable<V1.LocationRange> locations) =>
            AddOperation(new() { SetDrawLocations = new() { Account = account, Locations = { locations } } });

        /// <summary>Requires that the account owns <paramref name="item"/>, with its version and quantity where they are not 0.</summary>
        public Transaction RequireItem(ulong account, V1.Item item) => AddItemPrecondition(account, item, new());

        /// <summary>Also requires that nothing inside <paramref name="item"/> has changed, at any depth, since it was read.</summary>
        public Transaction RequireItemAndContents(ulong account, V1.Item item) =>
            AddItemPrecondition(account, item, new() { ContentsVersion = item.Version == 0 || item.ContentsVersion == 0 ? null : item.ContentsVersion });

        /// <summary>Also requires that <paramref name="item"/> contains nothing.</summary>
        public Transaction RequireEmptyItem(ulong account, V1.Item item) => AddItemPrecondition(account, item, new() { IsEmpty = true });

        /// <summary>Requires that <paramref name="key"/> has <paramref name="holder"/>, or no holder if it is 0.</summary>
        public Transaction RequireClaim(ulong account, ulong key, ulong holder) => AddPrecondition(new() { Claim = new() { Account = account, Key = key, Holder = holder } });

        /// <summary>Requires a commit at or after <paramref name="start"/>, and before <paramref name="end"/>, by the cluster's time. Null is no bound.</summary>
        public Transaction RequireTime(DateTimeOffset? start, DateTimeOffset? end) => RequireTime(start, end, 0);

        /// <summary>Takes a time of <paramref name="terms"/>, with all its stored nanoseconds.</summary>
        internal Transaction RequireTime(DateTimeOffset? start, DateTimeOffset? end, ContractTerms terms) => RequireTime(start, end, terms.StoredTime.ExtraNanoseconds);

        private Transaction RequireTime(DateTimeOffset? start, DateTimeOffset? end, int extraNanoseconds) => start == null && end == null ? this :
            AddPrecondition(new() { Time = new() { StartTime = EncodeTimeBound(start, extraNanoseconds), EndTime = EncodeTimeBound(end, extraNanoseconds) } });

        // Returns Unix nanoseconds, which saturate in the year 2262.
        private static long EncodeTimeBound(DateTimeOffset? bound, int extraNanoseconds) =>
            bound is { } time ? (long)Math.Max(1, Math.Min(long.MaxValue, 100m * (time - DateTimeOffset.FromUnixTimeSeconds(0)).Ticks + extraNanoseconds)) : 0;

        private static (ulong Id, uint Operation) ParseItemName(ulong name) => name >> 32 == ReferencePrefix ? (0ul, (uint)name) : (name, 0u);

        private Transaction AddBurn(ulong itemId, V1.BurnItem burn)
        {
            (burn.ItemId, burn.ItemOperation) = ParseItemName(itemId);
            return AddOperation(new() { BurnItem = burn });
        }

        private Transaction AddItemPrecondition(ulong account, V1.Item item, V1.ItemPrecondition condition)
        {
            (condition.Account, condition.ItemId) = (account, item.Id);
            if (item.Version != 0) condition.Version = item.Version;
            if (item.Quantity != 0) condition.Quantity = item.Quantity;
            return AddPrecondition(new() { Item = condition });
        }
    }
}
