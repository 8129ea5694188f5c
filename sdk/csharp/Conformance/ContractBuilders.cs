using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;

namespace Meridian.Conformance
{
    /// <summary>Calls the contract builders with the arguments that internal/verify/conformance/go_contracts_test.go gives those of the Go SDK.</summary>
    internal static class ContractBuilders
    {
        public const uint ContractType = 902;

        private static readonly Party Issuer = new(7, 3), Taker = new(8, 4);

        public static Dictionary<string, string> BuildOffers()
        {
            (var built, var escrow) = (new Dictionary<string, string>(), new Escrow(9, ContractType));
            DateTimeOffset deadline = Builders.MakeTime(1_900_000_000_120_000_500);
            V1.Item[] goods = { Builders.MakeItem(1, 2, 3, 4), Builders.MakeItem(5, 6, 7, 8) };
            ItemStack first = new(10, 11), second = new(12, 13, Encoding.ASCII.GetBytes("a???>"));
            built.AddStep("exchange", () => Contracts.MakeExchangeOffer(Issuer, escrow, new() { Currency = 1, Price = 2, Reward = 3, Requested = { first, second }, ExpireTime = deadline }, goods));
            built.AddStep("gift", () => Contracts.MakeExchangeOffer(Issuer, escrow, new(), goods));
            built.AddStep("purchase", () => Contracts.MakeExchangeOffer(Issuer, escrow, new() { Currency = 1, Reward = 3, Requested = { first, second } }));
            built.AddStep("price_without_currency", () => Contracts.MakeExchangeOffer(Issuer, escrow, new() { Price = 2 }, goods));
            built.AddStep("empty_stack", () => Contracts.MakeExchangeOffer(Issuer, escrow, new() { Requested = { new(1, 0) } }));
            built.AddStep("courier_without_deadline", () => Contracts.MakeCourierOffer(Issuer, escrow, new() { PackageType = 4 }, goods));
            built.AddStep("courier_with_default_deadline", () => Contracts.MakeCourierOffer(Issuer, escrow, new() { Deadline = default(DateTimeOffset), PackageType = 4 }, goods));
            var courier = new Courier { Currency = 1, Reward = 2, Collateral = 3, Deadline = deadline.AddTicks(-(deadline.Ticks % TimeSpan.TicksPerMinute)), PackageType = 4 };
            built.AddStep("courier", () => Contracts.MakeCourierOffer(Issuer, escrow, courier, goods));
            built.AddStep("courier_without_goods", () => Contracts.MakeCourierOffer(Issuer, escrow, courier));
            courier.Recipient = 0xBFFF_FFFF_FFFF_FFFF;
            var craft = new Craft { Inputs = { (1, 2) }, Outputs = { first, second }, Currency = 5, Fee = 6 };
            built.AddStep("job", () => Contracts.MakeJobStart(Issuer, escrow, craft, deadline, goods));
            built.AddStep("empty_job", () => Contracts.MakeJobStart(Issuer, escrow, new(), null));
            foreach ((int excess, string name) in new[] { (0, "largest"), (1, "oversized") })
            {
                V1.Item[] RepeatGoods(int count) => Enumerable.Repeat(goods[0], count + excess).ToArray();
                built.AddStep(name + "_exchange", () => Contracts.MakeExchangeOffer(Issuer, escrow, new() { Currency = 1, Price = 2 }, RepeatGoods(998)));
                built.AddStep(name + "_courier", () => Contracts.MakeCourierOffer(Issuer, escrow, courier, RepeatGoods(996)));
                built.AddStep(name + "_job", () => Contracts.MakeJobStart(Issuer, escrow, craft, deadline, RepeatGoods(997)));
            }
            return built;
        }

        /// <summary>The builders of the other kinds throw, so they add nothing.</summary>
        public static Dictionary<string, string> BuildSteps(Contract? open)
        {
            var built = new Dictionary<string, string>();
            if (open == null) return built;
            V1.Item[] MakeStacks(int idStep, long surplus) => (open.GetTerms() as Exchange ?? new()).Requested.Select((requested, index) =>
            {
                V1.Item stack = Builders.MakeItem((ulong)(100 + idStep * index), 2, requested.Quantity + index + surplus, 3);
                (stack.Type, stack.Attributes) = (requested.Type, requested.Attributes!);
                return stack;
            }).ToArray();
            built.AddStep("acceptance", () => Contracts.MakeExchangeAcceptance(Taker, open, MakeStacks(1, 0)));
            built.AddStep("acceptance_with_repeat", () => Contracts.MakeExchangeAcceptance(Taker, open, MakeStacks(0, 0)));
            built.AddStep("acceptance_with_too_few_units", () => Contracts.MakeExchangeAcceptance(Taker, open, MakeStacks(1, -1)));
            built.AddStep("acceptance_without_stacks", () => Contracts.MakeExchangeAcceptance(Taker, open));
            built.AddStep("cancellation", () => Contracts.MakeExchangeCancellation(Issuer, open));
            built.AddStep("cancellation_by_taker", () => Contracts.MakeExchangeCancellation(Taker, open));
            V1.Item package = Builders.MakeItem((open.GetTerms() as Courier)?.Shipment?.PackageId ?? 1, 3, 1, 5);
            built.AddStep("acceptance", () => Contracts.MakeCourierAcceptance(Taker, open, 6));
            built.AddStep("delivery", () => Contracts.MakeCourierDelivery(Taker, open, package));
            built.AddStep("delivery_by_issuer", () => Contracts.MakeCourierDelivery(Issuer, open, package));
            built.AddStep("cancellation", () => Contracts.MakeCourierCancellation(Issuer, open));
            built.AddStep("cancellation_by_taker", () => Contracts.MakeCourierCancellation(Taker, open));
            built.AddStep("delivery", () => Contracts.MakeJobDelivery(Taker, open));
            built.AddStep("cancellation", () => Contracts.MakeJobCancellation(5, open));
            return built;
        }

        private static void AddStep(this Dictionary<string, string> built, string name, Func<Transaction> build)
        {
            try
            {
                built[name] = Line.Encode(build().Request);
            }
            catch (ArgumentException)
            {
                // The test expects no entry for a builder that fails.
            }
        }
    }
}
