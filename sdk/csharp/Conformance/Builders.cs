using System;
using System.Collections.Generic;
using System.Text;

namespace Meridian.Conformance
{
    /// <summary>Calls every builder with the arguments that internal/verify/conformance/go_builders_test.go gives those of the Go SDK.</summary>
    internal static class Builders
    {
        private static readonly Party Actor = new(7, 3), Other = new(8, 4);

        public static Dictionary<string, V1.Request> BuildRequests()
        {
            var query = new V1.AccountQuery { Account = 5 };
            return new()
            {
                ["operations"] = BuildEveryOperation(),
                ["checkout"] = Requests.MakeCheckout(7, new() { ItemIds = { 1, 2 }, AllItems = true, ReplaceEpoch = 3 }),
                ["extend_lease"] = Requests.MakeExtendLease(Actor, 1, 2),
                ["return"] = Requests.MakeReturn(Actor, 1, 2),
                ["release"] = Requests.MakeRelease(Actor),
                ["place_order"] = Requests.MakePlaceOrder(Actor, new() { Price = -1, Side = V1.Side.Sell }),
                ["cancel_orders"] = Requests.MakeCancelOrders(Actor, new() { Market = 9, Commodity = 1, OrderIds = { 2, 3 } }),
                ["amend_order"] = Requests.MakeAmendOrder(Actor, new() { Price = 2 }),
                ["read_account"] = Requests.MakeRead(null, query),
                ["read_book"] = Requests.MakeRead(new() { Commodity = 4 }, query),
                ["best_prices"] = Requests.MakeReadBestPrices(4, 9),
                ["hangars"] = Mechanics.MakeLoot(Actor, Mechanics.MakeHangar(1, 0xBFFF_FFFF_FFFF_FFFF), Mechanics.MakeHangar(2, 3, Encode("a"))).Request,
                ["resolve"] = Requests.MakeResolve(7, Encode("0123456789abcdef")),
                ["loot"] = Mechanics.MakeLoot(Actor, new(1, 2, Encode("a")), new(3, 4)).Request,
                ["trade"] = Mechanics.MakeTrade(
                    new() { Party = Actor, Items = { MakeItem(1, 2, 3, 4) } }, new() { Party = Other, Items = { MakeItem(5, 6, 7, 8) }, Currency = 9, Amount = 10 }).Request,
                ["craft"] = Mechanics.MakeCraft(Actor, new() { Inputs = { (1, 2) }, Outputs = { new(3, 4) }, Currency = 5, Fee = 6 }).Request,
                ["free_craft"] = Mechanics.MakeCraft(Actor, new() { Inputs = { (1, 2) }, Outputs = { new(3, 4) } }).Request,
                ["kill"] = BuildKill(destroysRemainder: false),
                ["total_kill"] = BuildKill(destroysRemainder: true),
                ["claim"] = Mechanics.MakeClaim(Actor, Other, 1, 2).Request,
            };
        }

        private static byte[] Encode(string text) => Encoding.UTF8.GetBytes(text);

        public static DateTimeOffset MakeTime(long nanoseconds) => DateTimeOffset.FromUnixTimeSeconds(0).AddTicks(nanoseconds / 100).ToOffset(TimeSpan.FromHours(-5));

        public static V1.Item MakeItem(ulong id, ulong version, long quantity, ulong contentsVersion) =>
            new() { Id = id, Version = version, Quantity = quantity, ContentsVersion = contentsVersion };

        private static V1.Request BuildKill(bool destroysRemainder) => Mechanics.MakeKill(Actor, new()
        {
            HullId = 1,
            DroppedItemIds = { 2, 3 },
            DroppedUnits = { (4, 5) },
            DestroyedItemIds = { 6 },
            DestroysRemainder = destroysRemainder,
            Location = 9,
            WreckType = 10,
            Attackers = { 11, 12 },
        }).Request;

        private static V1.Request BuildEveryOperation()
        {
            Transaction all = new Transaction(Actor, "all").AddParty(Other).AddParty(new(10)).DrawOn(11).DrawOn(12).DrawOn(11);
            (all.Body.Reason, all.Body.Metadata) = (13, Encode("meta"));
            all.Body.RelatedAccounts.AddRange(new ulong[] { 14, 15 });
            ulong created = all.MintItem(new(16, 17, Encode("new")), new(7, 18)).ReferToCreatedItem();
            var inside = new Destination(7, created);
            all.MintItem(new(19, 20), inside).MintIntoStack(7, 0xBFFF_FFFF_FFFF_FFFF, new(21, 22, Encode("units")));
            all.BurnItem(7, created, 23).BurnStack(7, 24).BurnWithContents(7, 25).MoveItem(7, 26, new(8, 27)).MoveItem(7, created, inside);
            all.SplitItem(7, 28, 29, new(8, 30)).SplitItem(7, created, 31, inside).MergeItems(7, 32, 33).MergeItems(7, created, created);
            all.SetAttributes(7, 34, Encode("old")).SetAttributes(7, created, Encode(""));
            all.MintMoney(7, 1, long.MaxValue).BurnMoney(7, 2, 35).BurnMoneyUpTo(7, 3, 36).Pay(7, 8, 4, 37).SetClaim(9, 38, 39);
            all.SetDrawLocations(11, new V1.LocationRange[] { new() { First = 40, Last = 41 }, new() { First = 42, Last = 43 } }).RequireClaim(9, 44, 45);
            foreach (V1.Item item in new[] { MakeItem(46, 47, 48, 49), MakeItem(50, 0, 0, 51), MakeItem(52, 53, 0, 0) })
                all.RequireItem(7, item).RequireItemAndContents(8, item).RequireEmptyItem(9, item);
            return all.RequireTime(null, null).RequireTime(MakeTime(5400), null).RequireTime(null, MakeTime(5500)).RequireTime(MakeTime(-5600), MakeTime(5700)).Request;
        }
    }
}
