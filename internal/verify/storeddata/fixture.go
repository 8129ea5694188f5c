// Package storeddata holds what the tests of a released version's stored data share: the requests that
// produce the data, and the files that record what that version computed. See docs/storage.md.
package storeddata

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// ReleasedVersions has the version of the log entries of each release, which names the files of its data.
var ReleasedVersions = []byte{2, 3, 4, 5, 6, 7}

// Log holds the committed entries of one shard.
type Log struct {
	Shard uint32
	// Genesis is empty for the child of a split or of a merge.
	Genesis []byte
	Entries []Entry
}

// Entry is one entry of a Log.
type Entry struct {
	Index uint64
	Data  []byte
}

// Run holds the logs of one cluster, with each parent before its children, and what their records name.
type Run struct {
	Logs        []Log
	Accounts    []uint64
	Commodities []uint32
	// RegionalBooks is empty before entry version 7.
	RegionalBooks []Book
}

// Book names a book.
type Book struct{ Market, Commodity uint32 }

// Exchange is an encoded request, and the encoded response that every repeat of it must get.
type Exchange struct{ Request, Response []byte }

// Save writes value to the file at path.
func Save(path string, value any) error {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	if err := errors.Join(gob.NewEncoder(writer).Encode(value), writer.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, buffer.Bytes(), 0o600)
}

// Load reads into value what Save wrote to path.
func Load(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return err
	}
	return gob.NewDecoder(reader).Decode(value)
}

// RecordExchanges executes requests, each of which is a read or has a stored result.
func RecordExchanges(execute Executor, requests []*meridianv1.Request) (exchanges []Exchange, err error) {
	for _, request := range requests {
		encodedRequest, requestError := request.MarshalVT()
		encodedResponse, responseError := getRepeatablePart(execute(request)).MarshalVT()
		if err := errors.Join(requestError, responseError); err != nil {
			return nil, err
		}
		exchanges = append(exchanges, Exchange{encodedRequest, encodedResponse})
	}
	return exchanges, nil
}

// CheckExchanges repeats the requests of exchanges, and returns an error for the first response that differs.
// It expects the open orders of frozen accounts to be cancelled.
func CheckExchanges(execute Executor, exchanges []Exchange) error {
	if len(exchanges) == 0 {
		return errors.New("the fixture has no exchange")
	}
	var requests []*meridianv1.Request
	var responses []*meridianv1.Response
	for _, exchange := range exchanges {
		request, expected := &meridianv1.Request{}, &meridianv1.Response{}
		if err := errors.Join(request.UnmarshalVT(exchange.Request), expected.UnmarshalVT(exchange.Response)); err != nil {
			return err
		}
		requests, responses = append(requests, request), append(responses, expected)
	}
	cancelled := findFrozenOrders(requests, responses)
	if err := cancelled.waitForSettlement(execute); err != nil {
		return err
	}
	for index, request := range requests {
		actual, expected := getRepeatablePart(execute(request)), responses[index]
		if expected.Read != nil {
			expected.Read = cancelled.cancelInRead(request.GetRead(), expected.Read, actual.Read)
		}
		if !proto.Equal(actual, expected) && (expected.Read == nil || !MatchesFirstRelease(actual.Read, expected.Read)) {
			return fmt.Errorf("request %v has response %v, expected %v", request, actual, expected)
		}
	}
	return nil
}

// getRepeatablePart omits the tag, the message of an error, and the timestamp of anything but a commit.
func getRepeatablePart(response *meridianv1.Response) *meridianv1.Response {
	switch {
	case response.Error != nil:
		return &meridianv1.Response{Error: &meridianv1.Error{Code: response.Error.Code}}
	case response.Action != nil:
		return &meridianv1.Response{Timestamp: response.Timestamp, Action: response.Action}
	}
	return &meridianv1.Response{Read: response.Read}
}

// MatchesFirstRelease reports whether the read actual shows the state that the first release showed as expected.
// That release had no contents_version, and set checked_out only on the items that a lease lists, not on their contents.
func MatchesFirstRelease(actual, expected *meridianv1.ReadResult) bool {
	actual, expected = actual.CloneVT(), expected.CloneVT()
	for _, view := range actual.GetAccounts() {
		for _, item := range view.Items {
			item.ContentsVersion = 0
		}
	}
	for _, view := range expected.GetAccounts() {
		items := map[uint64]*meridianv1.Item{}
		for _, item := range view.Items {
			items[item.Id] = item
		}
		for _, item := range view.Items {
			for container := items[item.ContainerId]; container != nil; container = items[container.ContainerId] {
				item.CheckedOut = item.CheckedOut || container.CheckedOut
			}
		}
	}
	return proto.Equal(actual, expected)
}

// NewAccountRead returns a read of all parts of account.
func NewAccountRead(account uint64) *meridianv1.Request {
	query := &meridianv1.AccountQuery{Account: account, Wallets: true, ItemLimit: 1000, Status: true, Orders: true, ClaimKeys: []uint64{0, 1, 2, 3}}
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{query}}}}
}

// NewBookRead returns a read of the levels and candles of a book, and of the orders and the payable of account.
func NewBookRead(book Book, account uint64) *meridianv1.Request {
	query := &meridianv1.BookQuery{Market: book.Market, Commodity: book.Commodity, Account: account, Depth: 100, CandleCount: 240}
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Book: query}}}
}
