package shard

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
)

// setQuotaShare executes a command.TypeSetQuotaShare. After a split, both shards keep all leases until they expire.
func (s *Shard) setQuotaShare(c *command.Command, waiter Waiter) {
	request, err := quotashare.DecodeRequest(c.Payload)
	if err != nil {
		s.fail(fmt.Errorf("logged quota share of credential %d: %w", c.Actor, err))
		return
	}
	share := s.quotaShares.SetShare(c.Actor, request, s.elapsedMs)
	s.respond(waiter, &meridianv1.Response{QuotaShare: share[:]})
}

// ListQuotaReleases returns the commands that release the quota shares of all credentials whose slot the shard owns.
func (s *Shard) ListQuotaReleases() (releases []command.Command) {
	s.quotaShares.VisitReleases(func(credentialID uint64, release quotashare.Request) {
		if slot := command.AccountSlot(credentialID); s.OwnsSlot(slot) {
			releases = append(releases, command.Command{
				Type: command.TypeSetQuotaShare, Slot: slot, Actor: credentialID, CredentialID: credentialID, Payload: release.Append(nil),
			})
		}
	})
	return releases
}
