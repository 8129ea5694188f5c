package runner

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/bench/workload"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// BenchmarkBotCapacity measures one bot process on one CPU, with an eighth of the peak's instances and
// players, against a server that stores nothing. Eight times the rate is what eight bot CPUs offer.
func BenchmarkBotCapacity(b *testing.B) {
	credentials := startNullLedger(b)
	cpus := listAvailableCPUs()
	for _, rate := range []float64{7500, 37_500, 60_000, 75_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			w, err := workload.Load("peak")
			if err != nil {
				b.Fatal(err)
			}
			w.Scale(0.125)
			w.Rate, w.Duration = rate, 8*time.Second
			measureBotProcess(b, credentials, &Options{
				Workload: w, Log: io.Discard, Binary: clustertest.GetBinary(b), BotProcessCount: 1, BotCPUs: cpus[max(0, len(cpus)-1):],
				Remote: &Remote{WorkerCount: 1},
			})
		})
	}
}

func measureBotProcess(b *testing.B, credentials *client.Credentials, options *Options) {
	peers, ctx, err := openWorkers(b.Context(), nil)
	if err != nil {
		b.Fatal(err)
	}
	r := &run{Options: options, workers: peers, fail: peers.fail, world: workload.NewWorld(options.Workload), target: &target{instance: credentials}}
	defer func() { _ = r.release(false) }()
	if r.directories, err = createDirectories(options); err == nil {
		err = r.startBots(ctx)
	}
	for _, elapsed := range []time.Duration{0, options.Workload.Duration} {
		if err == nil {
			err = r.sleepUntil(ctx, elapsed)
			r.meterBots()
		}
	}
	if err != nil || waitForEvent(ctx, r.bots[0].exited) != nil {
		b.Fatal(err, ctx.Err())
	}
	total, err := newAnalyzer(options.Workload, r.startTime, []*meridianv1.GroupStatus{{LastSlot: command.SlotCount - 1}}).summarize(r.bots)
	if err != nil {
		b.Fatal(err)
	}
	actions := sumKinds(total.Windows, workload.Kind.IsAction)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(divide(r.botUsage.cpuTime.Microseconds(), actions.PunctualCount), "cpu-µs/action")
	b.ReportMetric(actions.Latency.findQuantile(0.5), "p50-ms")
	b.ReportMetric(actions.Latency.findQuantile(0.99), "p99-ms")
}

// nullLedger answers every request with a success of a realistic size. It answers each batch in three
// writes, as a cluster does: reads at once, then actions that take one round, and then the others.
type nullLedger struct {
	lastID                                  atomic.Uint64
	wallet, depth, page, inventory, history []byte
}

func encodeResponse(response *meridianv1.Response) []byte {
	response.Timestamp = time.Now().UnixNano()
	encoded, _ := response.MarshalVT() // A message without unknown fields always encodes.
	return encoded
}

func startNullLedger(b *testing.B) *client.Credentials {
	authority, err := auth.NewAuthority()
	if err != nil {
		b.Fatal(err)
	}
	identity, err := authority.IssueNodeIdentity(1)
	if err != nil {
		b.Fatal(err)
	}
	config := identity.NewGatewayConfig()
	config.NextProtos = []string{wire.FramedProtocol}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { listener.Close() })
	ledger := newNullLedger()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go ledger.serveConnection(connection)
		}
	}()
	return &client.Credentials{Addresses: []string{listener.Addr().String()}, ClusterID: authority.ClusterID(), CACertificate: authority.CertificatePEM()}
}

func newNullLedger() *nullLedger {
	wallets := []*meridianv1.Wallet{{Currency: workload.Currency, Balance: 1 << 40}}
	encodeAccount := func(itemCount int) []byte {
		view := &meridianv1.AccountView{Wallets: wallets}
		for index := range itemCount {
			view.Items = append(view.Items, &meridianv1.Item{Id: 1<<60 + uint64(index), Type: uint32(1 + index%40), Quantity: 500, ContainerId: 1 << 60, CheckedOut: true})
		}
		return encodeResponse(&meridianv1.Response{Read: &meridianv1.ReadResult{Accounts: []*meridianv1.AccountView{view}}})
	}
	book := &meridianv1.BookView{}
	for range 20 {
		book.Bids = append(book.Bids, &meridianv1.PriceLevel{Price: 5000, Quantity: 500, OrderCount: 10})
	}
	return &nullLedger{
		wallet: encodeAccount(0), page: encodeAccount(50), inventory: encodeAccount(60), history: encodeAccount(110),
		depth: encodeResponse(&meridianv1.Response{Read: &meridianv1.ReadResult{Book: book}}),
	}
}

func (l *nullLedger) serveConnection(connection net.Conn) {
	defer connection.Close()
	stream := wire.NewFramedStream(connection, wire.MaxRequestBatchBytes)
	var sendMutex sync.Mutex
	send := func(batch []byte) {
		sendMutex.Lock()
		defer sendMutex.Unlock()
		_ = stream.Send(batch) // Receive reports a broken connection.
	}
	if _, err := stream.Receive(); err != nil {
		return
	}
	send(nil)
	for {
		var requests meridianv1.RequestBatch
		if encoded, err := stream.Receive(); err != nil || requests.UnmarshalVT(encoded) != nil {
			return
		} else if len(encoded) == 0 {
			send(nil)
		}
		var batches [3][]byte
		for _, request := range requests.Requests {
			response, batchIndex := l.answerRequest(request)
			batches[batchIndex] = wire.AppendElement(batches[batchIndex], response, wire.AppendVarintField(nil, 1, request.Tag))
		}
		for index, batch := range batches {
			if len(batch) > 0 {
				time.AfterFunc(time.Duration(index)*2*time.Millisecond, func() { send(batch) })
			}
		}
	}
}

func (l *nullLedger) answerRequest(request *meridianv1.Request) (response []byte, batchIndex int) {
	read := request.GetRead()
	switch {
	case request.GetAction() != nil:
		return l.answerAction(request.GetAction())
	case request.GetListHistory() != nil:
		return l.history, 0
	case read == nil:
		session := &meridianv1.Session{Location: request.GetOpenSession().GetLocation(), Incarnation: 1}
		return encodeResponse(&meridianv1.Response{Session: &meridianv1.SessionResult{Session: session, TimeoutMs: 10_000}}), 0
	case read.Book != nil:
		return l.depth, 0
	case read.Accounts[0].ItemLimit == 0:
		return l.wallet, 0
	case read.Accounts[0].Wallets:
		return l.inventory, 0
	default:
		return l.page, 0
	}
}

func (l *nullLedger) answerAction(action *meridianv1.Action) (response []byte, batchIndex int) {
	result := &meridianv1.ActionResult{TransactionId: 1<<60 + l.lastID.Add(1), Epoch: 1}
	for _, operation := range action.GetTransaction().GetOperations() {
		if operation.GetMintItem() != nil || operation.GetSplitItem() != nil {
			result.CreatedItemIds = append(result.CreatedItemIds, result.TransactionId)
		}
	}
	if order := action.GetPlaceOrder(); order != nil {
		result.Order = &meridianv1.OrderResult{OrderId: result.TransactionId, RestingQuantity: order.Quantity}
	}
	batchIndex = 1
	if len(action.Leases) > 1 || result.Order != nil {
		batchIndex = 2
	}
	return encodeResponse(&meridianv1.Response{Action: result}), batchIndex
}
