#!/usr/bin/env bash
# Runs the curl and TypeScript examples against a temporary cluster. It needs Go, curl, jq and npm.
set -euo pipefail
cd "$(dirname "$0")"
directory=$(mktemp -d)
go build -o "$directory/meridian" ../cmd/meridian
"$directory/meridian" dev --port 0 --cluster-dir "$directory/cluster" >"$directory/output" &
cluster_pid=$!
trap 'kill $cluster_pid; wait $cluster_pid; rm -r "$directory"' EXIT
until grep -q ready "$directory/output"; do
  kill -0 $cluster_pid
  sleep 0.2
done

credentials=$directory/cluster/service.json
curl/trade.sh "$credentials" | jq --slurp --exit-status 'last.item.account == "2002"'
(cd typescript && npm ci --silent && npm start --silent "$credentials") | grep 'the seller has 9007199254740993'
