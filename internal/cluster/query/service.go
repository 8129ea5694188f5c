package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// defaultCallTimeout applies to a call to a shard whose context has no deadline.
const defaultCallTimeout = 5 * time.Second

// Service answers queries on any node. Its methods block, and are safe for concurrent use.
type Service struct {
	cluster routing.Cluster
	runtime platform.Runtime
	// concurrency bounds the goroutines of one query that call shards.
	concurrency int
	// sleep returns after delay, or with an error when ctx ends.
	sleep func(ctx context.Context, delay time.Duration) error
	// decoder is set only in a copy that runs one sequential query, whose records it then holds.
	decoder *history.Decoder
	// deadline is set only in a copy that runs one query, whose context has none.
	deadline time.Duration
	// clusterIDs has the known ancestors of the cluster, oldest first, and then the cluster itself.
	clusterIDs []string
}

// NewService returns a Service that reaches the shards through cluster.
func NewService(cluster routing.Cluster, runtime platform.Runtime) *Service {
	return &Service{cluster: cluster, runtime: runtime, concurrency: maxConcurrentShardCount, sleep: monotonic.Sleep}
}

// NewSequentialService returns a Service for the simulator. Each of its queries calls cluster.Submit and
// sleep one at a time, in an order that depends only on the replies.
func NewSequentialService(cluster routing.Cluster, runtime platform.Runtime, sleep func(context.Context, time.Duration) error) *Service {
	return &Service{cluster: cluster, runtime: runtime, concurrency: 1, sleep: sleep}
}

var decoderPool = sync.Pool{New: func() any { return new(history.Decoder) }}

// AppendResponse appends the encoding of Handle's response to buffer.
//
// The frequent queries are short, so like commands they are not cancelled with ctx, which would cost a fifth of
// their time. They also reuse the memory of their decoded records, which is tens of kilobytes for a page.
func (s *Service) AppendResponse(ctx context.Context, buffer []byte, request *meridianv1.Request, timeout time.Duration) []byte {
	service := *s
	switch request.Body.(type) {
	case *meridianv1.Request_ListOrders:
		// It makes only reads, which always get a reply by their deadline.
		service.deadline = s.runtime.MonotonicTime() + timeout
		return appendMessage(buffer, service.Handle(context.WithoutCancel(ctx), request))
	case *meridianv1.Request_ListHistory, *meridianv1.Request_GetItem:
		ctx, service.decoder = context.WithoutCancel(ctx), decoderPool.Get().(*history.Decoder)
		defer decoderPool.Put(service.decoder)
		defer service.decoder.Reset()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return appendMessage(buffer, service.Handle(ctx, request))
}

func appendMessage(buffer []byte, response *meridianv1.Response) []byte {
	size := response.SizeVT()
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	_, _ = response.MarshalToSizedBufferVT(buffer[len(buffer)-size:]) // It has no failure path for these messages.
	return buffer
}

// Handle validates and answers a ListOrders, GetItem, ListHistory, GetTransaction, GetProvenance or GetCatalog
// request. It leaves the response's tag unset.
func (s *Service) Handle(ctx context.Context, request *meridianv1.Request) *meridianv1.Response {
	response := new(meridianv1.Response)
	var err error
	switch body := request.Body.(type) {
	case *meridianv1.Request_ListOrders:
		err = s.listOrders(ctx, body.ListOrders, response)
	case *meridianv1.Request_GetItem:
		err = s.getItem(ctx, body.GetItem, response)
	case *meridianv1.Request_ListHistory:
		err = s.listHistory(ctx, body.ListHistory, response)
	case *meridianv1.Request_GetTransaction:
		err = s.getTransaction(ctx, body.GetTransaction, response)
	case *meridianv1.Request_GetProvenance:
		err = s.getProvenance(ctx, body.GetProvenance, response)
	case *meridianv1.Request_GetCatalog:
		err = s.getCatalog(ctx, response)
	default:
		err = newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "the request body %T is not a query", body)
	}
	if err != nil {
		return &meridianv1.Response{Error: convertError(err), Timestamp: response.Timestamp}
	}
	return response
}

// requestError is an error with a code of the public API.
type requestError struct{ details *meridianv1.Error }

func (e requestError) Error() string { return fmt.Sprintf("%v: %s", e.details.Code, e.details.Message) }

// GetDetails gives the gateway the code of a refused feed.
func (e requestError) GetDetails() *meridianv1.Error { return e.details }

