using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Meridian.Conformance
{
    /// <summary>Runs the commands of the conformance suite, one JSON object on each line of the standard input, in a game loop.</summary>
    internal sealed class Driver
    {
        private Client? _client;
        private Session? _session;

        private Client Client => _client ?? throw new InvalidOperationException("there is no client");

        private static void Main(string[] arguments)
        {
            if (arguments.FirstOrDefault() == "--test") new ClientTests(arguments[1], ulong.Parse(arguments[2], null)).RunTests();
            else RunCommands();
            // Mono 6.8 can hang on a return from Main just after any use of the thread pool (journal/design/engine-sdks.md).
            Environment.Exit(0);
        }

        private static void RunCommands()
        {
            using var commands = new BlockingCollection<Line>();
            var reader = new Thread(() =>
            {
                using var input = new StreamReader(Console.OpenStandardInput());
                while (input.ReadLine() is { } text) commands.Add(Line.Parse(text));
                commands.CompleteAdding();
            });
            reader.Start();
            (var driver, var answers) = (new Driver(), new List<Task>());
            while (!commands.IsCompleted)
            {
                bool hasCommand = commands.TryTake(out Line command, 2);
                driver._client?.RunHandlers();
                if (hasCommand) answers.Add(driver.AnswerCommandAsync(command));
            }
            driver._client?.Dispose();
            Task.WaitAll(answers.ToArray());
            reader.Join();
        }

        private static Line DescribeResult(Result result, bool omitsRequest = false) => new()
        {
            outcome = result.Outcome.ToString().ToLowerInvariant(),
            attempt_count = result.AttemptCount,
            response = Line.Encode(result.Response),
            request = omitsRequest ? null : Line.Encode(result.MakeRetry()),
        };

        private async Task AnswerCommandAsync(Line command)
        {
            try
            {
                if (command.name == "submit") SubmitRequest(command);
                else (await RunCommandAsync(command)).Write(command.id);
            }
            catch (Exception error) when (error is CallException or SubmitException or ArgumentException or IOException)
            {
                new Line { error = error.Message }.Write(command.id);
            }
            catch (Exception error)
            {
                Environment.FailFast(error.ToString());
            }
        }

        private void SubmitRequest(Line command)
        {
            var request = Line.Decode<V1.Request>(command.request);
            if (command.metadata_bytes > 0)
            {
                byte[] metadata = request.Action!.Transaction!.Metadata = new byte[command.metadata_bytes];
                for (int index = 0; index < metadata.Length; index++) metadata[index] = (byte)(index % 251);
            }
            void WriteResult(Result result) => DescribeResult(result, command.metadata_bytes > 0).Write(command.id);
            if (_session == null) Client.Submit(request, WriteResult);
            else _session.Submit(request, WriteResult);
        }

        private async Task<Line> RunCommandAsync(Line command)
        {
            var reply = new Line { ids = new List<ulong>() };
            switch (command.name)
            {
                case "connect": await ConnectClientAsync(command.options!); break;
                case "flush": Client.Flush(); break;
                case "close": Client.Dispose(); break;
                case "get_address": reply.address = Client.Address; break;
                case "resolve": return DescribeResult(await Client.CallAsync(Requests.MakeResolve(Line.Decode<V1.Request>(command.request).Action!)));
                case "open_session":
                    _session = await Client.OpenSessionAsync(MakeSessionOptions(command));
                    reply.ids.AddRange(_session.UnconfirmedShards.Select(shard => (ulong)shard));
                    break;
                case "close_session": return DescribeResult(await _session!.CloseAsync());
                case "list_items":
                    var query = new V1.AccountQuery { Account = command.account, ItemType = command.item_type };
                    await Client.ListItemsAsync(query, page => reply.ids.AddRange(page.Items.Select(item => item.Id)));
                    break;
                case "list_provenance":
                    await Client.ListProvenanceAsync(Line.Decode<V1.GetProvenance>(command.request), page => reply.ids.AddRange(page.Records.Select(record => record.TransactionId)));
                    break;
                case "build_requests": reply.requests = Builders.BuildRequests().ToDictionary(entry => entry.Key, entry => Line.Encode(entry.Value)); break;
                case "build_contract_offers": reply.requests = ContractBuilders.BuildOffers(); break;
                case "build_contract_steps":
                    reply.requests = ContractBuilders.BuildSteps(await Client.ReadContractAsync(new(command.account, ContractBuilders.ContractType), command.ids![0]));
                    break;
                case "measure_cpu": reply.cpu_microseconds = MeasureCpu(command); break;
                default: throw new ArgumentException($"unknown command {command.name}");
            }
            return reply;
        }

        private Task<string> ConnectClientAsync(Line.Options settings)
        {
            var options = new ClientOptions { PreferredAddress = settings.preferred_address, DisableRouting = settings.disable_routing, MaxAttemptCount = settings.max_attempt_count };
            if (settings.failover_timeout_ms != 0) options.FailoverTimeout = TimeSpan.FromMilliseconds(settings.failover_timeout_ms);
            if (settings.request_timeout_ms != 0) options.RequestTimeout = TimeSpan.FromMilliseconds(settings.request_timeout_ms);
            if (settings.max_pending_count != 0) options.MaxPendingCount = settings.max_pending_count;
            _client = new Client(Credentials.Load(settings.credentials_path!), options);
            return _client.WaitUntilConnectedAsync();
        }

        private static SessionOptions MakeSessionOptions(Line command) => new()
        {
            Location = command.account,
            Timeout = TimeSpan.FromMilliseconds(command.timeout_ms),
            AcceptPartialFence = command.accepts_partial_fence,
            OnLeaseLost = lease => new Line { name = "lease_lost", account = lease.Account, epoch = lease.Epoch }.Write(),
            OnRevoked = error => new Line { name = "revoked", code = (int)error.Code }.Write(),
            OnNotification = command.subscribes ? notification => new Line { name = "notification", response = Line.Encode(notification) }.Write() : null,
            OnGap = command.subscribes ? gap => new Line { name = "gap", ids = command.ids?.FindAll(gap.Contains) }.Write() : null,
        };

        private long MeasureCpu(Line command)
        {
            TimeSpan startTime = Process.GetCurrentProcess().TotalProcessorTime;
            for (int tick = 0; tick < command.tick_count || Client.PendingCount > 0; tick++)
            {
                Client.RunHandlers();
                for (ulong account = command.account; tick < command.tick_count && account < command.account + command.call_count; account++)
                    Client.Submit(new Transaction(new Party(account), "grant").MintMoney(account, 1, 1).Request, result => result.RequireCommit());
                Client.Flush();
                Thread.Sleep(20);
            }
            return (Process.GetCurrentProcess().TotalProcessorTime - startTime).Ticks / 10;
        }
    }
}
