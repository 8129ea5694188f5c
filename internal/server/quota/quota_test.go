package quota

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

type mint struct {
	time   time.Duration
	amount uint64
}

// testCluster has simulated nodes, and stands in for the shard of one credential.
type testCluster struct {
	*environment.Environment
	t          *testing.T
	credential *meridianv1.Credential
	shares     quotashare.Table
	tables     []*Table
	random     *rand.Rand
	// failureChance is that of a request that gets no reply, and that takes effect late or never.
	failureChance float64
	// delayChance is that of a mint that commits at any time before its deadline, with or without a reply.
	delayChance float64
	mints       []mint
	// codeCounts has the results of the mints that waited.
	codeCounts   map[meridianv1.Code]int
	requestCount int
	fingerprint  uint64
}

func newTestCluster(t *testing.T, seed uint64, quota int64, nodeCount int) *testCluster {
	c := &testCluster{
		Environment: environment.New(seed), t: t, credential: &meridianv1.Credential{Id: 1, MoneyQuota: quota, ItemQuota: quota},
		random: rand.New(rand.NewPCG(seed, 0)), codeCounts: map[meridianv1.Code]int{},
	}
	for index := range nodeCount {
		c.tables = append(c.tables, NewTable(c.AddNode(platform.NodeID(index+1)).Start(), c))
	}
	return c
}

func (c *testCluster) Submit(calls []routing.Call) {
	call, logged := calls[0], command.Command{}
	err := logged.Decode(call.Payload)
	request, requestError := quotashare.DecodeRequest(logged.Payload)
	if c.requestCount++; err != nil || requestError != nil {
		c.t.Fatal(err, requestError)
	}
	execute := func() []byte {
		share := c.shares.SetShare(logged.Actor, request, uint64(c.Now().Milliseconds()))
		// The shard restarts from a checkpoint.
		reader := codec.NewReader(c.shares.Append(nil))
		c.shares.Read(&reader)
		return codec.AppendProto(nil, &meridianv1.Response{QuotaShare: share[:]})
	}
	if c.random.Float64() >= c.failureChance {
		c.Schedule(3*time.Millisecond, func() { call.Sink.DeliverReply(0, routing.StatusAnswered, execute()) })
		return
	}
	c.Schedule(requestTimeout, func() { call.Sink.DeliverReply(0, routing.StatusDeadlineExceeded, nil) })
	if c.random.IntN(2) == 0 {
		c.Schedule(time.Duration(c.random.Int64N(int64(time.Minute))), func() { execute() })
	}
}

func (c *testCluster) sendMint(nodeIndex int, operationType command.OperationType, amounts ...int64) {
	c.fingerprint++
	c.repeatMint(nodeIndex, operationType, amounts...)
}

// repeatMint sends the action of the last sendMint again.
func (c *testCluster) repeatMint(nodeIndex int, operationType command.OperationType, amounts ...int64) {
	compiled, table := &command.Command{Fingerprint: c.fingerprint}, c.tables[nodeIndex]
	for _, amount := range amounts {
		compiled.Operations = append(compiled.Operations, command.Operation{Type: operationType, Amount: amount})
	}
	action := DescribeMint(c.credential, compiled)
	sum := action.amounts
	commit := func(charge Charge) {
		if c.delayChance == 0 || c.random.Float64() >= c.delayChance {
			c.mints = append(c.mints, mint{c.Now(), sum[0] + sum[1]})
			table.SettleCharge(c.credential, action, charge)
			return
		}
		isAnswered := c.random.IntN(2) == 0
		c.Schedule(time.Duration(c.random.Int64N(int64(table.GetRemainingTime(charge)))), func() {
			if c.mints = append(c.mints, mint{c.Now(), sum[0] + sum[1]}); isAnswered {
				table.SettleCharge(c.credential, action, charge)
			}
		})
	}
	if charge, isCharged := table.TryCharge(c.credential, action, time.Minute); isCharged {
		commit(charge)
		return
	}
	table.AwaitCharge(c.credential, action, time.Minute, func(result Result) {
		if result.Status != routing.StatusAnswered {
			c.codeCounts[meridianv1.Code_CODE_UNAVAILABLE]++
		} else if c.codeCounts[result.Failure.GetCode()]++; result.Failure == nil {
			commit(result.Charge)
		}
	})
}

