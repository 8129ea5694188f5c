using System;
using System.Collections.Generic;

namespace Meridian
{
    /// <summary>An account that holds contracts and their money. A service must first let the game's locations draw on it.</summary>
    public readonly struct Escrow
    {
        public Escrow(ulong account, uint contractType) => (Account, ContractType) = (account, contractType);

        public ulong Account { get; }

        /// <summary>An item type that the game uses for nothing else, so that no player can deposit a forged contract.</summary>
        public uint ContractType { get; }
    }

    /// <summary>What a contract stores, in the format of the other SDKs. Its JSON must fit the 1 KiB of an item's attributes.</summary>
    public abstract class ContractTerms
    {
        private protected ContractTerms()
        {
        }

        /// <summary>The stored text of the terms' one time, and its nanoseconds that a DateTimeOffset cannot hold. The text is null if the terms were not read.</summary>
        internal (string? Text, int ExtraNanoseconds) StoredTime { get; set; }
    }

    /// <summary>The issuer's goods and <see cref="Reward"/>, for <see cref="Price"/> and the requested stacks.</summary>
    public sealed class Exchange : ContractTerms
    {
        public ulong Issuer { get; internal set; }

        public uint Currency { get; set; }

        public long Price { get; set; }

        public long Reward { get; set; }

        public List<ItemStack> Requested { get; } = new();

        public DateTimeOffset? ExpireTime { get; set; }
    }

    /// <summary>
    /// The courier deposits <see cref="Collateral"/> and gets the goods in a package. For its unopened delivery before <see cref="Deadline"/> the
    /// courier gets the reward and the collateral. From then on both are the issuer's. The game decides where a delivery may happen.
    /// </summary>
    public sealed class Courier : ContractTerms
    {
        public ulong Issuer { get; internal set; }

        /// <summary>Gets the package, and is the issuer if it is 0.</summary>
        public ulong Recipient { get; set; }

        public uint Currency { get; set; }

        public long Reward { get; set; }

        public long Collateral { get; set; }

        public DateTimeOffset? Deadline { get; set; }

        public uint PackageType { get; set; }

        /// <summary>Is set once the contract is accepted. The seal is an item in the package, whose version grows if it changes accounts.</summary>
        public (ulong Courier, ulong PackageId, ulong SealId, ulong SealVersion)? Shipment { get; internal set; }

        internal Courier Copy() => (Courier)MemberwiseClone();
    }

    /// <summary>The terms of an industry job, which <see cref="Contracts.MakeJobStart"/> sets.</summary>
    public sealed class Job : ContractTerms
    {
        public ulong Owner { get; internal set; }

        public List<ItemStack> Outputs { get; } = new();

        public DateTimeOffset? FinishTime { get; internal set; }
    }

    /// <summary>An open contract, as it was read.</summary>
    public sealed class Contract
    {
        internal Contract(Escrow escrow, V1.Item item, IReadOnlyList<V1.Item> contents) => (Escrow, Item, Contents) = (escrow, item, contents);

        public Escrow Escrow { get; }

        public V1.Item Item { get; }

        /// <summary>The items directly in <see cref="Item"/>.</summary>
        public IReadOnlyList<V1.Item> Contents { get; }

        /// <summary>Returns a new <see cref="Exchange"/>, <see cref="Courier"/> or <see cref="Job"/>. Every step follows the terms that the item stores.</summary>
        public ContractTerms GetTerms() => Internal.TermsFormat.Decode(Item.Attributes) ?? throw new InvalidOperationException($"item {Item.Id} stores no contract");
    }
}
