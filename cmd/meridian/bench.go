package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/bench/runner"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// defaultClockError is the assumed difference between the clocks of several workers.
const defaultClockError = 100 * time.Millisecond

type benchFlags struct {
	siteRoundTrips           []string
	options                  runner.Options
	remote                   runner.Remote
	rate, scale, storedScale float64
	duration                 time.Duration
	nodeCount, shardCount    int
	ledgerCPUs, botCPUs      string
	findMax, json            bool
}

func newBenchCommand() *cobra.Command {
	f := &benchFlags{}
	command := &cobra.Command{
		Use:   "bench NAME_OR_FILE",
		Short: "Run a workload, verify its record and report its figures",
		Long: "Starts a local cluster (or uses --address), loads the world, runs the bots and the faults, verifies\n" +
			"the record, audits the ledger and cleans up. Exits with status 1 on a violation.\n\n" +
			"Built-in workloads: " + strings.Join(workload.ListNames(), ", "),
		Example: "  meridian bench peak --scale 0.01 --duration 20s\n  meridian bench peak --find-max --json",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return f.run(command, arguments[0]) },
	}
	flags, options, remote := command.Flags(), &f.options, &f.remote
	flags.SortFlags = false
	flags.Float64Var(&f.rate, "rate", 0, "actions per second (default: the workload's, times --scale)")
	flags.DurationVar(&f.duration, "duration", 0, "length of the run; a shorter one compresses the fault schedule (default: the workload's)")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the bots (default: random)")
	flags.Float64Var(&f.scale, "scale", 1, "multiplies the population and the rates")
	flags.Float64Var(&f.storedScale, "stored-scale", 1, "multiplies only the stored items and wallets; 10 is the full world")
	flags.BoolVar(&f.findMax, "find-max", false, "search, from --rate, for the highest rate within the latency limit")
	flags.BoolVar(&options.WithOperations, "with-operations", false, "also follow the feed, archive the history, take a full and a continuous backup and poll the status")
	flags.BoolVar(&options.WithContinuousBackup, "with-continuous-backup", false, "also keep a continuous backup, as --with-operations does")
	flags.BoolVar(&options.WithNotifications, "with-notifications", false, "subscribe every instance, and measure the delay of its notifications")
	flags.BoolVar(&options.WithCatalog, "with-catalog", false, "publish a catalog with a rule for each commodity")
	flags.BoolVar(&f.json, "json", false, "print the report as one JSON object")
	flags.IntVar(&f.nodeCount, "nodes", 0, "nodes of the local cluster (default: the workload's)")
	flags.IntVar(&f.shardCount, "shards", 0, "shards of the local cluster (default: the workload's)")
	flags.IntVar(&options.MachineCount, "machines", 0, "machines that the local nodes declare (default: one for each node)")
	flags.IntVar(&options.ReplicaCount, "replicas", 3, "replicas of each shard of the local cluster")
	flags.DurationVar(&options.RoundTrip, "round-trip", 0, "delay every link of the local cluster, the clients' too, by this round trip")
	flags.StringSliceVar(&f.siteRoundTrips, "site-round-trip", nil, "the round trip between two sites of the local cluster, such as near/far=70ms; the bots are in the first site")
	flags.StringArrayVar(&options.NodeArguments, "node-argument", nil, "an argument for each local node; repeatable")
	flags.StringVar(&f.ledgerCPUs, "ledger-cpus", "", "CPUs of the local nodes, such as 0-23 (default: three quarters of 8 or more)")
	flags.StringVar(&f.botCPUs, "bot-cpus", "", "CPUs of the bots (default: a quarter of 8 or more; all with --address)")
	flags.IntVar(&options.BotProcessCount, "bot-processes", 0, "number of bot processes (default: one for each CPU of the bots)")
	flags.StringVar((*string)(&options.Protocol), "protocol", "framed", "protocol of the bots: framed or grpc")
	flags.StringVar(&options.Directory, "dir", "", "parent directory of the local cluster's data (default: the temporary directory)")
	flags.StringVar(&options.RecordDirectory, "record-dir", "", "parent directory of the bots' records (default: /dev/shm if it has room)")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "directory that receives profiles of the local nodes and the bots")
	flags.BoolVar(&options.Keep, "keep", false, "keep the data, logs and records")
	flags.BoolVar(&options.SkipVerification, "skip-verification", false, "write no record and omit the checker, for profiling and very long runs; the audit still runs")
	flags.StringSliceVar(&remote.Addresses, "address", nil, "use the running cluster with these client addresses")
	flags.StringVar(&remote.ClusterDirectory, "cluster-dir", "", "use the running cluster whose credentials are in this directory (default with --address: "+clusterdir.DefaultPath+")")
	flags.BoolVar(&remote.SkipImport, "skip-import", false, "the running cluster already holds this workload's world")
	flags.IntVar(&remote.WorkerIndex, "worker-index", 0, "this worker's index, from 0")
	flags.IntVar(&remote.WorkerCount, "worker-count", 1, "number of workers that share the load on a running cluster")
	flags.StringVar(&remote.CoordinatorAddress, "coordinator", "", "host:port on which worker 0 collects the other workers' results")
	flags.DurationVar(&remote.ClockError, "clock-error", 0, "bound on the difference between the workers' clocks (default: 100ms with several workers)")
	return command
}

