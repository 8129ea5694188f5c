package command

import (
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// A request ID has at most two records. The earlier one is then an instance's closure or a session's record of another type of
// action. Neither uses the ID up for the callers without a session, whose IDs an instance may be able to predict.

// IsSessionRequest reports whether a command with a request ID is one that an instance may send: an action with
// a session, an OpenSession, or an instance's ResolveRequest.
func (c *Command) IsSessionRequest() bool {
	return c.Session != Session{} || c.Type == TypeOpenSession || c.Type == TypeResolve && c.Flag
}

// IsSessionRecord reports whether record holds the result or the rejection of an action with a session, or of
// an OpenSession. A closure is neither.
func IsSessionRecord(record *meridianv1.TransactionRecord) bool {
	return (record.Session != nil || record.Kind == TypeOpenSession.RecordKind()) && record.Error.GetCode() != meridianv1.Code_CODE_REQUEST_CLOSED
}

// getTypeKind returns Type.RecordKind of the command that stored record. That is empty for a transaction, whose own kind has no dot.
func getTypeKind(record *meridianv1.TransactionRecord) string {
	if strings.HasPrefix(record.Kind, ".") {
		return record.Kind
	}
	return ""
}

// SelectLatestResult returns the latest of a request ID's records, which are in descending order. A closure that
// cancelled no action does not hide a session's record.
func SelectLatestResult(records []*meridianv1.TransactionRecord) *meridianv1.TransactionRecord {
	latest, earliest := records[0], records[len(records)-1]
	if IsSessionRecord(earliest) && latest.Error.GetCode() == meridianv1.Code_CODE_REQUEST_CLOSED && latest.Fingerprint == 0 {
		return earliest
	}
	return latest
}

// SelectRecord returns the one of a request ID's records, in descending order, that concerns the command under
// EntryVersion4. It returns nil if the command may still add one.
func (c *Command) SelectRecord(records []*meridianv1.TransactionRecord) *meridianv1.TransactionRecord {
	if len(records) == 0 {
		return nil
	}
	switch earliest := records[len(records)-1]; {
	case !IsSessionRecord(earliest):
		return records[0]
	case c.IsSessionRequest() || c.IsWithSession || c.Type.IsAction() && c.Type.RecordKind() == getTypeKind(earliest):
		// Another fingerprint does not prove another action: it covers shared_accounts, which a retry without a session may omit.
		return earliest
	case len(records) == 1:
		return nil
	case c.Type == TypeResolve && !c.IsWithoutSession:
		return SelectLatestResult(records)
	default:
		return records[0]
	}
}
