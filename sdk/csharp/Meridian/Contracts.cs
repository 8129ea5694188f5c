using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;
using Meridian.Internal;

namespace Meridian
{
    /// <summary>
    /// Builders of three contracts between players: an item exchange, a courier contract and an industry job. A contract is an item in an
    /// <see cref="Escrow"/>, and the first created item of its offer. Each step requires it unchanged since it was read, so of two steps that race, one is rejected.
    /// Pass items as their owner read them. An <see cref="ArgumentException"/> reports a contract of another kind, or terms that a later step could not meet.
    /// </summary>
    /// <remarks>The Go package client/contract has the reasons for the order and the number of the operations.</remarks>
    public static class Contracts
    {
        private const int MaxOperationCount = 1000;

        // A key that no game is expected to claim in an escrow. It spells "contract" in ASCII.
        private const ulong ReservedClaimKey = 0x636f6e7472616374;

        /// <summary>Returns null if the escrow has no such contract. To list its contracts, filter ListItemsAsync by its contract type.</summary>
        /// <exception cref="CallException">A read has failed.</exception>
        public static async Task<Contract?> ReadContractAsync(this Client client, Escrow escrow, ulong contractId)
        {
            Result result = await client.CallAsync(Requests.MakeRead(null, new V1.AccountQuery { Account = escrow.Account, ItemIds = { contractId } }));
            V1.Item? item = result.RequireCommit().Read!.Accounts[0].Items.FirstOrDefault();
            if (item == null || item.Type != escrow.ContractType || TermsFormat.Decode(item.Attributes) == null) return null;
            // If the contents change after the first read, the next step is rejected.
            var contents = new List<V1.Item>();
            await client.ListItemsAsync(new() { Account = escrow.Account, ContainerId = contractId }, page => contents.AddRange(page.Items));
            return new Contract(escrow, item, contents);
        }

        /// <summary>Puts the goods and the reward in escrow.</summary>
        public static Transaction MakeExchangeOffer(Party issuer, Escrow escrow, Exchange terms, params V1.Item[] goods)
        {
            RequireStepSize("acceptance", terms.Requested.Count + goods.Length + CountPayments(terms.Price, terms.Reward) + 1);
            RequireAmount("Price", terms.Price, terms.Currency);
            RequireStacks("Requested", terms.Requested);
            var offer = new Transaction(issuer, "exchange_offer");
            Destination inside = offer.MintContract(escrow, TermsFormat.Encode(terms, issuer.Account));
            // Each move of the empty contract counts toward the item limit, as a requested stack does in the acceptance.
            for (int index = 0; goods.Length > 0 && index < terms.Requested.Count; index++)
                offer.DrawOn(escrow.Account).MoveItem(escrow.Account, inside.ContainerId, new(escrow.Account));
            return offer.AddGoods(issuer.Account, goods, inside).AddPayments(issuer.Account, escrow.Account, terms.Currency, terms.Reward);
        }

        /// <summary>
        /// Completes the exchange before it expires. <paramref name="stacks"/> has, for each requested stack, a different one of the acceptor's,
        /// with that type, those attributes and at least that quantity.
        /// </summary>
        public static Transaction MakeExchangeAcceptance(Party acceptor, Contract open, params V1.Item[] stacks)
        {
            Exchange terms = GetTerms<Exchange>(open);
            if (stacks.Length != terms.Requested.Count || stacks.Select(stack => stack.Id).Distinct().Count() != stacks.Length)
                throw new ArgumentException($"stacks has {stacks.Length} elements, but contract {open.Item.Id} requests {terms.Requested.Count} different stacks");
            Transaction acceptance = BeginStep(acceptor, open, "exchange_acceptance").RequireTime(null, terms.ExpireTime, terms);
            for (int index = 0; index < stacks.Length; index++)
            {
                (V1.Item stack, ItemStack requested) = (stacks[index], terms.Requested[index]);
                if (stack.Type != requested.Type || stack.Quantity < requested.Quantity || !stack.Attributes.SequenceEqual(requested.Attributes))
                    throw new ArgumentException($"contract {open.Item.Id} requests {requested.Quantity} units of type {requested.Type}, but stacks[{index}] has fewer, another type or other attributes");
                if (stack.Quantity == requested.Quantity) acceptance.RequireEmptyItem(acceptor.Account, stack).MoveItem(acceptor.Account, stack.Id, new(terms.Issuer));
                else acceptance.RequireItemAndContents(acceptor.Account, stack).SplitItem(acceptor.Account, stack.Id, requested.Quantity, new(terms.Issuer));
            }
            return acceptance.AddPayments(acceptor.Account, terms.Issuer, terms.Currency, terms.Price)
                .AddPayments(open.Escrow.Account, acceptor.Account, terms.Currency, terms.Reward).EndContract(open, open.Contents, acceptor.Account);
        }

