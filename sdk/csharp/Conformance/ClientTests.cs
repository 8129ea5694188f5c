using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Reflection;
using System.Threading;
using System.Threading.Tasks;
using Meridian.Protobuf;

namespace Meridian.Conformance
{
    /// <summary>Tests what only the C# SDK has: its codec, its threads and its exceptions. The conformance suite runs it against a cluster.</summary>
    internal sealed class ClientTests
    {
        private readonly string _clusterDirectory;
        // The tests use the 1,000 accounts from this one, which must be empty.
        private readonly ulong _firstAccount;

        public ClientTests(string clusterDirectory, ulong firstAccount) => (_clusterDirectory, _firstAccount) = (clusterDirectory, firstAccount);

        public void RunTests()
        {
            TestCodecKeepsEveryLengthAndRefusesTruncation();
            TestInvalidInputThrows();
            TestSameObjectIsTheSameAction();
            TestHandlersRunOnTheCallersThreadWhileOthersSubmit();
            TestHandlersOutlastAnException();
            TestGapReplacesNotificationsBeyondTheLimit();
            TestDisposeEndsTheThreadsOfAHandshake();
        }

        private static void ExpectEqual<T>(T actual, T expected)
        {
            if (!EqualityComparer<T>.Default.Equals(actual, expected)) throw new InvalidOperationException($"value {actual}, expected {expected}");
        }

        private static T ExpectException<T>(Action action) where T : Exception
        {
            try
            {
                action();
            }
            catch (T error)
            {
                return error;
            }
            throw new InvalidOperationException($"no exception, expected {typeof(T)}");
        }

        private static void RunUntil(Client client, Func<bool> condition)
        {
            for (var watch = Stopwatch.StartNew(); !condition(); Thread.Sleep(1))
            {
                if (watch.Elapsed.TotalSeconds > 30) throw new TimeoutException();
                client.RunHandlers();
                client.Flush();
            }
        }

        private static V1.Request MakeGrant(ulong account) => new Transaction(new Party(account), "grant").MintMoney(account, 1, 1).Request;

        private static long ReadBalance(Client client, ulong account) =>
            client.CallAsync(Requests.MakeRead(null, new V1.AccountQuery { Account = account, Wallets = true })).Result.RequireCommit().Read!.Accounts[0].Wallets[0].Balance;

        private static void TestCodecKeepsEveryLengthAndRefusesTruncation()
        {
            foreach (int length in Enumerable.Range(0, 300).Concat(Enumerable.Range(16_360, 40)).Append(1 << 21))
            {
                var transaction = new V1.Transaction { Kind = "\u00e9", Metadata = new byte[length], RelatedAccounts = { ulong.MaxValue } };
                byte[] encoded = new V1.Request { Action = new() { Transaction = transaction } }.ToByteArray();
                V1.Transaction decoded = Message.Parse<V1.Request>(encoded).Action!.Transaction!;
                ExpectEqual((decoded.Kind, decoded.Metadata.Length, decoded.RelatedAccounts.Single()), ("\u00e9", length, ulong.MaxValue));
                ExpectException<InvalidDataException>(() => Message.Parse<V1.Request>(encoded.Take(encoded.Length - 1).ToArray()));
            }
            ExpectEqual(new V1.Request { Action = new(), Read = new() }.Action, null);
        }

        private Credentials LoadCredentials(string role) => Credentials.Load(Path.Combine(_clusterDirectory, role + ".json"));

        private void TestInvalidInputThrows()
        {
            foreach (string text in new[] { "", "token", "{\"token\": x}" }) ExpectException<FormatException>(() => Credentials.Parse(text));
            foreach (var options in new ClientOptions[] { new() { PreferredAddress = "127.0.0.1:65536" }, new() { RequestTimeout = TimeSpan.Zero }, new() { MaxPendingCount = 0 } })
                ExpectException<ArgumentException>(() => new Client(LoadCredentials("service"), options).Dispose());
            using var client = new Client(LoadCredentials("instance"));
            ExpectException<ArgumentException>(() => client.Submit(new V1.Request(), _ => { }));
            ExpectException<ArgumentException>(() => client.OpenSessionAsync(new SessionOptions { OnGap = _ => { } }));
        }

