// A small simulation instance. A miner sells ore to a buyer's resting order, and loses a ship. Nothing in a tick blocks.
//
//   dotnet GameServer.dll PATH_OF_INSTANCE_CREDENTIALS
using System;
using System.Threading;
using Meridian;
using V1 = Meridian.V1;

internal sealed class GameServer
{
    // The game chooses its own identifiers.
    private const ulong Location = 30000144, MinerAccount = 1021, BuyerAccount = 1022;
    private const uint Currency = 1, OreType = 36, ShipType = 587, WreckType = 900;
    private const long OreQuantity = 100, OrePrice = 5;

    private static readonly TimeSpan TickInterval = TimeSpan.FromMilliseconds(50), HandlerBudget = TimeSpan.FromMilliseconds(2);

    private readonly Client _ledger;
    private readonly Session _session;
    // Is 0 until the buyer has logged in.
    private ulong _buyerEpoch;
    private bool _isOrderOpen;

    // A Unity script awaits these two tasks in Start.
    private GameServer(Client ledger)
    {
        _ledger = ledger;
        ledger.WaitUntilConnectedAsync().GetAwaiter().GetResult();
        _session = ledger.OpenSessionAsync(new SessionOptions
        {
            Location = Location,
            OnLeaseLost = lease => throw new InvalidOperationException($"lost the lease of account {lease.Account}"),
            OnRevoked = error => throw new InvalidOperationException($"the session has ended: {error.Message}"),
            OnNotification = ShowFills,
            OnGap = ReloadOrders,
        }).GetAwaiter().GetResult();
    }

    // Mono 6.8 can hang on a return from Main just after any use of the thread pool.
    private static void Main(string[] arguments) => Environment.Exit(RunServer(arguments));

    private static int RunServer(string[] arguments)
    {
        try
        {
            if (arguments.Length != 1) throw new ArgumentException("usage: GameServer.dll PATH_OF_INSTANCE_CREDENTIALS");
            using var ledger = new Client(Credentials.Load(arguments[0]));
            new GameServer(ledger).RunTicks();
            return 0;
        }
        catch (Exception error)
        {
            Console.Error.WriteLine(error.Message);
            return 1;
        }
    }

    private static V1.PlaceOrder MakeOreOrder(V1.Side side, ulong itemId = 0) =>
        new() { Commodity = OreType, Side = side, Price = OrePrice, Quantity = OreQuantity, ItemId = itemId };

    private void RunTicks()
    {
        LogIn(BuyerAccount, buyer =>
        {
            _buyerEpoch = buyer.Epoch;
            BuyOre(buyer);
        });
        while (_ledger.PendingCount > 0 || _isOrderOpen)
        {
            // In Unity, Update runs the handlers and LateUpdate flushes.
            _ledger.RunHandlers(HandlerBudget);
            _ledger.Flush();
            Thread.Sleep(TickInterval);
        }
        // Closing the session ends its leases, which returns the items to their owners.
        Console.WriteLine($"closed the session: {_session.CloseAsync().GetAwaiter().GetResult()}");
    }

    // Calls onCommit in a later tick, once the action is durable. Only then may the game show it.
    private void SubmitAction(V1.Request request, Action<V1.ActionResult> onCommit) => _session.Submit(request, result =>
    {
        // The action may have committed. Resolving it gives its result, or ensures that it never commits.
        if (result.Outcome == Outcome.Unknown) SubmitAction(result.MakeResolve(), onCommit);
        else onCommit(result.RequireCommit().Action!); // After a rejection, a game undoes its prediction instead.
    });

    private void LogIn(ulong account, Action<Party> onLogin) =>
        SubmitAction(Requests.MakeCheckout(account, new() { AllItems = true }), lease => onLogin(new Party(account, lease.Epoch)));

    // Calls in flight are unordered, so each step waits for the one that it depends on.
    private void BuyOre(Party buyer) =>
        SubmitAction(new Transaction(buyer, "bounty").MintMoney(buyer.Account, Currency, OreQuantity * OrePrice).Request, _ =>
            SubmitAction(Requests.MakePlaceOrder(buyer, MakeOreOrder(V1.Side.Buy)), placed =>
            {
                _isOrderOpen = placed.Order!.RestingQuantity > 0;
                LogIn(MinerAccount, miner =>
                {
                    MineOre(miner);
                    LoseShip(miner);
                });
            }));

    private void MineOre(Party miner) => SubmitAction(Mechanics.MakeLoot(miner, new ItemStack(OreType, OreQuantity)).Request, mined =>
    {
        Console.WriteLine($"mined item {mined.CreatedItemIds[0]}");
        SubmitAction(Requests.MakePlaceOrder(miner, MakeOreOrder(V1.Side.Sell, mined.CreatedItemIds[0])),
            sale => Console.WriteLine($"sold ore for {sale.Order!.MoneyChange}"));
    });

    private void LoseShip(Party pilot)
    {
        Transaction launch = new Transaction(pilot, "launch").MintItem(new ItemStack(ShipType, 1), new Destination(pilot.Account));
        launch.MintItem(new ItemStack(OreType, 5), new Destination(pilot.Account, launch.ReferToCreatedItem()));
        SubmitAction(launch.Request, ship =>
        {
            var kill = new Kill { HullId = ship.CreatedItemIds[0], DestroysRemainder = true, Location = Location, WreckType = WreckType };
            kill.DroppedUnits.Add((ship.CreatedItemIds[1], 2));
            SubmitAction(Mechanics.MakeKill(pilot, kill).Request, wreck => Console.WriteLine($"destroyed ship, wreck {wreck.CreatedItemIds[0]}"));
        });
    }

    private void ShowFills(V1.Notification notification)
    {
        foreach (V1.Effect fill in notification.Effects.FindAll(effect => effect.Type == V1.EffectType.FillReported))
        {
            Console.WriteLine($"account {notification.Account} traded {fill.Quantity} units at {fill.Price}");
            if (fill.RemainingQuantity == 0) _isOrderOpen = false;
        }
    }

    // After a gap, a read replaces the notifications that may be missing.
    private void ReloadOrders(Gap gap)
    {
        if (_buyerEpoch == 0 || !gap.Contains(BuyerAccount)) return;
        _ledger.Submit(Requests.MakeRead(null, new V1.AccountQuery { Account = BuyerAccount, Status = true, Orders = true }), result =>
        {
            if (result.Outcome == Outcome.Unknown) ReloadOrders(gap);
            else ApplyView(result.RequireCommit().Read!.Accounts[0]);
        });
    }

    private void ApplyView(V1.AccountView view)
    {
        if (view.Status?.Session == null || view.Status.Epoch != _buyerEpoch) throw new InvalidOperationException($"lost the lease of account {BuyerAccount}");
        if (view.Orders.Count == 0) _isOrderOpen = false;
    }
}
