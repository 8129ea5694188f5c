package query

import (
	"context"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// operationGetCatalog returns in tally the enforced version, and then the encoded catalog.
const operationGetCatalog operation = 40

func (s *Source) getCatalog(reply *shardReply) error {
	reply.tally = append(codec.AppendUint(nil, s.EnforcedCatalogVersion), s.Catalog...)
	return nil
}

func (s *Service) getCatalog(ctx context.Context, response *meridianv1.Response) error {
	reply, err := s.queryShard(ctx, makeSlotTarget(shard.CatalogSlot), shardRequest{operation: operationGetCatalog})
	if err != nil {
		return err
	}
	reader := codec.NewReader(reply.tally)
	response.Timestamp, response.Catalog = reply.clock, &meridianv1.CatalogStatus{EnforcedVersion: reader.Uint()}
	if reader.Len() == 0 {
		return reader.Err()
	}
	response.Catalog.Catalog = new(meridianv1.Catalog)
	return response.Catalog.Catalog.UnmarshalVT(reader.Rest())
}
