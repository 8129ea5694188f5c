package checker_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

const (
	callerCount = 24
	// Every compensation mints ticketAmount of ticketCurrency.
	ticketCurrency, ticketAmount = 3, 25
)

// credentialsByRole describes the credentials files that a new cluster has.
var credentialsByRole = map[string]*meridianv1.Credential{
	"instance": {Name: "instance", Role: meridianv1.Role_ROLE_INSTANCE},
	"service":  {Name: "service", Role: meridianv1.Role_ROLE_SERVICE},
	"operator": {Name: "operator", Role: meridianv1.Role_ROLE_OPERATOR},
}

// trafficRun is the random callers, and an operator who runs `meridian compensate`. Each role has its own record file.
type trafficRun struct {
	world                             *randomWorld
	clusterDirectory, recordDirectory string
	recordPaths                       []string
	stopCallers                       func()
	// binaryMutex is held while binary runs.
	binaryMutex sync.Mutex
	binary      string
	// ticketStartTimes holds the time before the first command for each ticket.
	ticketStartTimes map[string]time.Time
	// kindCounts describes the history, once finish has run.
	kindCounts map[string]int
}

func (r *trafficRun) createRecord(t *testing.T, name string) *os.File {
	t.Helper()
	file, err := os.OpenFile(filepath.Join(r.recordDirectory, name+".record"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	r.recordPaths = append(r.recordPaths, file.Name())
	return file
}

func startTraffic(t *testing.T, clusterDirectory, recordDirectory, binary string) *trafficRun {
	t.Helper()
	return startWorldTraffic(t, newRandomWorld(), clusterDirectory, recordDirectory, binary)
}

func startWorldTraffic(t *testing.T, world *randomWorld, clusterDirectory, recordDirectory, binary string) *trafficRun {
	t.Helper()
	run := &trafficRun{world: world, clusterDirectory: clusterDirectory, recordDirectory: recordDirectory, binary: binary, ticketStartTimes: map[string]time.Time{}}
	recorders := map[string]*client.Recorder{}
	for role := range credentialsByRole {
		recorders[role] = client.NewRecorder(run.createRecord(t, role))
	}
	running, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	run.stopCallers = func() {
		stop()
		callers.Wait()
	}
	for index := range callerCount {
		dial := func(role string) *client.Client {
			options := client.Options{Recorder: recorders[role], RequestTimeout: 2 * time.Second}
			if index%3 == 0 {
				options.Retry.MaxAttemptCount = 1 // These callers leave outcomes unknown.
			}
			return dialCluster(t, clusterDirectory, role, options)
		}
		caller := &randomCaller{
			world: run.world, random: rand.New(rand.NewPCG(*trafficSeed, uint64(index))),
			instance: dial("instance"), service: dial("service"), operator: dial("operator"),
		}
		callers.Go(func() {
			for running.Err() == nil {
				caller.sendRandomCall(t.Context())
			}
		})
	}
	callers.Go(func() {
		for random, index := rand.New(rand.NewPCG(*trafficSeed, callerCount+1)), 0; running.Err() == nil; index++ {
			run.compensateTicket(t.Context(), random, index/2)
		}
	})
	return run
}

// compensateTicket runs concurrent commands for one ticket. Some repeat an account, and some name another by
// mistake. Only the last of each third ticket declares its account.
func (r *trafficRun) compensateTicket(ctx context.Context, random *rand.Rand, ticketNumber int) {
	r.binaryMutex.Lock()
	defer r.binaryMutex.Unlock()
	if ticket := "SUP-" + strconv.Itoa(ticketNumber); r.ticketStartTimes[ticket].IsZero() {
		r.ticketStartTimes[ticket] = time.Now()
	}
	var commands sync.WaitGroup
	for index, prefix := range []string{"SUP-", "sup-", "Sup-"} {
		command := exec.CommandContext(ctx, r.binary, "compensate", strconv.Itoa(1+random.IntN(3)), "--cluster-dir", r.clusterDirectory,
			"--ticket", prefix+strconv.Itoa(ticketNumber), "--money", fmt.Sprintf("%d=%d", ticketCurrency, ticketAmount))
		if index == 2 && ticketNumber%3 == 0 {
			command.Args = append(command.Args, "--multiple-accounts")
		}
		commands.Go(func() { _ = command.Run() }) // Refusals and timeouts are expected. The checker judges the history.
	}
	commands.Wait()
	time.Sleep(100 * time.Millisecond)
}

// finish stops the traffic. The CLI writes no record, so its transactions get one here, as calls without a response.
func (r *trafficRun) finish(t *testing.T) {
	t.Helper()
	r.stopCallers()
	file, callID := r.createRecord(t, "tickets"), uint64(0)
	r.kindCounts = map[string]int{}
	reader := dialCluster(t, r.clusterDirectory, "reader", client.Options{})
	requireNoError(t, reader.Feed(t.Context(), &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			r.kindCounts[record.Kind]++
			ticket := string(record.Metadata)
			if record.Kind == "ticket_scan" {
				ticket = "SUP-0" // Any command from the first on may have sent it.
			} else if !strings.HasPrefix(ticket, "SUP-") {
				continue
			}
			transaction := client.NewTransaction(client.Party{Account: record.Actor}, record.Kind).SetMetadata(record.Metadata).AddRelatedAccounts(record.RelatedAccounts...)
			if record.Kind == "compensation" {
				transaction.MintMoney(record.Actor, ticketCurrency, ticketAmount)
			}
			callID++
			event := &meridianv1.ClientEvent{CallId: callID, Time: r.ticketStartTimes[ticket].UnixNano(), Request: transaction.Request()}
			event.Request.GetAction().RequestId = record.RequestId
			_, err := protodelim.MarshalTo(file, event)
			requireNoError(t, err)
		}
		return nil
	}))
	t.Logf("codes %v; kinds %v", r.world.codeCounts, r.kindCounts)
}

func (r *trafficRun) verify(t *testing.T, isNeverUpgraded bool) *checker.Report {
	t.Helper()
	report, err := checker.Verify(t.Context(), checker.Options{
		Client: dialCluster(t, r.clusterDirectory, "reader", client.Options{}), RecordPaths: r.recordPaths,
		CompleteRecords: true, NeverUpgraded: isNeverUpgraded, NodeClockError: *trafficNodeClockError, MaxUnpackedCount: 16,
		FindCredential: func(recordPath string, _ uint64) *meridianv1.Credential {
			role, _, _ := strings.Cut(filepath.Base(recordPath), ".")
			return credentialsByRole[role]
		},
	})
	requireNoError(t, err)
	counts := *report
	counts.Violations = nil
	t.Logf("%+v", counts)
	return report
}

func (r *trafficRun) compressRecords(t *testing.T) {
	t.Helper()
	for index, path := range r.recordPaths {
		var compressed bytes.Buffer
		requireNoError(t, checker.CompressRecord(&compressed, path))
		r.recordPaths[index] += ".zst"
		requireNoError(t, os.WriteFile(r.recordPaths[index], compressed.Bytes(), 0o600))
	}
}
