package query

import (
	"context"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// feedSender decodes and sends the queued batches of a feed.
type feedSender struct {
	feed       *feed
	send       func(*meridianv1.FeedBatch) error
	lineage    Lineage
	originalID uint32
	decoder    history.Decoder
	// credentialID is that of the request.
	credentialID uint64
	// position is that of the last sent batch, or of the request.
	position history.Position
}

// sendReservedBatch reserves memory for a large batch before it decodes it. It sends empty batches while it waits, so that
// the caller does not time out.
func (s *feedSender) sendReservedBatch(ctx context.Context, encoded encodedBatch) error {
	storedBytes := getTotalBytes(encoded.parts)
	for !s.feed.tryReserveMemory(storedBytes) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := s.sendBatch(encodedBatch{position: s.position}); err != nil {
			return err
		}
	}
	err := s.sendBatch(encoded)
	if storedBytes > maxUnreservedBytes {
		s.decoder = history.Decoder{} // It would keep the transaction after the release.
		s.feed.releaseMemory()
	}
	return err
}

func (s *feedSender) sendBatch(encoded encodedBatch) error {
	s.decoder.Reset()
	batch, err := encoded.decode(&s.decoder, s.lineage, s.originalID)
	if err != nil {
		return err
	}
	s.position, batch.Records = encoded.position, keepCredential(batch.Records, s.credentialID)
	return s.send(batch)
}
