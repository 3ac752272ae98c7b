#!/usr/bin/env bash
# Moves up to 6 files from TENANT/inbox/ to TENANT/archive/ and rewrites TENANT/inbox.manifest, in one
# transaction. Prints the commit version. Requires curl and jq.
#
# Usage: [QUIRE_URL=http://127.0.0.1:7400] [QUIRE_TOKEN=SECRET] folder-transaction.sh TENANT
set -euo pipefail
tenant=${1:?usage: folder-transaction.sh TENANT}

# call_store METHOD JSON writes the response to $reply. --retry resends after any failure, which is
# safe for a commit too: the same id and snapshot get the same outcome.
reply=$(mktemp)
trap 'rm -f "$reply"' EXIT
call_store() {
  curl --silent --show-error --fail-with-body --retry 3 --retry-all-errors --max-time 30 --output "$reply" \
    --header 'Content-Type: application/json' \
    --header @<(printf 'Authorization:%s\n' "${QUIRE_TOKEN:+ Bearer $QUIRE_TOKEN}") \
    --data-binary "$2" "${QUIRE_URL:-http://127.0.0.1:7400}/quire.v1.StoreService/$1" || { cat "$reply" >&2; exit 1; }
}

for _ in {1..100}; do
  # The read waits for the folder's turn, and keeps its position in the queue through turn_ticket.
  echo '{"turn_pending": true}' >"$reply"
  while jq -e .turn_pending "$reply" >/dev/null; do
    call_store Read "$(jq --arg tenant "$tenant" '{lists: [{prefix: "\($tenant)/inbox/", limit: 10000}], turn_hold_ms: 1000, turn_wait_ms: 2000, turn_ticket}' "$reply")"
  done
  request=$(jq --arg tenant "$tenant" --arg id "$(od -An -N16 -tx1 /dev/urandom | tr -d ' ')" '
    if .lists[0].next_start then error("the folder has more than one page") else . end
    | [.lists[0].entries[]?.key] as $keys
    | {id: $id, snapshot, turn_ticket, reads: [{listing: "\($tenant)/inbox/"}],
       writes: [
         ($keys[:6][] | {move: {from: ., to: "\($tenant)/archive/\(split("/")[-1])"}}),
         {put: {key: "\($tenant)/inbox.manifest", body: "\($keys[6:] | length) files" | @base64}}]}' "$reply")
  call_store Commit "$request"
  case $(jq -r '.outcome.reason // "committed"' "$reply") in
    committed) jq -r .outcome.version "$reply"; exit ;;
    conflict | snapshot_too_old) sleep "0.0$((RANDOM % 10))" ;; # run again with a new snapshot and a new id
    *) break ;;
  esac
done
echo "the transaction was aborted: $(cat "$reply")" >&2
exit 3