        /// <summary>Returns the goods and the reward to the issuer. Another actor can cancel only an exchange that has expired.</summary>
        public static Transaction MakeExchangeCancellation(Party actor, Contract open)
        {
            Exchange terms = GetTerms<Exchange>(open);
            Transaction cancellation = BeginStep(actor, open, "exchange_cancellation");
            if (actor.Account != terms.Issuer)
                cancellation.RequireTime(terms.ExpireTime ?? throw new ArgumentException($"actor is {actor.Account}, but contract {open.Item.Id} never expires and has issuer {terms.Issuer}"), null, terms);
            return cancellation.AddPayments(open.Escrow.Account, terms.Issuer, terms.Currency, terms.Reward).EndContract(open, open.Contents, terms.Issuer);
        }

        /// <summary>Puts the goods and the reward in escrow. It is rejected with code 415 if the goods are 10,000 items or more, contents included.</summary>
        public static Transaction MakeCourierOffer(Party issuer, Escrow escrow, Courier terms, params V1.Item[] goods)
        {
            if (goods.Length == 0 || terms.Deadline.GetValueOrDefault() == default)
                throw new ArgumentException("goods is empty or Deadline is null or the default value, expected at least one item and a time");
            RequireStepSize("acceptance", CountAcceptanceOperations(goods.Length, terms));
            RequireAmount("Collateral", terms.Collateral, terms.Currency);
            terms = terms.Copy();
            (terms.Issuer, terms.Recipient, terms.Shipment) = (issuer.Account, terms.Recipient == 0 ? issuer.Account : terms.Recipient, null);
            // The precondition makes the offer a draw, so that it commits only if its sender could cancel it.
            Transaction offer = new Transaction(issuer, "courier_offer").DrawOn(escrow.Account).RequireClaim(escrow.Account, ReservedClaimKey, 0);
            // The contract is filled in the issuer's account and then sent, so the offer moves as many items as the acceptance.
            Destination inside = offer.MintContract(new(issuer.Account, escrow.ContractType), TermsFormat.Encode(terms));
            return offer.AddGoods(issuer.Account, goods, inside).MintItem(new(terms.PackageType, 1), inside)
                .MoveItem(issuer.Account, inside.ContainerId, new(escrow.Account)).AddPayments(issuer.Account, escrow.Account, terms.Currency, terms.Reward);
        }

        /// <summary>Takes the collateral, and puts the package into the courier's container, or with 0 at the top level.</summary>
        public static Transaction MakeCourierAcceptance(Party courier, Contract open, ulong containerId = 0)
        {
            (Courier terms, ulong escrow) = (GetTerms<Courier>(open), open.Escrow.Account);
            (V1.Item? package, List<V1.Item> goods) = SplitContents(open, terms);
            if (package == null || goods.Count == 0) throw new ArgumentException($"contract {open.Item.Id} has been accepted or has ended");
            if (terms.Deadline == null) throw new ArgumentException($"contract {open.Item.Id} has no deadline");
            terms.Shipment = (courier.Account, package.Id, goods[0].Id, goods[0].Version + 1);
            Transaction acceptance = BeginStep(courier, open, "courier_acceptance").RequireTime(null, terms.Deadline, terms).SetAttributes(escrow, open.Item.Id, TermsFormat.Encode(terms, keepsDeadline: true));
            // Inside the contract, the package would put the goods one level deeper than the offer did.
            if (CountAcceptanceOperations(goods.Count, terms) <= MaxOperationCount) acceptance.MoveItem(escrow, package.Id, new(escrow));
            foreach (V1.Item item in goods) acceptance.MoveItem(escrow, item.Id, new(escrow, package.Id));
            return acceptance.MoveItem(escrow, package.Id, new(courier.Account, containerId)).AddPayments(courier.Account, escrow, terms.Currency, terms.Collateral);
        }

