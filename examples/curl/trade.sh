#!/usr/bin/env bash
# Mints an item and some money, trades them, and reads the result, with curl and jq alone.
# Usage: trade.sh PATH_OF_SERVICE_CREDENTIALS
set -euo pipefail
credentials=${1:?usage: trade.sh PATH_OF_SERVICE_CREDENTIALS}
address=$(jq -r '.addresses[0]' "$credentials")
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
jq -r .ca_certificate "$credentials" >"$directory/ca.pem"
jq -r '"Authorization: Bearer " + .token' "$credentials" >"$directory/header"

# Sends the request on standard input. A 5xx status leaves the outcome unknown, so curl repeats the
# request with the same key, which applies it at most once.
call_ledger() {
  curl --silent --show-error --fail-with-body --retry 10 --output "$directory/response" \
    --cacert "$directory/ca.pem" --header "@$directory/header" \
    --header "Idempotency-Key: $(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')" \
    --data-binary @- "https://$address/v1/call" || { cat "$directory/response" >&2; return 1; }
  cat "$directory/response"
}

item_id=$(call_ledger <<JSON | jq -r '.action.created_item_ids[0]'
{"action": {"actor": "2001", "transaction": {"kind": "grant", "operations": [
  {"mint_item": {"account": "2001", "type": 587, "quantity": "1"}},
  {"mint_money": {"account": "2002", "currency": 1, "amount": "250"}}]}}}
JSON
)

call_ledger <<JSON
{"action": {"actor": "2002", "transaction": {"kind": "trade",
  "preconditions": [{"item": {"account": "2001", "item_id": "$item_id", "version": "1", "contents_version": "1"}}],
  "operations": [
    {"move_item": {"account": "2001", "item_id": "$item_id", "to_account": "2002"}},
    {"pay": {"account": "2002", "to_account": "2001", "currency": 1, "amount": "250"}}]}}}
JSON

call_ledger <<JSON
{"get_item": {"item_id": "$item_id"}}
JSON
