#!/usr/bin/env bash
# Writes a fixture into the new folder $2 with the program $1: the data of a one-node cluster that was killed with
# spans still pending, the traces that it had shown before, a cursor after their first 100 spans, and its ledger.
# Further arguments go to `sim`, such as `--probes --labels`. Add one whenever a stored format changes.
set -euo pipefail
reqpath=$(realpath "$1")
port=${PORT:-9900}
export REQPATH_FROM=http://127.0.0.1:$port
mkdir "$2"
fixture=$(realpath "$2")
scratch=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$scratch"' EXIT
cd "$scratch"

"$reqpath" cluster up --nodes 1 --dir . --port "$port" &
until "$reqpath" status >/dev/null 2>&1; do sleep 0.2; done
"$reqpath" sim tiny --seed 1 --seconds 600 --load 0.1 "${@:3}" --to "$REQPATH_FROM" &
agents=$!
until [[ -f node-1/consensus/snapshot ]]; do sleep 1; done
sleep 25
curl --fail --silent --noproxy "*" --output /dev/null --write-out "%header{reqpath-next}" "$REQPATH_FROM/api/v1/export?limit=100" >"$fixture/cursor"
"$reqpath" export --out "$fixture/traces.jsonl.zst"
kill -KILL $agents
sleep 0.3
"$reqpath" status --json | jq .ledger >"$fixture/ledger.json"
kill -KILL "$(cat node-1.pid)"
jq --exit-status '.pending > 0' "$fixture/ledger.json"
tar --owner=0 --group=0 -czf "$fixture/data.tar.gz" node-1