        /// <summary>Hands over the package. It is rejected with code 403 or 406 if that was opened or has been in another account, and with 406 from the deadline on.</summary>
        public static Transaction MakeCourierDelivery(Party courier, Contract open, V1.Item package)
        {
            Courier terms = GetTerms<Courier>(open);
            if (terms.Shipment is not { } shipment || shipment.Courier != courier.Account || shipment.PackageId != package.Id || package.Version == 0)
                throw new ArgumentException($"account {courier.Account} delivers item {package.Id} at version {package.Version}, but contract {open.Item.Id} has the shipment [{terms.Shipment}]");
            return BeginStep(courier, open, "courier_delivery").RequireTime(null, terms.Deadline, terms)
                .RequireItemAndContents(courier.Account, new() { Id = package.Id, Version = package.Version, ContentsVersion = 1 })
                .RequireItem(courier.Account, new() { Id = shipment.SealId, Version = shipment.SealVersion })
                .MoveItem(courier.Account, package.Id, new(terms.Recipient))
                .AddPayments(open.Escrow.Account, courier.Account, terms.Currency, terms.Reward, terms.Collateral).EndContract(open, open.Contents, terms.Issuer);
        }

        /// <summary>
        /// Gives the issuer the reward, with the goods if nobody has accepted them and otherwise with the collateral. Before the deadline,
        /// only the issuer can cancel a contract that nobody has accepted, and only the courier one that was accepted. A stored contract without a deadline never reaches it.
        /// </summary>
        public static Transaction MakeCourierCancellation(Party actor, Contract open)
        {
            Courier terms = GetTerms<Courier>(open);
            Transaction cancellation = BeginStep(actor, open, "courier_cancellation");
            if (actor.Account != (terms.Shipment?.Courier ?? terms.Issuer)) cancellation.RequireTime(terms.Deadline ?? DateTimeOffset.MaxValue, null, terms);
            (V1.Item? package, List<V1.Item> goods) = SplitContents(open, terms);
            if (package != null) cancellation.BurnStack(open.Escrow.Account, package.Id);
            return cancellation.AddPayments(open.Escrow.Account, terms.Issuer, terms.Currency, terms.Reward, terms.Shipment == null ? 0 : terms.Collateral)
                .EndContract(open, goods, terms.Issuer);
        }

        /// <summary>Burns the inputs and the fee of <paramref name="craft"/>, and puts tools, such as a blueprint, in escrow until the job ends.</summary>
        public static Transaction MakeJobStart(Party owner, Escrow escrow, Craft craft, DateTimeOffset? finishTime, params V1.Item[] tools)
        {
            RequireStacks("Outputs", craft.Outputs);
            RequireStepSize("delivery", craft.Outputs.Count + tools.Length + 1);
            var start = new Transaction(owner, "job_start");
            foreach ((ulong itemId, long quantity) in craft.Inputs) start.BurnItem(owner.Account, itemId, quantity);
            if (craft.Fee != 0) start.BurnMoney(owner.Account, craft.Currency, craft.Fee);
            var terms = new Job { Owner = owner.Account, Outputs = { craft.Outputs }, FinishTime = finishTime };
            return start.AddGoods(owner.Account, tools, start.MintContract(escrow, TermsFormat.Encode(terms)));
        }