func newError(code meridianv1.Code, format string, arguments ...any) error {
	return requestError{&meridianv1.Error{Code: code, Message: fmt.Sprintf(format, arguments...), RetryAfterMs: routing.GetRetryAfterMs(code)}}
}

// convertError treats an error without a code, such as a failed read on one replica, as temporary.
func convertError(err error) *meridianv1.Error {
	if coded, hasCode := errors.AsType[requestError](err); hasCode {
		return coded.details
	}
	return convertError(newError(meridianv1.Code_CODE_UNAVAILABLE, "%v", err))
}

// statusCodes has the statuses without an answer whose code is not CODE_UNAVAILABLE.
var statusCodes = map[routing.Status]meridianv1.Code{
	routing.StatusOverloaded:       meridianv1.Code_CODE_OVERLOADED,
	routing.StatusNoQuorum:         meridianv1.Code_CODE_NO_QUORUM,
	routing.StatusDeadlineExceeded: meridianv1.Code_CODE_DEADLINE_EXCEEDED,
}

// replySink collects the replies to the calls of one Submit, whose tokens are their indexes.
type replySink struct {
	// The first four fields serve a read that needs a reservation.
	ctx     context.Context
	cluster routing.Cluster
	runtime platform.Runtime
	calls   []routing.Call

	statuses       []routing.Status
	payloads       [][]byte
	deliveredCount atomic.Int64
	// completed is closed by the last reply.
	completed chan struct{}
	// Most sinks have one call, and need no other memory for it.
	firstStatus  [1]routing.Status
	firstPayload [1][]byte
}

func newReplySink(callCount int) *replySink {
	sink := &replySink{completed: make(chan struct{})}
	sink.statuses, sink.payloads = slices.Grow(sink.firstStatus[:0], callCount)[:callCount], slices.Grow(sink.firstPayload[:0], callCount)[:callCount]
	return sink
}

func (r *replySink) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if sizeBytes := movequeue.ParseRefusal(payload); sizeBytes > 0 && command.PeekHeader(r.calls[token].Payload).Type == command.TypeRead {
		movequeue.Resubmit(r.calls[token], sizeBytes, movequeue.Caller{
			Context: r.ctx, Cluster: r.cluster, SlotMap: r.cluster.GetSlotMap(), Runtime: r.runtime,
			OnTimeout: func() { r.DeliverReply(token, routing.StatusOverloaded, nil) },
		})
		return
	}
	r.statuses[token], r.payloads[token] = status, bytes.Clone(payload)
	if r.deliveredCount.Add(1) == int64(len(r.statuses)) {
		close(r.completed)
	}
}

// getDeadline returns the routing.Call.Deadline of a query with ctx.
func (s *Service) getDeadline(ctx context.Context) time.Duration {
	if s.deadline != 0 {
		return s.deadline
	}
	timeout := defaultCallTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	return s.runtime.MonotonicTime() + timeout
}

// submitCalls returns the payloads of the replies to one or more calls, or the error of the first that has none.
func (s *Service) submitCalls(ctx context.Context, calls ...routing.Call) ([][]byte, error) {
	deadline, sink := s.getDeadline(ctx), newReplySink(len(calls))
	sink.ctx, sink.cluster, sink.runtime, sink.calls = ctx, s.cluster, s.runtime, calls
	for index := range calls {
		calls[index].Deadline, calls[index].Sink, calls[index].Token = deadline, sink, uint64(index)
		calls[index].Caller = routing.GetCaller(ctx)
	}
	s.cluster.Submit(calls)
	select {
	case <-sink.completed:
	case <-ctx.Done():
		// Replies that have arrived are used, whichever case the select statement chose.
		if sink.deliveredCount.Load() < int64(len(calls)) {
			return nil, newError(meridianv1.Code_CODE_DEADLINE_EXCEEDED, "the query ended before a shard replied: %v", ctx.Err())
		}
	}
	for index, status := range sink.statuses {
		if status == routing.StatusCredentialRevoked {
			return nil, requestError{shard.NewRevokedCredentialError()}
		}
		if status != routing.StatusAnswered {
			return nil, newError(cmp.Or(statusCodes[status], meridianv1.Code_CODE_UNAVAILABLE), "the shard of slot %d did not answer the query", calls[index].Slot)
		}
	}
	return sink.payloads, nil
}

