package importer

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
)

const (
	// importKind is the kind of an ImportAccount's record.
	importKind = ".import"
	// maxReleasedGap exceeds the number of consecutive parts that an import of the first release can have left out.
	// Those were all in flight together, in 2,048 slots, and two consecutive parts took at least 33 slots.
	maxReleasedGap = 128
)

// accountImport is the import of one account, as one action for each part.
type accountImport struct {
	name    string
	account uint64
	parts   []*meridianv1.ImportAccount
	// resumesFirstRelease is Options.ResumesFirstRelease.
	resumesFirstRelease bool
	// getRules is pipeline.getRules.
	getRules func() (*catalog.Rules, error)
}

// newAccountImport gives the first part a digest of the others. That part commits first, so the ledger
// refuses every run with other content, also a concurrent one, before it changes anything.
func newAccountImport(name string, account uint64, parts []*meridianv1.ImportAccount) (*accountImport, error) {
	digest := binary.AppendUvarint(nil, uint64(len(parts)))
	if len(parts) > 1 {
		hasher := xxh3.New()
		for _, part := range parts[1:] {
			encoded, err := part.MarshalVT()
			if err != nil {
				return nil, err
			}
			_, _ = hasher.Write(encoded) // A hash returns no error.
		}
		digest = hasher.Sum(digest)
	}
	if len(parts) > 0 {
		parts[0].Metadata = digest
	}
	return &accountImport{name: name, account: account, parts: parts}, nil
}

// makeRequestID returns a UUIDv7 whose timestamp is the low 40 bits of the account, which is before 2005
// and so far from those of live requests. Input in account order then has ascending IDs, for which
// the ledger's duplicate check reads no disk. The other bits are a hash of the name, partIndex and
// generation. Changing this would let earlier imports apply again.
func (a *accountImport) makeRequestID(partIndex int, generation uint32) []byte {
	id := xxh3.HashString128Seed(a.name, uint64(generation)<<32|uint64(partIndex)).Bytes()
	binary.BigEndian.PutUint64(id[:], a.account%(1<<40)<<16|0x7000|uint64(id[7]))
	id[8] = id[8]&0x3f | 0x80
	return id[:]
}

func (a *accountImport) newRequest(part *meridianv1.ImportAccount, requestID []byte) *meridianv1.Request {
	action := &meridianv1.Action{Actor: a.account, RequestId: requestID, Body: &meridianv1.Action_ImportAccount{ImportAccount: part}}
	return &meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}
}

// sendMissingParts commits the parts that no earlier run has, in order.
func (a *accountImport) sendMissingParts(ctx context.Context, ledger *client.Client) error {
	requests, err := a.findMissingParts(ctx, ledger)
	committedCount := len(a.parts) - len(requests)
	if err == nil && committedCount == 0 && len(a.parts) > 1 {
		err = a.checkCatalog()
	}
	for index := 0; index < len(requests) && err == nil; index++ {
		if _, err = ledger.Call(ctx, requests[index]); committedCount+index > 0 && isCatalogRejection(client.GetCode(err)) {
			return fmt.Errorf("%w; the line is imported in part and must stay unchanged: publish a catalog that accepts it", err)
		}
	}
	if client.GetCode(err) == meridianv1.Code_CODE_REQUEST_ID_CONFLICT {
		return a.newConflictError()
	}
	return err
}

// findMissingParts fails if any committed part differs from a's, or follows its last. It checks them all,
// because the first release stored no digest and committed parts in any order.
func (a *accountImport) findMissingParts(ctx context.Context, ledger *client.Client) (requests []*meridianv1.Request, err error) {
	committedEnd := 0
	hasDigest := false
	for index := 0; index < len(a.parts) || index == len(a.parts) && !hasDigest; index++ {
		makeRequestID := func(generation uint32) []byte { return a.makeRequestID(index, generation) }
		state, err := idempotency.Key{Actor: a.account, Kind: importKind, MakeRequestID: makeRequestID}.FindState(ctx, ledger)
		switch {
		case err != nil:
			return nil, err
		case state.Record != nil && (index == len(a.parts) || !a.matchesRecord(a.parts[index], state)):
			return nil, a.newConflictError()
		case state.Record != nil:
			committedEnd, hasDigest = index+1, hasDigest || len(state.Record.Metadata) > 0
		case index < len(a.parts):
			requests = append(requests, a.newRequest(a.parts[index], state.RequestID))
		}
	}
	if hasDigest {
		return requests, nil // The run that stored it has made the other checks.
	}
	if err := a.checkLaterParts(ctx, ledger); err != nil {
		return nil, err
	}
	if committedEnd > 0 && committedEnd < len(a.parts) && !a.resumesFirstRelease {
		return nil, fmt.Errorf("the first release imported the start of this line under the name %q, and did not record whether its line ended there; "+
			"if the line is unchanged and that import was interrupted, give --resume-first-release", a.name)
	}
	return requests, nil
}

// checkLaterParts fails if the first release has committed a part beyond a's last, after a gap.
func (a *accountImport) checkLaterParts(ctx context.Context, ledger *client.Client) error {
	query := &meridianv1.ListHistory{Account: a.account, Kind: importKind}
	for {
		response, err := ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}})
		if err != nil {
			return fmt.Errorf("list the earlier imports: %w", err)
		}
		for _, record := range response.History.GetRecords() {
			for offset := 0; offset < maxReleasedGap && len(record.Metadata) == 0; offset++ {
				if bytes.Equal(record.RequestId, a.makeRequestID(len(a.parts)+offset, 0)) {
					return a.newConflictError()
				}
			}
		}
		if query.Before = response.History.GetNext(); query.Before == nil {
			return nil
		}
	}
}

func (a *accountImport) matchesRecord(part *meridianv1.ImportAccount, state idempotency.State) bool {
	if len(state.Record.Metadata) == 0 {
		part = &meridianv1.ImportAccount{Wallets: part.Wallets, Items: part.Items}
	}
	return state.HasBody(a.newRequest(part, state.RequestID))
}

func (a *accountImport) newConflictError() error {
	return fmt.Errorf("already imported, wholly or in part, with other content under the name %q; "+
		"restore the line, and import any additions under another name", a.name)
}