// requireQuotaKept returns the total of all mints.
func (c *testCluster) requireQuotaKept() (total uint64) {
	c.t.Helper()
	firstIndex, sum := 0, uint64(0)
	for _, latest := range c.mints {
		for sum, total = sum+latest.amount, total+latest.amount; latest.time-c.mints[firstIndex].time >= time.Minute; firstIndex++ {
			sum -= c.mints[firstIndex].amount
		}
		if sum > uint64(c.credential.MoneyQuota) {
			c.t.Fatalf("%d units were minted in the minute before %v, expected at most %d", sum, latest.time, c.credential.MoneyQuota)
		}
	}
	return total
}

var mintTypes = []command.OperationType{command.OperationMintMoney, command.OperationMintItem}

func TestNoMinuteHasMoreMintsThanTheQuota(t *testing.T) {
	const quota, minuteCount = 100, 5
	for _, operationType := range mintTypes {
		c := newTestCluster(t, 1, quota, 1)
		for ; c.Now() < minuteCount*time.Minute; c.RunFor(7 * time.Millisecond) {
			c.sendMint(0, operationType, 1)
		}
		if total := c.requireQuotaKept(); total != minuteCount*quota {
			t.Fatalf("operation %v: %d units were minted, expected %d", operationType, total, minuteCount*quota)
		}
	}
}

func TestQuotaHoldsAcrossNodesRestartsAndLostRequests(t *testing.T) { runQuotaWithFaults(t, 0) }

func TestQuotaHoldsForMintsThatCommitLate(t *testing.T) { runQuotaWithFaults(t, 0.3) }

func runQuotaWithFaults(t *testing.T, delayChance float64) {
	const quota, nodeCount, minuteCount = 10_000, 4, 20
	for seed := range uint64(40) {
		c, busyIndex := newTestCluster(t, seed, quota, nodeCount), 0
		c.delayChance = delayChance
		for ; c.Now() < minuteCount*time.Minute; c.RunFor(100 * time.Millisecond) {
			switch draw := c.random.IntN(3000); {
			case draw == 0:
				c.tables[busyIndex].Close()
				c.tables[busyIndex] = NewTable(c.tables[busyIndex].runtime, c)
			case draw < 6:
				c.failureChance = []float64{0, 0, 0.3, 1}[c.random.IntN(4)]
			case draw < 15:
				busyIndex = c.random.IntN(nodeCount)
			case draw < 300:
				c.sendMint(c.random.IntN(nodeCount), command.OperationMintMoney, 1+c.random.Int64N(quota/4))
			default:
				c.sendMint(busyIndex, command.OperationMintMoney, 1+c.random.Int64N(10))
			}
		}
		if total := c.requireQuotaKept(); total < quota {
			t.Fatalf("seed %d: %d units were minted, expected more than one quota", seed, total)
		}
	}
}

func TestMintsBelowTheQuotaSeldomWaitAndAreNeverRefused(t *testing.T) {
	const quota, nodeCount, mintCount = 7000, 12, 60_000
	c := newTestCluster(t, 1, quota, nodeCount)
	for range mintCount {
		c.sendMint(c.random.IntN(nodeCount), command.OperationMintMoney, 1)
		c.RunFor(10 * time.Millisecond)
	}
	if len(c.mints) != mintCount || c.codeCounts[meridianv1.Code_CODE_OK] > mintCount/100 || c.requestCount > mintCount/20 {
		t.Errorf("%d of %d mints passed, with %d requests; results of those that waited: %v", len(c.mints), mintCount, c.requestCount, c.codeCounts)
	}
	t.Logf("%d requests, and %v waited", c.requestCount, c.codeCounts)
	c.RunFor(time.Minute + 2*minTimerDelay)
	c.sendMint(0, command.OperationMintMoney, quota)
	if c.RunFor(time.Second); len(c.mints) != mintCount+1 {
		t.Error("the idle nodes did not release their shares")
	}
}

