package main

import "testing"

func TestRevokeLeaseAndRegisterTicketsPrintJSON(t *testing.T) {
	r := startCommandRunner(t)
	r.checkOutAccount(r.dialRole("operator"), 42)
	r.expectOutput(`^\{ "account": "42", "revoked": true, "epoch": "1", "location": "9" \} $`, "revoke-lease 42 --json")
	r.expectOutput(`^\{ "account": "42", "revoked": false \} $`, "revoke-lease 42 --json")
	r.compensateAsFirstRelease(42, "SUP-1")
	r.expectOutput(`^\{ "compensation_count": 1 \} $`, "register-tickets --json")
}
