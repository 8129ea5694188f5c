package checker

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// encodeCall returns the two events of a read, and the length of the first.
func encodeCall(t testing.TB) (data []byte, requestLength int) {
	t.Helper()
	var file recordFile
	request := client.NewRead(nil, &meridianv1.AccountQuery{Account: 1, Wallets: true})
	response := &meridianv1.Response{Timestamp: 5, Read: &meridianv1.ReadResult{Accounts: []*meridianv1.AccountView{{Account: 1, Status: &meridianv1.AccountStatus{}}}}}
	for _, event := range []*meridianv1.ClientEvent{{CallId: 1, Time: 1, Request: request}, {CallId: 1, Time: 9, Response: response}} {
		requestLength = len(file.data)
		if err := file.appendEvent(event); err != nil {
			t.Fatal(err)
		}
	}
	return file.data, requestLength
}

func TestRecordOfDeadClientMayEndAnywhere(t *testing.T) {
	data, requestLength := encodeCall(t)
	for length := requestLength; length <= len(data); length++ {
		for _, zeroCount := range []int{0, 100} {
			file := recordFile{data: slices.Concat(data[:length], make([]byte, zeroCount))}
			chunks, err := file.joinEvents(0)
			calls := slices.Concat(chunks...)
			if err != nil || len(calls) != 1 {
				t.Fatalf("length %d and %d zero bytes: %d calls and error %v, expected 1 call", length, zeroCount, len(calls), err)
			}
			// The last byte of the response is itself zero.
			if isWhole := length+min(zeroCount, 1) >= len(data); calls[0].succeeded() != isWhole {
				t.Errorf("length %d and %d zero bytes: answered is %t, expected %t", length, zeroCount, calls[0].succeeded(), isWhole)
			}
		}
	}
}

func TestDamagedRecordIsAnError(t *testing.T) {
	data, requestLength := encodeCall(t)
	for name, damaged := range map[string][]byte{
		"zero bytes in the middle":   slices.Concat(data[:requestLength], make([]byte, 8), data[requestLength:]),
		"a response with no request": data[requestLength:],
		"a reused call ID":           slices.Concat(data[:requestLength], data),
		"another format":             []byte(`{"events": []}`),
	} {
		file := recordFile{name: "damaged.record", data: damaged}
		if _, err := file.joinEvents(0); err == nil || !strings.Contains(err.Error(), file.name) {
			t.Errorf("%s: error %v, expected one that names the file", name, err)
		}
	}
}

func TestDamagedCompressedRecordIsAnError(t *testing.T) {
	data, _ := encodeCall(t)
	var buffer bytes.Buffer
	if err := (&recordFile{data: data}).compress(&buffer); err != nil {
		t.Fatal(err)
	}
	joinEvents := func(data []byte) ([]call, error) {
		chunks, err := (&recordFile{data: data}).joinEvents(0)
		return slices.Concat(chunks...), err
	}
	expected, _ := joinEvents(data)
	compressed := buffer.Bytes()
	if actual, err := joinEvents(compressed); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("calls %v and error %v, expected %v", actual, err, expected)
	}
	for index := 1; index < len(compressed); index++ {
		if _, err := joinEvents(compressed[:index]); err == nil {
			t.Errorf("no error for the first %d of %d bytes", index, len(compressed))
		}
		damaged := slices.Clone(compressed)
		damaged[index] ^= 1
		if actual, err := joinEvents(damaged); err == nil && !slices.Equal(actual, expected) {
			t.Errorf("no error for a flipped bit at offset %d", index)
		}
	}
}

func FuzzRecordFile(f *testing.F) {
	data, _ := encodeCall(f)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		run, err := newVerification(Options{Parallelism: 1}, []recordFile{{data: data}})
		if err != nil {
			return
		}
		if _, err := run.checkHistory(func(func([]*meridianv1.TransactionRecord) error) error { return nil }); err != nil {
			t.Fatalf("checking an empty history: %v", err)
		}
	})
}