        /// <summary>Mints the outputs for the owner and returns the tools. It is rejected with code 406 before the finish time.</summary>
        public static Transaction MakeJobDelivery(Party actor, Contract open)
        {
            Job terms = GetTerms<Job>(open);
            Transaction delivery = BeginStep(actor, open, "job_delivery").RequireTime(terms.FinishTime, null, terms);
            foreach (ItemStack output in terms.Outputs) delivery.MintItem(output, new(terms.Owner));
            return delivery.EndContract(open, open.Contents, terms.Owner);
        }

        /// <summary>Returns the tools, but not the inputs. <paramref name="ownerEpoch"/> is the owner's lease, or 0 for a service.</summary>
        public static Transaction MakeJobCancellation(ulong ownerEpoch, Contract open)
        {
            ulong owner = GetTerms<Job>(open).Owner;
            return BeginStep(new(owner, ownerEpoch), open, "job_cancellation").EndContract(open, open.Contents, owner);
        }

        private static T GetTerms<T>(Contract open) where T : ContractTerms =>
            open.GetTerms() as T ?? throw new ArgumentException($"contract {open.Item.Id} is no {typeof(T).Name} contract");

        // Returns the inside of the new contract.
        private static Destination MintContract(this Transaction transaction, Escrow escrow, byte[] attributes) =>
            new(escrow.Account, transaction.MintItem(new(escrow.ContractType, 1, attributes), new(escrow.Account)).ReferToCreatedItem());

        private static Transaction AddGoods(this Transaction transaction, ulong issuer, V1.Item[] goods, Destination inside)
        {
            foreach (V1.Item item in goods) transaction.RequireItemAndContents(issuer, item).MoveItem(issuer, item.Id, inside);
            return transaction;
        }

        // The ledger adds the amounts up without overflow.
        private static Transaction AddPayments(this Transaction transaction, ulong payer, ulong payee, uint currency, params long[] amounts)
        {
            foreach (long amount in amounts.Where(amount => amount != 0 && payer != payee)) transaction.Pay(payer, payee, currency, amount);
            return transaction;
        }

        private static Transaction BeginStep(Party actor, Contract open, string kind) =>
            new Transaction(actor, kind).DrawOn(open.Escrow.Account).RequireItemAndContents(open.Escrow.Account, open.Item);

        private static Transaction EndContract(this Transaction step, Contract open, IEnumerable<V1.Item> contents, ulong recipient)
        {
            foreach (V1.Item item in contents) step.MoveItem(open.Escrow.Account, item.Id, new(recipient));
            return step.BurnStack(open.Escrow.Account, open.Item.Id);
        }

        // Only a contract that has not been accepted has a package. The goods have changed accounts, so none of them has version 1.
        private static (V1.Item? Package, List<V1.Item> Goods) SplitContents(Contract open, Courier terms)
        {
            V1.Item? package = open.Contents.FirstOrDefault(item => item.Version == 1 && item.Type == terms.PackageType);
            return (package, open.Contents.Where(item => item != package).ToList());
        }

        private static int CountPayments(params long[] amounts) => amounts.Count(amount => amount != 0);

        // Includes the update of the terms and two moves of the package.
        private static int CountAcceptanceOperations(int goodsCount, Courier terms) => goodsCount + CountPayments(terms.Collateral) + 3;

        private static void RequireStepSize(string step, int operationCount)
        {
            if (operationCount > MaxOperationCount) throw new ArgumentException($"the contract's {step} would have {operationCount} operations, expected at most {MaxOperationCount}");
        }

        private static void RequireAmount(string name, long amount, uint currency)
        {
            if (amount < 0 || amount > 0 && currency == 0) throw new ArgumentException($"{name} is {amount} in currency {currency}, expected 0, or a positive amount and a currency");
        }

        private static void RequireStacks(string name, List<ItemStack> stacks)
        {
            int index = stacks.FindIndex(stack => stack.Type == 0 || stack.Quantity <= 0);
            if (index >= 0) throw new ArgumentException($"{name}[{index}] has type {stacks[index].Type} and quantity {stacks[index].Quantity}, expected positive values");
        }
    }
}
