package checker

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

type callKind uint8

const (
	callOther callKind = iota
	callAction
	callResolve
	callGetTransaction
	callGetTransactionByID
	callRead
	callListOrders
	callGetItem
	callListHistory
	callSession
	callRenewal
	callSubscribe
)

// call is one request and its final response. It has no pointers, so the garbage collector skips the
// table of calls; the messages are decoded from the record files when they are needed.
type call struct {
	request, response      eventAddress
	invokeTime, returnTime int64
	timestamp              int64
	// key and nextIndex chain the calls that name one request ID. See requestTable.
	key       requestKey
	nextIndex int32
	code      uint16
	kind      callKind
	// isProvisional is set if the response holds an instance's closure, which another outcome may replace.
	isProvisional bool
}

func (c *call) succeeded() bool { return c.code == 0 }
func (c *call) isUnknown() bool { return c.code/100 == 2 }
func (c *call) isFenced() bool  { return c.code/100 == 3 }

func (c *call) isNotFound() bool { return meridianv1.Code(c.code) == meridianv1.Code_CODE_NOT_FOUND }

// isRejected reports whether the response is a rejection that is stored under the request ID.
func (c *call) isRejected() bool { return c.code/100 == 4 }

// requestKey is a hash of an actor and a request ID.
type requestKey = xxh3.Uint128

func newRequestKey(actor uint64, requestID []byte) requestKey {
	return xxh3.Hash128Seed(requestID, actor)
}

type set[Element comparable] map[Element]struct{}

func (s set[Element]) add(element Element) { s[element] = struct{}{} }

func (s set[Element]) contains(element Element) bool {
	_, found := s[element]
	return found
}

// mentions holds what the records name. The replay keeps extra state only for these.
type mentions struct {
	accounts, books set[uint64]
	// histories holds what the answered ListHistory calls cover, and items the subjects of GetItem calls.
	histories map[historySubject]pageWindows
	items     set[uint64]
}

func newMentions() mentions {
	return mentions{set[uint64]{}, set[uint64]{}, map[historySubject]pageWindows{}, set[uint64]{}}
}

// recordSet indexes the calls of all record files.
type recordSet struct {
	parallelism int
	files       []recordFile
	calls       []call
	mentions    mentions
	blocks      blockCache
}

func (r *recordSet) addFiles(files []recordFile) error {
	firstFileIndex, firstCallIndex := len(r.files), len(r.calls)
	r.files = append(r.files, files...)
	lists, failures := make([][][]call, len(files)), make([]error, len(files))
	runTasks(r.parallelism, len(files), func(_, index int) {
		lists[index], failures[index] = r.files[firstFileIndex+index].joinEvents(firstFileIndex + index)
	})
	if err := errors.Join(failures...); err != nil {
		return err
	}
	r.appendCalls(slices.Concat(lists...))

	found, failures := make([]mentions, r.parallelism), make([]error, r.parallelism)
	for index := range found {
		found[index] = newMentions()
	}
	runRanges(r.parallelism, firstCallIndex, len(r.calls), func(workerIndex, start, end int) {
		for index := start; index < end && failures[workerIndex] == nil; index++ {
			failures[workerIndex] = r.classifyCall(&r.calls[index], &found[workerIndex])
		}
	})
	for _, part := range found {
		maps.Copy(r.mentions.accounts, part.accounts)
		maps.Copy(r.mentions.books, part.books)
		for subject, windows := range part.histories {
			r.mentions.histories[subject] = append(r.mentions.histories[subject], windows...)
		}
		maps.Copy(r.mentions.items, part.items)
	}
	return errors.Join(failures...)
}

// appendCalls copies on all cores, and leaves capacity for the final reads.
func (r *recordSet) appendCalls(lists [][]call) {
	starts, length := make([]int, len(lists)), len(r.calls)
	for index, list := range lists {
		starts[index], length = length, length+len(list)
	}
	if length > cap(r.calls) {
		r.calls = append(make([]call, 0, length+length/16), r.calls...)
	}
	r.calls = r.calls[:length]
	runTasks(r.parallelism, len(lists), func(_, index int) { copy(r.calls[starts[index]:], lists[index]) })
}