func (f *benchFlags) run(command *cobra.Command, name string) (err error) {
	options := f.options
	options.Log = command.ErrOrStderr()
	if !command.Flags().Changed("seed") {
		options.Seed = uint64(rand.Uint32())
	}
	var errs [4]error
	options.Workload, errs[0] = f.loadWorkload(command, name)
	options.Remote, errs[1] = f.findRemote(command)
	options.LedgerCPUs, errs[2] = runner.ParseCPUList(f.ledgerCPUs)
	options.BotCPUs, errs[3] = runner.ParseCPUList(f.botCPUs)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	runBenchmark := runner.Run
	if f.findMax {
		runBenchmark = runner.FindMax
	}
	report, err := runBenchmark(command.Context(), options)
	if err != nil {
		return err
	}
	if f.json {
		return errors.Join(printJSON(command, report), report.Err())
	}
	return errors.Join(report.PrintCalls(command.OutOrStdout()), report.PrintSummary(command.OutOrStdout()), report.Err())
}

func (f *benchFlags) loadWorkload(command *cobra.Command, name string) (*workload.Workload, error) {
	if !(f.scale > 0 && f.scale <= 100) {
		return nil, fmt.Errorf("--scale is %g, expected above 0 and at most 100", f.scale)
	}
	if !(f.storedScale >= 0 && f.storedScale <= 100) {
		return nil, fmt.Errorf("--stored-scale is %g, expected 0 to 100", f.storedScale)
	}
	loaded, err := workload.Load(name)
	if err != nil {
		return nil, err
	}
	loaded.Scale(f.scale)
	loaded.ScaleStoredAccounts(f.storedScale)
	isSet := command.Flags().Changed
	if isSet("rate") {
		loaded.Rate = f.rate
	}
	if isSet("duration") {
		loaded.SetDuration(f.duration)
	}
	if isSet("nodes") {
		loaded.Cluster.Nodes = f.nodeCount
	}
	if isSet("shards") {
		loaded.Cluster.Shards = f.shardCount
	}
	for _, setting := range f.siteRoundTrips {
		if err := loaded.Cluster.SetRoundTrip(setting); err != nil {
			return nil, err
		}
	}
	return loaded, nil
}

// findRemote returns nil if the flags ask for a local cluster.
func (f *benchFlags) findRemote(command *cobra.Command) (_ *runner.Remote, err error) {
	remote, isSet := &f.remote, command.Flags().Changed
	if len(remote.Addresses) == 0 && remote.ClusterDirectory == "" {
		for _, name := range []string{"skip-import", "worker-index", "worker-count", "coordinator", "clock-error"} {
			if isSet(name) {
				return nil, fmt.Errorf("--%s needs --address or --cluster-dir", name)
			}
		}
		return nil, nil
	}
	remote.ClusterDirectory = cmp.Or(remote.ClusterDirectory, clusterdir.DefaultPath)
	if len(remote.Addresses) == 0 {
		credentials, err := (&connectionFlags{clusterDirectory: remote.ClusterDirectory}).loadCredentials()
		if err != nil {
			return nil, err
		}
		remote.Addresses = credentials.Addresses
	}
	if remote.WorkerCount > 1 && !isSet("clock-error") {
		remote.ClockError = defaultClockError
	}
	return remote, err
}
