package client

import (
	"context"
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// NewPublishCatalog returns an operator's request that replaces the catalog. It succeeds once every shard enforces the rules.
func NewPublishCatalog(catalog *meridianv1.Catalog, note string) *meridianv1.Request {
	publication := &meridianv1.PublishCatalog{Catalog: catalog, Note: note}
	return NewAction(Party{Account: math.MaxUint64}, &meridianv1.Action{Body: &meridianv1.Action_PublishCatalog{PublishCatalog: publication}})
}

// GetCatalog returns the latest published catalog, which is nil if there is none, and the version that every shard enforces.
func (c *Client) GetCatalog(ctx context.Context) (*meridianv1.CatalogStatus, error) {
	response, err := c.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_GetCatalog{GetCatalog: &meridianv1.GetCatalog{}}})
	return response.GetCatalog(), err
}
