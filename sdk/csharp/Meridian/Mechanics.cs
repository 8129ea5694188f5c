using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Text;

namespace Meridian
{
    /// <summary>What one party of a trade gives.</summary>
    public sealed class Offer
    {
        public Party Party { get; set; }

        /// <summary>As the other party saw them in a read. The trade is rejected if one of them, or anything inside it, has changed since.</summary>
        public List<V1.Item> Items { get; } = new();

        public uint Currency { get; set; }

        public long Amount { get; set; }
    }

    /// <summary>One run of a recipe.</summary>
    public sealed class Craft
    {
        public List<(ulong ItemId, long Quantity)> Inputs { get; } = new();

        public List<ItemStack> Outputs { get; } = new();

        public uint Currency { get; set; }

        /// <summary>Is burned from the wallet of <see cref="Currency"/>, unless it is 0.</summary>
        public long Fee { get; set; }
    }

    /// <summary>The destruction of a ship. Each item in the hull must be dropped or destroyed, unless <see cref="DestroysRemainder"/> is set.</summary>
    public sealed class Kill
    {
        public ulong HullId { get; set; }

        /// <summary>These move, with their contents, into a new item of <see cref="WreckType"/> that <see cref="Location"/> owns.</summary>
        public List<ulong> DroppedItemIds { get; } = new();

        /// <summary>These are split off their stacks into the wreck. The rest of each stack is still in the hull.</summary>
        public List<(ulong ItemId, long Quantity)> DroppedUnits { get; } = new();

        /// <summary>These are burned in order, so a container comes after its contents.</summary>
        public List<ulong> DestroyedItemIds { get; } = new();

        public bool DestroysRemainder { get; set; }

        public ulong Location { get; set; }

        public uint WreckType { get; set; }

        public List<ulong> Attackers { get; } = new();
    }

    /// <summary>Builders of a game's everyday transactions.</summary>
    public static class Mechanics
    {
        public static Transaction MakeLoot(Party player, params ItemStack[] stacks)
        {
            var loot = new Transaction(player, "loot");
            foreach (ItemStack stack in stacks) loot.MintItem(stack, new Destination(player.Account));
            return loot;
        }

        /// <summary>
        /// Returns a container to mint at the top level of an account. It is at <paramref name="location"/>, and so is everything inside it.
        /// <paramref name="gameAttributes"/> follow the location in its attributes.
        /// </summary>
        public static ItemStack MakeHangar(uint type, ulong location, params byte[] gameAttributes)
        {
            string prefix = "location=" + location.ToString(CultureInfo.InvariantCulture) + (gameAttributes.Length == 0 ? "" : ";");
            return new ItemStack(type, 1, Encoding.ASCII.GetBytes(prefix).Concat(gameAttributes).ToArray());
        }

        /// <summary>Exchanges two offers. The party of <paramref name="first"/> is the actor.</summary>
        public static Transaction MakeTrade(Offer first, Offer second)
        {
            Transaction trade = new Transaction(first.Party, "trade").AddParty(second.Party);
            foreach ((Offer offer, ulong recipient) in new[] { (first, second.Party.Account), (second, first.Party.Account) })
            {
                ulong owner = offer.Party.Account;
                foreach (V1.Item item in offer.Items) trade.RequireItemAndContents(owner, item).MoveItem(owner, item.Id, new Destination(recipient));
                if (offer.Amount != 0) trade.Pay(owner, recipient, offer.Currency, offer.Amount);
            }
            return trade;
        }

        public static Transaction MakeCraft(Party player, Craft craft)
        {
            var transaction = new Transaction(player, "craft");
            foreach ((ulong itemId, long quantity) in craft.Inputs) transaction.BurnItem(player.Account, itemId, quantity);
            foreach (ItemStack output in craft.Outputs) transaction.MintItem(output, new Destination(player.Account));
            return craft.Fee == 0 ? transaction : transaction.BurnMoney(player.Account, craft.Currency, craft.Fee);
        }

        /// <summary>Destroys the ship of <paramref name="victim"/>. The wreck is the result's first created item.</summary>
        public static Transaction MakeKill(Party victim, Kill kill)
        {
            Transaction transaction = new Transaction(victim, "kill").MintItem(new ItemStack(kill.WreckType, 1), new Destination(kill.Location));
            transaction.Body.RelatedAccounts.AddRange(kill.Attackers);
            var wreck = new Destination(kill.Location, transaction.ReferToCreatedItem());
            foreach ((ulong itemId, long quantity) in kill.DroppedUnits) transaction.SplitItem(victim.Account, itemId, quantity, wreck);
            foreach (ulong itemId in kill.DroppedItemIds) transaction.MoveItem(victim.Account, itemId, wreck);
            foreach (ulong itemId in kill.DestroyedItemIds) transaction.BurnStack(victim.Account, itemId);
            return kill.DestroysRemainder ? transaction.BurnWithContents(victim.Account, kill.HullId) : transaction.BurnStack(victim.Account, kill.HullId);
        }

        /// <summary>Makes <paramref name="claimant"/> the holder of a key in a location, if <paramref name="previousHolder"/> (0 for nobody) still holds it.</summary>
        public static Transaction MakeClaim(Party claimant, Party location, ulong key, ulong previousHolder) =>
            new Transaction(claimant, "claim").AddParty(location).RequireClaim(location.Account, key, previousHolder).SetClaim(location.Account, key, claimant.Account);
    }
}
