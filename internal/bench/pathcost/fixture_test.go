package pathcost

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/importer"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	shardCount     = 6
	currency       = command.MarketCurrency
	initialBalance = 1 << 40
	requestTimeout = time.Minute
	// setupConcurrency bounds the calls in flight while a benchmark prepares its input.
	setupConcurrency = 1024
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a cluster of three nodes, with its clients and an allocator of accounts and commodities.
type fixture struct {
	cluster                                  *localcluster.Cluster
	operator, service, instance              *client.Client
	httpClient                               *http.Client
	operatorCredentials, instanceCredentials *client.Credentials
	lastIdentifier                           atomic.Uint32
}

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func startFixture(b *testing.B) *fixture {
	return startFixtureWithOptions(b, localcluster.Options{ShardCount: shardCount})
}

func startFixtureWithOptions(b *testing.B, options localcluster.Options) *fixture {
	f := &fixture{cluster: clustertest.Start(b, options)}
	f.operator, f.service, f.instance = f.dialLedger(b, "operator"), f.dialLedger(b, "service"), f.dialLedger(b, "instance")
	f.operatorCredentials, f.instanceCredentials = f.loadCredentials(b, "operator"), f.loadCredentials(b, "instance")
	tlsConfig, err := f.operatorCredentials.NewTLSConfig()
	requireNoError(b, err)
	f.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	b.Cleanup(f.httpClient.CloseIdleConnections)
	f.waitUntilSettled(b)
	return f
}

func (f *fixture) loadCredentials(b *testing.B, role string) *client.Credentials {
	credentials, err := f.cluster.LoadCredentials(role)
	requireNoError(b, err)
	return credentials
}

// dialLedger connects to the first node, which no benchmark stops by itself.
func (f *fixture) dialLedger(b *testing.B, role string) *client.Client {
	options := client.Options{Credentials: f.loadCredentials(b, role), RequestTimeout: requestTimeout, PreferredAddress: f.cluster.Addresses()[0]}
	ledger, err := client.Dial(b.Context(), options)
	requireNoError(b, err)
	b.Cleanup(ledger.Close)
	return ledger
}

func (f *fixture) waitUntilSettled(b *testing.B) {
	_, err := f.cluster.WaitUntilSettled(b.Context())
	requireNoError(b, err)
}

// allocateAccounts returns the first of count unused consecutive accounts.
func (f *fixture) allocateAccounts(count int) uint64 {
	return uint64(f.lastIdentifier.Add(uint32(count))) - uint64(count) + 1
}

func findShard(slot command.Slot) command.ShardID {
	return command.NewSlotMap(shardCount).FindShard(slot)
}

// allocateRemoteCommodity returns an unused commodity whose book is not on the shard of account.
func (f *fixture) allocateRemoteCommodity(account uint64) uint32 {
	for {
		if commodity := f.lastIdentifier.Add(1); findShard(command.BookSlot(commodity)) != findShard(command.AccountSlot(account)) {
			return commodity
		}
	}
}

// makeContent returns a wallet and itemCount stacks. With isNested, the first stack contains the others.
func makeContent(itemCount int, isNested bool) *meridianv1.ImportAccount {
	items := &meridianv1.ItemColumns{ContainerIndexes: make([]uint32, itemCount), AttributeLengths: make([]uint32, itemCount)}
	for index := range itemCount {
		items.Types, items.Quantities = append(items.Types, uint32(1+index*7919%5000)), append(items.Quantities, int64(1+index*104729%2000))
		if isNested && index > 0 {
			items.ContainerIndexes[index] = 1
		}
	}
	return &meridianv1.ImportAccount{Wallets: []*meridianv1.Wallet{{Currency: currency, Balance: initialBalance}}, Items: items}
}

// importAccounts gives content to count new consecutive accounts, and returns the first.
func (f *fixture) importAccounts(b *testing.B, count int, content *meridianv1.ImportAccount) uint64 {
	first, index := f.allocateAccounts(count), 0
	source := func() (importer.Account, error) {
		if index == count {
			return importer.Account{}, io.EOF
		}
		index++
		return importer.Account{ID: first + uint64(index-1), Content: content}, nil
	}
	options := importer.Options{Client: client.Options{Credentials: f.operatorCredentials}, Name: "paths", Totals: new(importer.Totals)}
	requireNoError(b, importer.Run(b.Context(), source, options))
	return first
}

// commitAll sends count requests concurrently.
func (f *fixture) commitAll(b *testing.B, count int, makeRequest func(index int) *meridianv1.Request) {
	group, ctx := errgroup.WithContext(b.Context())
	group.SetLimit(setupConcurrency)
	for index := range count {
		group.Go(func() error {
			_, err := f.service.Call(ctx, makeRequest(index))
			return err
		})
	}
	requireNoError(b, group.Wait())
}

// callFunc sends request through one interface, and fails the benchmark unless it succeeds.
type callFunc func(request *meridianv1.Request) *meridianv1.Response

// newCallFunc returns the callFunc of the interface "sdk" or "http".
func (f *fixture) newCallFunc(b *testing.B, interfaceName string) callFunc {
	return func(request *meridianv1.Request) (response *meridianv1.Response) {
		var err error
		ledger, credentials := f.operator, f.operatorCredentials
		if request.GetAction().GetSession() != nil {
			ledger, credentials = f.instance, f.instanceCredentials
		}
		if interfaceName == "sdk" {
			response, err = ledger.Call(b.Context(), request)
		} else {
			response, err = f.callHTTP(b.Context(), credentials.Token, request)
		}
		requireNoError(b, err)
		return response
	}
}

func (f *fixture) callHTTP(ctx context.Context, token string, request *meridianv1.Request) (*meridianv1.Response, error) {
	if action := request.GetAction(); action != nil {
		action.RequestId = client.NewRequestID()
	}
	body, err := protojson.Marshal(request)
	if err != nil {
		return nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+f.cluster.Addresses()[0]+"/v1/call", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+token)
	httpResponse, err := f.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil || httpResponse.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %s, body %.500s, error %w", httpResponse.Status, body, err)
	}
	response := new(meridianv1.Response)
	return response, protojson.Unmarshal(body, response)
}