func TestRetriesOfALargeMintCountOnceAndFromTheLatest(t *testing.T) {
	const quota, attemptCount = 1000, 100
	c := newTestCluster(t, 1, quota, 1)
	for range attemptCount {
		c.repeatMint(0, command.OperationMintMoney, 100)
		c.RunFor(time.Second)
	}
	c.RunFor(55 * time.Second)
	for _, amount := range []int64{901, 900} {
		c.sendMint(0, command.OperationMintMoney, amount)
		c.RunFor(time.Second)
	}
	if len(c.mints) != attemptCount+1 || c.mints[attemptCount].amount != 900 {
		t.Errorf("mints %v passed, expected every attempt and then only the 900", c.mints)
	}
}

func TestQuotaIsExactForLargeAmounts(t *testing.T) {
	for name, test := range map[string]struct {
		quota int64
		// The accepted amounts are minted one at a time, and then the refused amounts in one command.
		acceptedAmounts, refusedAmounts []int64
	}{
		"one above 2^53":          {1 << 53, nil, []int64{1<<53 + 1}},
		"small after whole quota": {1 << 62, []int64{1 << 62}, []int64{1}},
		"sum equals quota":        {1<<53 + 6, []int64{1<<53 + 3, 3}, []int64{1}},
		"largest quota":           {math.MaxInt64, []int64{math.MaxInt64}, []int64{math.MaxInt64, 2}},
		"sum of 2^64":             {100, nil, []int64{math.MaxInt64, math.MaxInt64, 2}},
	} {
		for _, operationType := range mintTypes {
			c := newTestCluster(t, 1, test.quota, 1)
			for _, amount := range test.acceptedAmounts {
				c.sendMint(0, operationType, amount)
				c.RunFor(time.Second)
			}
			c.sendMint(0, operationType, test.refusedAmounts...)
			if c.RunFor(time.Second); len(c.mints) != len(test.acceptedAmounts) || c.codeCounts[meridianv1.Code_CODE_QUOTA_EXCEEDED] != 1 {
				t.Errorf("%s, operation %v: mints %v and results %v, expected only the last to be refused", name, operationType, c.mints, c.codeCounts)
			}
		}
	}
}

func TestRetryWithAShorterTimeoutKeepsTheChargeOfAnUnansweredMint(t *testing.T) {
	const quota = 1000
	c := newTestCluster(t, 1, quota, 1)
	c.sendMint(0, command.OperationMintMoney, 1)
	c.RunFor(time.Second)
	large := Mint{amounts: quotashare.Amounts{995}}
	for _, timeout := range []time.Duration{40 * time.Second, 5 * time.Second} {
		c.tables[0].AwaitCharge(c.credential, large, timeout, func(result Result) { c.codeCounts[result.Failure.GetCode()]++ })
		c.RunFor(time.Second)
	}
	for index, delay := range []time.Duration{97 * time.Second, time.Second} {
		c.RunFor(delay)
		c.sendMint(0, command.OperationMintMoney, 995)
		if c.RunFor(time.Second); len(c.mints) != 1+index || c.codeCounts[meridianv1.Code_CODE_QUOTA_EXCEEDED] != 1 {
			t.Fatalf("mints %v and codes %v at %v, expected a refusal only until 101 s", c.mints, c.codeCounts, c.Now())
		}
	}
}

// The shard gives the share of a stopped node to another one period after the end of its lease.
func TestMintMustCommitBeforeTheLeaseEnds(t *testing.T) {
	c := newTestCluster(t, 1, 25600, 1)
	c.sendMint(0, command.OperationMintMoney, 1)
	c.RunFor(20 * time.Second)
	charge, isCharged := c.tables[0].TryCharge(c.credential, Mint{amounts: quotashare.Amounts{1}}, time.Minute)
	if remaining := c.tables[0].GetRemainingTime(charge); !isCharged || remaining.Round(time.Second) != 40*time.Second {
		t.Errorf("charged %t with a remaining time of %v, expected true and 40 s", isCharged, remaining)
	}
}
