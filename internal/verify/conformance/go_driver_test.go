package conformance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// goDriver is the driver of the Go SDK. The test executable runs it in a process of its own.
type goDriver struct {
	ledger  *client.Client
	session *client.Session

	outputMutex sync.Mutex
}

func runGoDriver() error {
	d := &goDriver{}
	for decoder := json.NewDecoder(os.Stdin); ; {
		var command message
		if err := decoder.Decode(&command); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch command.Name {
		case "submit":
			d.submitRequest(command)
		case "resolve", "open_session", "close_session":
			go d.answerCommand(command)
		default:
			d.answerCommand(command)
		}
	}
}

func (d *goDriver) writeMessage(written message) {
	d.outputMutex.Lock()
	defer d.outputMutex.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(written); err != nil {
		panic(err)
	}
}

func encodeProto(value proto.Message) []byte {
	encoded, err := proto.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

func decodeProto[T any, P interface {
	*T
	proto.Message
}](encoded []byte) P {
	value := P(new(T))
	if err := proto.Unmarshal(encoded, value); err != nil {
		panic(err)
	}
	return value
}

func (d *goDriver) submitRequest(command message) {
	request, submit := decodeProto[meridianv1.Request](command.Request), d.ledger.Submit
	if d.session != nil {
		submit = d.session.Submit
	}
	if command.MetadataBytes > 0 {
		request.GetAction().GetTransaction().Metadata = makeMetadata(command.MetadataBytes)
	}
	err := submit(request, client.HandlerFunc(func(result client.Result) {
		reply := message{ID: command.ID, Outcome: result.Outcome.String(), AttemptCount: result.AttemptCount, Response: result.Encoded}
		if command.MetadataBytes == 0 {
			reply.Request = encodeProto(request)
		}
		d.writeMessage(reply)
	}))
	if err != nil {
		d.writeMessage(message{ID: command.ID, Error: err.Error()})
	}
}

func (d *goDriver) answerCommand(command message) {
	reply := message{ID: command.ID}
	if err := d.runCommand(context.Background(), command, &reply); err != nil {
		reply.Error = err.Error()
	}
	d.writeMessage(reply)
}

func (d *goDriver) runCommand(ctx context.Context, command message, reply *message) (err error) {
	switch command.Name {
	case "connect":
		return d.connectClient(ctx, command.Options)
	case "flush":
		d.ledger.Flush()
	case "close":
		d.ledger.Close()
	case "get_address":
		reply.Address = d.ledger.Address()
	case "open_session":
		if d.session, err = d.ledger.OpenSession(ctx, d.newSessionOptions(command)); err == nil {
			for _, shard := range d.session.UnconfirmedShards() {
				reply.IDs = append(reply.IDs, uint64(shard))
			}
		}
	case "resolve":
		return d.resolveAction(ctx, decodeProto[meridianv1.Request](command.Request).GetAction(), reply)
	case "measure_cpu":
		reply.CPUMicroseconds, err = d.measureCPU(command)
	case "close_session":
		return d.session.Close(ctx)
	case "list_items", "list_provenance":
		reply.IDs, err = d.listPages(ctx, command)
	case "build_requests":
		reply.Requests = buildRequests()
	case "build_contract_offers":
		reply.Requests = buildContractOffers()
	case "build_contract_steps":
		reply.Requests, err = buildContractSteps(ctx, d.ledger, command.Account, command.IDs[0])
	default:
		return fmt.Errorf("unknown command %s", command.Name)
	}
	return err
}

func (d *goDriver) resolveAction(ctx context.Context, action *meridianv1.Action, reply *message) error {
	response, err := d.ledger.Resolve(ctx, action.Actor, action.RequestId)
	outcome := client.OutcomeCommitted
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
		outcome, response = failure.Outcome, &meridianv1.Response{Error: failure.Detail}
	} else if err != nil {
		return err
	}
	reply.Outcome, reply.Response = outcome.String(), encodeProto(response)
	return nil
}

func getCPUMicroseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return (usage.Utime.Nano() + usage.Stime.Nano()) / 1000
}

func (d *goDriver) measureCPU(command message) (int64, error) {
	var pending sync.WaitGroup
	var failure error
	handler := client.HandlerFunc(func(result client.Result) {
		if result.Response().GetAction().GetTransactionId() == 0 {
			failure = result.Clone().Err()
		}
		pending.Done()
	})
	startMicroseconds := getCPUMicroseconds()
	for range command.TickCount {
		for index := range uint64(command.CallCount) {
			pending.Add(1)
			if err := d.ledger.Submit(newGrant(client.Party{Account: command.Account + index}), handler); err != nil {
				return 0, err
			}
		}
		d.ledger.Flush()
		time.Sleep(20 * time.Millisecond)
	}
	pending.Wait()
	return getCPUMicroseconds() - startMicroseconds, failure
}

func (d *goDriver) connectClient(ctx context.Context, options *clientOptions) error {
	credentials, err := client.LoadCredentials(options.CredentialsPath)
	if err != nil {
		return err
	}
	d.ledger, err = client.New(client.Options{
		Credentials: credentials, ManualFlush: true, PreferredAddress: options.PreferredAddress, DisableRouting: options.DisableRouting,
		FailoverTimeout: time.Duration(options.FailoverTimeoutMs) * time.Millisecond, MaxPendingCount: options.MaxPendingCount,
		RequestTimeout: time.Duration(options.RequestTimeoutMs) * time.Millisecond, Retry: client.RetryPolicy{MaxAttemptCount: options.MaxAttemptCount},
	})
	if err != nil {
		return err
	}
	return d.ledger.WaitUntilConnected(ctx)
}

func (d *goDriver) newSessionOptions(command message) client.SessionOptions {
	options := client.SessionOptions{
		Location: command.Account, Timeout: time.Duration(command.TimeoutMs) * time.Millisecond, AcceptPartialFence: command.AcceptsPartialFence,
		OnLeaseLost: func(lease *meridianv1.Lease) {
			d.writeMessage(message{Name: "lease_lost", Account: lease.Account, Epoch: lease.Epoch})
		},
		OnRevoked: func(err error) { d.writeMessage(message{Name: "revoked", Code: int32(client.GetCode(err))}) },
	}
	if command.Subscribes {
		options.OnNotification = func(notification *meridianv1.Notification) {
			d.writeMessage(message{Name: "notification", Response: encodeProto(notification)})
		}
		options.OnGap = func(gap client.Gap) {
			isOutside := func(account uint64) bool { return !gap.Contains(account) }
			d.writeMessage(message{Name: "gap", IDs: slices.DeleteFunc(slices.Clone(command.IDs), isOutside)})
		}
	}
	return options
}

func (d *goDriver) listPages(ctx context.Context, command message) (ids []uint64, err error) {
	if command.Name == "list_items" {
		for page, pageError := range d.ledger.ListItems(ctx, command.Account, client.ItemFilter{Type: command.ItemType}) {
			for _, item := range page.GetItems() {
				ids = append(ids, item.Id)
			}
			err = pageError
		}
		return ids, err
	}
	for page, pageError := range d.ledger.ListProvenance(ctx, decodeProto[meridianv1.GetProvenance](command.Request)) {
		for _, record := range page.GetRecords() {
			ids = append(ids, record.TransactionId)
		}
		err = pageError
	}
	return ids, err
}