func (r *recordSet) classifyCall(c *call, found *mentions) error {
	event, err := r.decodeEvent(c.request)
	if err != nil {
		return err
	}
	switch body := event.GetRequest().GetBody().(type) {
	case *meridianv1.Request_Action:
		c.kind, c.key = callAction, newRequestKey(body.Action.GetActor(), body.Action.GetRequestId())
		visitAccounts(body.Action, found.accounts.add)
		// No read can name the book of an action that is refused for its market.
		if id := getActionBook(body.Action); id.getMarket() == 0 || c.succeeded() {
			found.books.add(uint64(id))
		}
	case *meridianv1.Request_ResolveRequest:
		c.kind, c.key = callResolve, newRequestKey(body.ResolveRequest.GetActor(), body.ResolveRequest.GetRequestId())
	case *meridianv1.Request_GetTransaction:
		c.kind, c.key = callGetTransaction, newRequestKey(body.GetTransaction.GetActor(), body.GetTransaction.GetRequestId())
		storedKind := r.getResponse(c).GetTransaction().GetKind()
		if body.GetTransaction.GetTransactionId() != 0 || storedKind == kindOpenSession {
			c.kind = callGetTransactionByID
		}
		if storedKind == kindImport {
			found.accounts.add(body.GetTransaction.GetActor()) // The replay omits the imports of other accounts.
		}
	case *meridianv1.Request_Read:
		c.kind = callRead
		for _, query := range body.Read.GetAccounts() {
			found.accounts.add(query.GetAccount())
		}
	case *meridianv1.Request_ListOrders:
		c.kind = callListOrders
	case *meridianv1.Request_GetItem:
		c.kind = callGetItem
		found.items.add(body.GetItem.GetItemId())
		found.accounts.add(r.getResponse(c).GetItem().GetAccount())
	case *meridianv1.Request_ListHistory:
		if body.ListHistory.GetSplitRecords() {
			break // The rules of listings are about whole records.
		}
		c.kind = callListHistory
		if subject := getHistorySubject(body.ListHistory); c.succeeded() {
			found.histories[subject] = append(found.histories[subject], newPageWindow(c, r.getResponse(c).GetHistory()))
		}
		found.accounts.add(body.ListHistory.GetAccount())
	case *meridianv1.Request_OpenSession, *meridianv1.Request_CloseSession:
		c.kind = callSession
	case *meridianv1.Request_RenewSession:
		c.kind = callRenewal
	case *meridianv1.Request_Subscribe:
		c.kind = callSubscribe
	}
	c.isProvisional = (c.isClosed() || c.kind == callGetTransaction) && r.getClosure(c).GetSessionsOnly()
	return nil
}

func (r *recordSet) decodeEvent(address eventAddress) (*meridianv1.ClientEvent, error) {
	file, offset := &r.files[address>>offsetBitCount], address%(1<<offsetBitCount)
	data := file.data
	if file.frames != nil {
		data, offset = r.blocks.getBlock(uint64(address/blockBytes), file.frames[offset/blockBytes]), offset%blockBytes
	}
	encoded, _ := protowire.ConsumeBytes(data[min(int(offset), len(data)):])
	event := &meridianv1.ClientEvent{}
	if err := event.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("%s: %w", r.describeAddress(address), err)
	}
	return event, nil
}

// getRequest clears without_session in the ResolveRequest of an instance, for which it has no effect.
func (r *recordSet) getRequest(c *call) *meridianv1.Request {
	event, _ := r.decodeEvent(c.request) // classifyCall has decoded it before.
	if resolve := event.GetRequest().GetResolveRequest(); resolve != nil && event.Role == meridianv1.Role_ROLE_INSTANCE {
		resolve.WithoutSession = false
	}
	return event.GetRequest()
}