        private void TestSameObjectIsTheSameAction()
        {
            using var client = new Client(LoadCredentials("service"), new ClientOptions { MaxPendingCount = 1 });
            V1.Request accepted = MakeGrant(_firstAccount), refused = MakeGrant(_firstAccount);
            client.Submit(accepted, result => result.RequireCommit());
            ExpectEqual(ExpectException<SubmitException>(() => client.Submit(refused, _ => { })).Code, V1.Code.Overloaded);
            ExpectEqual(refused.Action!.RequestId.Length, 0);
            RunUntil(client, () => client.PendingCount == 0);
            client.CallAsync(accepted).Result.RequireCommit();
            ExpectEqual(ReadBalance(client, _firstAccount), 1);
        }

        private void TestHandlersRunOnTheCallersThreadWhileOthersSubmit()
        {
            const int CallCount = 800;
            using var client = new Client(LoadCredentials("service"));
            (int gameThread, int resultCount) = (Environment.CurrentManagedThreadId, 0);
            Task submitting = Task.Run(() => Parallel.For(0, CallCount, _ => client.Submit(MakeGrant(_firstAccount + 1), result =>
            {
                ExpectEqual((result.Outcome, Environment.CurrentManagedThreadId), (Outcome.Committed, gameThread));
                resultCount++;
            })));
            RunUntil(client, () => resultCount == CallCount);
            submitting.Wait();
            ExpectEqual((ReadBalance(client, _firstAccount + 1), client.PendingCount), (CallCount, 0));
        }

        private void TestHandlersOutlastAnException()
        {
            var client = new Client(LoadCredentials("service"));
            client.Submit(MakeGrant(_firstAccount + 2), result => result.RequireCommit());
            for (int count = 0; count < 3; count++) client.Submit(MakeGrant(_firstAccount + 2), _ => { });
            client.Dispose();
            ExpectEqual(ExpectException<CallException>(() => client.RunHandlers()).Result.Outcome, Outcome.Unknown);
            ExpectEqual((client.RunHandlers(TimeSpan.Zero), client.RunHandlers()), (1, 2));
        }

        private void TestDisposeEndsTheThreadsOfAHandshake()
        {
            for (int delayMs = 0; delayMs < 20; delayMs++)
            {
                var client = new Client(LoadCredentials("service"));
                Thread.Sleep(delayMs);
                client.Dispose();
                object loop = typeof(Client).GetProperty("Loop", BindingFlags.Instance | BindingFlags.NonPublic).GetValue(client);
                var workers = (List<Thread>)loop.GetType().GetField("_workers", BindingFlags.Instance | BindingFlags.NonPublic).GetValue(loop);
                ExpectEqual(workers.Count(worker => worker.IsAlive), 0);
            }
        }

        private void TestGapReplacesNotificationsBeyondTheLimit()
        {
            for (ulong firstAccount = _firstAccount + 100; !CheckOverflowGap(firstAccount);) firstAccount += 2;
        }

        // Returns false if the node reported a gap for the account, as after a change of leader, which may replace the notification.
        private bool CheckOverflowGap(ulong account)
        {
            using Client instance = new(LoadCredentials("instance")), service = new(LoadCredentials("service"));
            (string events, bool hasNodeGap) = ("", false);
            Session session = instance.OpenSessionAsync(new SessionOptions
            {
                Location = account + 1,
                OnNotification = _ => events += "N",
                OnGap = gap =>
                {
                    if (gap.Ranges.Count == 1 && gap.Ranges[0] is { First: 0, Last: (1 << 14) - 1 }) events += gap.Contains(account) ? "G" : "?";
                    else hasNodeGap |= gap.Contains(account);
                },
                MaxQueuedNotificationCount = 0,
            }).Result;
            session.CallAsync(Requests.MakeCheckout(account, new())).Result.RequireCommit();
            service.CallAsync(MakeGrant(account)).Result.RequireCommit();
            RunUntil(instance, () => events.Length > 0 || hasNodeGap);
            if (hasNodeGap) return false;
            ExpectEqual((events, session.CloseAsync().Result.Outcome, session.IsLive), ("G", Outcome.Committed, false));
            return true;
        }
    }
}
