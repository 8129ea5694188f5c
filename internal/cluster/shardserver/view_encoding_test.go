package shardserver

import (
	"bytes"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

func TestResponseWithFetchedViewsEqualsItsGeneratedEncoding(t *testing.T) {
	accounts := []*meridianv1.AccountView{{Account: 7, Items: []*meridianv1.Item{{Id: 1, Attributes: make([]byte, 300)}}}, {Account: 8}}
	for _, book := range []*meridianv1.BookView{nil, {Commodity: 9}} {
		complete := &meridianv1.Response{Timestamp: 5, Read: &meridianv1.ReadResult{Accounts: accounts, Book: book}}
		for fetchedMask := range 1 << (len(accounts) + 1) {
			fetch := viewFetch{response: complete.CloneVT(), views: make([][]byte, len(accounts)+1)}
			for index, view := range accounts {
				if fetchedMask>>index&1 != 0 {
					fetch.views[index], fetch.response.Read.Accounts[index] = codec.AppendProto(nil, view), nil
				}
			}
			if book != nil && fetchedMask>>len(accounts) != 0 {
				fetch.views[len(accounts)], fetch.response.Read.Book = codec.AppendProto(nil, book), nil
			}
			if encoded, expected := fetch.encodeResponse(), codec.AppendProto(nil, complete); !bytes.Equal(encoded, expected) {
				t.Errorf("book %v, fetched views %03b: encoding %x, expected %x", book, fetchedMask, encoded, expected)
			}
		}
	}
}
