package shard

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
)

// credentialSet is a set of credential IDs that only grows. Its zero value is empty.
type credentialSet struct {
	// ids is in the order of insertion.
	ids     []uint64
	members hashtable.Table[hashtable.ID, bool]
}

func (set *credentialSet) contains(id uint64) bool {
	return len(set.ids) > 0 && id != 0 && set.members.Get(hashtable.ID(id))
}

// add ignores the ID 0, which is that of the cluster's own commands.
func (set *credentialSet) add(id uint64) {
	if id != 0 && !set.contains(id) {
		set.ids = append(set.ids, id)
		set.members.Set(hashtable.ID(id), true)
	}
}

func (set *credentialSet) append(buffer []byte) []byte {
	for _, id := range set.ids {
		buffer = codec.AppendFixed64(buffer, id)
	}
	return buffer
}

func (set *credentialSet) read(reader *codec.Reader) {
	for reader.Len() > 0 && reader.Err() == nil {
		set.add(reader.Fixed64())
	}
}

// NewRevokedCredentialError returns the refusal of a call whose credential a shard has revoked.
func NewRevokedCredentialError() *meridianv1.Error {
	return newError(meridianv1.Code_CODE_UNAUTHENTICATED, "the caller's credential is revoked")
}

// RevokeCredential makes the shard, and every shard that is later split or restored from it, refuse the commands of credentialID.
func (s *Shard) RevokeCredential(credentialID uint64) { s.revokedCredentials.add(credentialID) }

// IsCredentialRevoked reports whether RevokeCredential was called for credentialID.
func (s *Shard) IsCredentialRevoked(credentialID uint64) bool {
	return s.revokedCredentials.contains(credentialID)
}

// ListRevokedCredentials returns the IDs of the revoked credentials in log order. The elements never change, so any goroutine may read them.
func (s *Shard) ListRevokedCredentials() []uint64 { return slices.Clip(s.revokedCredentials.ids) }

// IsRevocationComplete reports whether credentialID is revoked, and has no undecided transaction on this shard.
func (s *Shard) IsRevocationComplete(credentialID uint64) bool {
	for _, f := range s.fragments.byID.All() {
		if f.command.CredentialID == credentialID {
			return false
		}
	}
	return s.IsCredentialRevoked(credentialID)
}