// getResponse returns nil if there is no response. A malformed one is nil too, and then fails the
// comparison with the model.
func (r *recordSet) getResponse(c *call) *meridianv1.Response {
	if c.response == noEvent {
		return nil
	}
	event, _ := r.decodeEvent(c.response)
	return event.GetResponse()
}

func (r *recordSet) describeAddress(address eventAddress) string {
	return fmt.Sprintf("%s offset %d", r.files[address>>offsetBitCount].name, address%(1<<offsetBitCount))
}

// callDescription formats a call only if its violation is kept.
type callDescription struct {
	records *recordSet
	call    *call
}

func (d callDescription) String() string {
	return fmt.Sprintf("call at %s (sent %d, answered %d with %v at timestamp %d) {%.700s}",
		d.records.describeAddress(d.call.request), d.call.invokeTime, d.call.returnTime, meridianv1.Code(d.call.code),
		d.call.timestamp, d.records.getRequest(d.call).String())
}

func (v *verification) describeCall(c *call) fmt.Stringer { return callDescription{v.records, c} }

// reportCall reports a violation whose evidence starts with c.
func (v *verification) reportCall(promise Promise, c *call, format string, arguments ...any) {
	v.reportViolation(promise, c.timestamp, format+": %v", append(arguments, v.describeCall(c))...)
}

// visitAccounts calls visit with each account that action can use or change, possibly with repeats and 0.
func visitAccounts(action *meridianv1.Action, visit func(account uint64)) {
	visit(action.GetActor())
	for _, lease := range action.GetLeases() {
		visit(lease.GetAccount())
	}
	for _, precondition := range action.GetTransaction().GetPreconditions() {
		visit(precondition.GetItem().GetAccount() | precondition.GetClaim().GetAccount())
	}
	for _, operation := range action.GetTransaction().GetOperations() {
		source, destination := getOperationAccounts(operation)
		visit(source)
		if destination != source {
			visit(destination)
		}
	}
}

// getOperationAccounts returns the account that operation takes from or changes, and the account that
// receives. They are equal unless it transfers something.
func getOperationAccounts(operation *meridianv1.Operation) (source, destination uint64) {
	switch body := operation.GetBody().(type) {
	case *meridianv1.Operation_MintItem:
		source = body.MintItem.GetAccount()
	case *meridianv1.Operation_BurnItem:
		source = body.BurnItem.GetAccount()
	case *meridianv1.Operation_MoveItem:
		source, destination = body.MoveItem.GetAccount(), body.MoveItem.GetToAccount()
	case *meridianv1.Operation_SplitItem:
		source, destination = body.SplitItem.GetAccount(), body.SplitItem.GetToAccount()
	case *meridianv1.Operation_MergeItems:
		source = body.MergeItems.GetAccount()
	case *meridianv1.Operation_SetAttributes:
		source = body.SetAttributes.GetAccount()
	case *meridianv1.Operation_MintMoney:
		source = body.MintMoney.GetAccount()
	case *meridianv1.Operation_BurnMoney:
		source = body.BurnMoney.GetAccount()
	case *meridianv1.Operation_Pay:
		source, destination = body.Pay.GetAccount(), body.Pay.GetToAccount()
	case *meridianv1.Operation_SetClaim:
		source = body.SetClaim.GetAccount()
	case *meridianv1.Operation_SetDrawLocations:
		source = body.SetDrawLocations.GetAccount()
	}
	if destination == 0 {
		destination = source
	}
	return source, destination
}

// getActionBook returns the book that action names, or 0.
func getActionBook(action *meridianv1.Action) bookID {
	return getBookID(action.GetPlaceOrder()) | getBookID(action.GetCancelOrders()) |
		getBookID(action.GetAmendOrder()) | getBookID(action.GetHaltBook()) | getBookID(action.GetSetBookFees())
}