// consistency says whether a shard confirms its leadership before it answers.
type consistency bool

const (
	consistencyLinearizable consistency = false
	// consistencyHint saves a round trip. The answer may be outdated, so it only says where to look.
	consistencyHint consistency = true
)

// target says which shard runs a shardRequest, and when.
type target struct {
	slot        command.Slot
	class       routing.Class
	barrier     command.Barrier
	consistency consistency
	// account is that of command.BarrierAccount.
	account uint64
	// timestamp is that of command.BarrierAdvance and command.BarrierClosed.
	timestamp int64
	// revokedID is the credential of command.BarrierRevoked.
	revokedID uint64
}

func makeSlotTarget(slot command.Slot) target {
	return target{slot: slot, class: routing.ClassInteractive}
}

// makeAccountTarget waits until the history has every transaction of account that was acknowledged.
func makeAccountTarget(account uint64) target {
	return target{slot: command.AccountSlot(account), class: routing.ClassInteractive, barrier: command.BarrierAccount, account: account}
}

func (s *Service) queryShard(ctx context.Context, to target, request shardRequest) (*shardReply, error) {
	query := command.Command{
		Type: command.TypeQuery, Slot: to.slot, Barrier: to.barrier, Actor: to.account, Number: cmp.Or(to.revokedID, uint64(to.timestamp)),
		CredentialID: routing.GetCredentialID(ctx), Payload: request.encode(), Flag: to.consistency == consistencyHint,
	}
	payloads, err := s.submitCalls(ctx, routing.Call{Slot: to.slot, Class: to.class, Payload: query.Append(make([]byte, 0, 128))})
	if err != nil {
		return nil, err
	}
	return decodeShardReply(payloads[0])
}

// queryRecords is queryShard that also decodes the reply's entries.
func (s *Service) queryRecords(ctx context.Context, to target, request shardRequest) (*shardReply, []*meridianv1.TransactionRecord, error) {
	reply, err := s.queryShard(ctx, to, request)
	if err != nil {
		return nil, nil, err
	}
	records, err := reply.decodeRecords(s.decoder)
	return reply, records, err
}

// readCompiler is the reusable memory for compiling a read.
type readCompiler struct {
	command.Compiler
	request meridianv1.Request
	body    meridianv1.Request_Read
	encoded []byte
}

var compilerPool = sync.Pool{New: func() any { return new(readCompiler) }}

// submitReads runs reads concurrently and returns their responses, or the first error. An order index includes the account's fee books.
func (s *Service) submitReads(ctx context.Context, level consistency, reads ...*meridianv1.Read) ([]*meridianv1.Response, error) {
	compiler := compilerPool.Get().(*readCompiler)
	calls := make([]routing.Call, len(reads))
	for index, read := range reads {
		compiler.body.Read, compiler.request.Body = read, &compiler.body
		compiled, refusal := compiler.Compile(&compiler.request, "")
		if refusal != nil {
			return nil, requestError{refusal}
		}
		compiled.IncludeFeeBooks()
		compiled.CredentialID, compiled.Flag, compiled.HasMoveLimit = routing.GetCredentialID(ctx), level == consistencyHint, true
		compiler.encoded = compiled.Append(compiler.encoded[:0])
		calls[index] = routing.Call{Slot: compiled.Slot, Class: routing.ClassInteractive, Commodity: compiled.Order.Commodity, Payload: bytes.Clone(compiler.encoded)}
	}
	compilerPool.Put(compiler)
	payloads, err := s.submitCalls(ctx, calls...)
	if err != nil {
		return nil, err
	}
	responses := make([]*meridianv1.Response, len(payloads))
	for index, payload := range payloads {
		responses[index] = new(meridianv1.Response)
		if err := responses[index].UnmarshalVT(payload); err != nil {
			return nil, err
		}
		if refusal := responses[index].Error; refusal != nil {
			return nil, requestError{refusal}
		}
	}
	return responses, nil
}

// readAccount runs a linearizable read of one account, and returns its view and timestamp.
func (s *Service) readAccount(ctx context.Context, query *meridianv1.AccountQuery) (*meridianv1.AccountView, int64, error) {
	responses, err := s.submitReads(ctx, consistencyLinearizable, &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{query}})
	if err != nil {
		return nil, 0, err
	}
	return responses[0].Read.Accounts[0], responses[0].Timestamp, nil
}
