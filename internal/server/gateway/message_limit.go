package gateway

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

const (
	// defaultReceiveLimitBytes is the largest message that gRPC libraries accept by default.
	defaultReceiveLimitBytes = 4 << 20
	// maxGRPCBatchBytes bounds a batch of several responses or records, whatever the caller's limit.
	maxGRPCBatchBytes  = defaultReceiveLimitBytes - 1
	recordPartBytes    = 1 << 20
	receiveLimitAdvice = "raise the gRPC client's maximum receive message size and send that size in the metadata " + wire.ReceiveLimitKey
)

// getReceiveLimit returns the size of the largest message that the caller of a gRPC stream accepts. gRPC does not
// transmit it, and a larger message would end the stream.
func getReceiveLimit(ctx context.Context) (limitBytes int, failure *meridianv1.Error) {
	// A caller's own value comes beside that of the SDK's connection.
	for _, text := range metadata.ValueFromIncomingContext(ctx, wire.ReceiveLimitKey) {
		statedBytes, err := strconv.Atoi(cmp.Or(text, strconv.Itoa(defaultReceiveLimitBytes)))
		if err != nil || statedBytes < defaultReceiveLimitBytes {
			return 0, newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "metadata %s is %.40q, expected an integer of at least %d",
				wire.ReceiveLimitKey, text, defaultReceiveLimitBytes)
		}
		limitBytes = min(cmp.Or(limitBytes, statedBytes), statedBytes)
	}
	return cmp.Or(limitBytes, defaultReceiveLimitBytes), nil
}

// limitedStream divides the response batches of a gRPC stream, and replaces a response above limitBytes by an error.
type limitedStream struct {
	wire.Stream
	limitBytes int
}

func (s limitedStream) Send(batch []byte) error {
	for len(batch) > maxGRPCBatchBytes {
		scanner := wire.Scanner{Remaining: batch}
		scanner.Scan()
		firstResponse, length := scanner.Bytes, len(batch)-len(scanner.Remaining)
		for scanner.Scan() && len(batch)-len(scanner.Remaining) <= maxGRPCBatchBytes {
			length = len(batch) - len(scanner.Remaining)
		}
		message := batch[:length]
		if length > s.limitBytes {
			message = s.encodeOversizeFailure(firstResponse, length)
		}
		if batch = batch[length:]; len(batch) == 0 {
			return s.Stream.Send(message)
		}
		if err := s.Stream.Send(message); err != nil {
			return err
		}
	}
	return s.Stream.Send(batch)
}

// encodeOversizeFailure returns the batch that replaces response. Only reads and queries have such large responses,
// so the code's promise that nothing was stored holds.
func (s limitedStream) encodeOversizeFailure(response []byte, sizeBytes int) []byte {
	replacement := &meridianv1.Response{Tag: peekTag(response), Error: newFailure(meridianv1.Code_CODE_LIMIT_EXCEEDED,
		"the response has %d bytes, above the receive limit of %d: request less, or %s", sizeBytes, s.limitBytes, receiveLimitAdvice)}
	return wire.AppendElement(nil, encodeResponse(replacement), nil)
}

// limitedFeed divides the feed batches of a gRPC stream.
type limitedFeed struct {
	send         func(*meridianv1.FeedBatch) error
	limitBytes   int
	acceptsParts bool
}

func (f limitedFeed) sendBatch(batch *meridianv1.FeedBatch) error {
	sizeBytes, records := batch.SizeVT(), batch.Records
	switch {
	case sizeBytes <= maxGRPCBatchBytes:
		return f.send(batch)
	case len(records) > 1:
		middle := len(records) / 2
		last := records[middle-1]
		position := &meridianv1.Position{Timestamp: last.Timestamp, TransactionId: last.TransactionId, RestoreId: last.RestoreId}
		if err := f.sendBatch(&meridianv1.FeedBatch{Records: records[:middle], Position: position}); err != nil {
			return err
		}
		return f.sendBatch(&meridianv1.FeedBatch{Records: records[middle:], Position: batch.Position})
	case f.acceptsParts:
		return f.sendParts(records[0], batch.Position)
	case sizeBytes <= f.limitBytes:
		return f.send(batch)
	}
	return refusalError{newFailure(meridianv1.Code_CODE_LIMIT_EXCEEDED,
		"the batch of transaction %d has %d bytes, above the receive limit of %d: set accept_record_parts, or %s",
		records[0].TransactionId, sizeBytes, f.limitBytes, receiveLimitAdvice)}
}

func (f limitedFeed) sendParts(record *meridianv1.TransactionRecord, position *meridianv1.Position) error {
	encoded, _ := record.MarshalVT() // MarshalVT has no failure path for these messages.
	remainingBytes := len(encoded)
	for part := range slices.Chunk(encoded, recordPartBytes) {
		batch := &meridianv1.FeedBatch{RecordPart: part}
		if remainingBytes -= len(part); remainingBytes == 0 {
			batch.Position = position
		}
		if err := f.send(batch); err != nil {
			return err
		}
	}
	return nil
}

// codedError is an error that ends a feed with its own code.
type codedError interface {
	error
	GetDetails() *meridianv1.Error
}

type refusalError struct{ details *meridianv1.Error }

func (e refusalError) Error() string { return e.details.Message }

func (e refusalError) GetDetails() *meridianv1.Error { return e.details }
