package client

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// checkCredentialFilter returns an error if credentialID is not 0 and one of records has another. A node of a release without
// that filter drops it from the request, and returns every record.
func checkCredentialFilter(credentialID uint64, records []*meridianv1.TransactionRecord) error {
	for _, record := range records {
		if credentialID != 0 && record.CredentialId != credentialID {
			return fmt.Errorf("the node has ignored credential_id %d, which needs cluster version 6: finish the cluster's upgrade", credentialID)
		}
	}
	return nil
}

// requireCredentialFilter returns a Handler that passes a rejection to handler in place of a page that checkCredentialFilter refuses.
func requireCredentialFilter(credentialID uint64, handler Handler) Handler {
	return HandlerFunc(func(result Result) {
		if err := checkCredentialFilter(credentialID, result.Response().GetHistory().GetRecords()); err != nil {
			result.Outcome, result.Code = OutcomeRejected, meridianv1.Code_CODE_INVALID_ARGUMENT
			result.Encoded = encodeFailure(result.Code, err.Error())
		}
		handler.HandleResult(result)
	})
}
