#!/usr/bin/env bash
# Runs both examples against a temporary cluster and checks their results. Requires Go, curl, jq and
# Node.js 20. Set QUIRE_BINARY to use an existing quire executable.
set -euo pipefail
cd "$(dirname "$0")/.."
unset QUIRE_TOKEN QUIRE_CA_FILE QUIRE_CLUSTER_KEY
directory=$(mktemp -d)
cluster_pid=

clean_up() {
  if [ -n "$cluster_pid" ]; then
    kill "$cluster_pid" 2>/dev/null || true
    wait "$cluster_pid" || true
  fi
  rm -rf "$directory"
}
trap clean_up EXIT

expect_equal() {
  [ "$2" = "$3" ] || { echo "$1 is \"$2\", expected \"$3\"" >&2; exit 1; }
}

# start_cluster tries other ports if the chosen ones are in use.
start_cluster() {
  for attempt in 1 2 3 4 5; do
    local cluster="$directory/cluster-$attempt"
    "$quire" dev --dir "$cluster" --port $((20000 + RANDOM % 10000)) >"$directory/dev.log" 2>&1 &
    cluster_pid=$!
    while kill -0 "$cluster_pid" 2>/dev/null; do
      if [ -f "$cluster/cluster.json" ]; then
        QUIRE_ENDPOINT=$(jq -r '.nodes[0].endpoint' "$cluster/cluster.json")
        export QUIRE_ENDPOINT QUIRE_URL="http://$QUIRE_ENDPOINT"
        return
      fi
      sleep 0.1
    done
    cluster_pid=
  done
  cat "$directory/dev.log" >&2
  exit 1
}

count_objects() { "$quire" ls "$1" --json | jq '.entries | length'; }

# check_example TENANT COMMAND... runs 4 transactions at once on one folder, so that they conflict.
check_example() (
  tenant=$1
  shift
  QUIRE_TOKEN=$("$quire" token create --prefix "$tenant/" --json | jq -r .secret)
  export QUIRE_TOKEN
  curl --silent --show-error --fail --header "Authorization: Bearer $QUIRE_TOKEN" --request PUT --data-binary text \
    "$QUIRE_URL/v1/objects/$tenant/inbox/file%20[10-36].txt" >/dev/null
  pids=()
  for index in 1 2 3 4; do
    "$@" "$tenant" >"$directory/$tenant-$index.version" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
  expect_equal "the number of commits" "$(sort -u "$directory/$tenant"-*.version | grep -c '^[0-9][0-9]*$')" 4
  expect_equal "the archive's object count" "$(count_objects "$tenant/archive/")" 24
  expect_equal "the manifest" "$("$quire" get "$tenant/inbox.manifest")" "3 files"

  # The first run moves fewer than 6 files. The second sees an empty folder, and has no credential.
  "$@" "$tenant" >/dev/null
  QUIRE_TOKEN='' "$@" "$tenant" >/dev/null
  expect_equal "the inbox's object count" "$(count_objects "$tenant/inbox/")" 0
  expect_equal "the manifest" "$("$quire" get "$tenant/inbox.manifest")" "0 files"
  expect_equal "the refusal of another tenant" "$("$@" other 2>&1 | grep -o permission_denied | head -1)" permission_denied
  echo "$tenant: ok"
)

quire=${QUIRE_BINARY:-$directory/quire}
[ -n "${QUIRE_BINARY:-}" ] || go build -o "$quire" ./cmd/quire
# The copy keeps node_modules, which may contain Go files, out of the Go module.
cp -R examples/typescript "$directory/typescript"
(cd "$directory/typescript" && npm ci --no-audit --no-fund --silent && npm run --silent lint && npm run --silent build)
start_cluster
check_example shell examples/folder-transaction.sh
check_example typescript node "$directory/typescript/dist/folder-transaction.js"
