package shard

import (
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
)

// Notification is what a transaction did to an account that another session leases, or the end of a session.
type Notification struct {
	Session command.Session
	Account uint64
	ordering.Position
	// Body is an encoded meridianv1.Notification, or empty if that was too large.
	Body []byte
}

// IsSessionEnd reports whether n says that every shard has confirmed the revocation of the location's sessions up to Session.
func (n *Notification) IsSessionEnd() bool { return n.Account == 0 }
