#!/usr/bin/env bash
# Loses a tenant's tree twice, and recovers it with the commands of docs/history.md and docs/backup.md: by a revert, after
# the replacement of a node under load; and from an S3 server, after the loss of the cluster. It needs minio, rclone, curl and jq.
# It uses the loopback ports from PORT (9820) to PORT + 9.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill -KILL 2>/dev/null || true; wait 2>/dev/null; rm -rf "$directory"' EXIT
go build -o "$directory/bin/" ./cmd/quire ./cmd/quire-bench
cp -r docs "$directory/original"
cd "$directory"
unset "${!QUIRE_@}" "${!AWS_@}"
port=${PORT:-9820}
metrics_address=127.0.0.1:$((port + 7))
export PATH=$PWD/bin:$PATH QUIRE_BACKUP_KEY=$PWD/backup.key AWS_CONFIG_FILE=/dev/null AWS_SHARED_CREDENTIALS_FILE=/dev/null AWS_EC2_METADATA_DISABLED=true
export AWS_ACCESS_KEY_ID=test-user AWS_SECRET_ACCESS_KEY=test-password AWS_REGION=us-east-1 AWS_ENDPOINT_URL=http://127.0.0.1:$((port + 8))
declare -A process_ids

# wait_until COMMAND... retries for up to three minutes.
wait_until() {
  local deadline=$((SECONDS + 180))
  until "$@" >attempt.log 2>&1; do
    if ((SECONDS > deadline)); then
      echo "timed out waiting for: $*" >&2
      tail -n 5 ./*.log >&2
      exit 1
    fi
    sleep 0.2
  done
}

# start_process NAME COMMAND...
start_process() {
  "${@:2}" >>"$1.log" 2>&1 &
  process_ids[$1]=$!
}

# destroy_process NAME also deletes its data directory.
destroy_process() {
  kill -KILL "${process_ids[$1]}"
  wait "${process_ids[$1]}" 2>/dev/null || true
  rm -rf "$1"
}

start_node() {
  start_process "node$1" quire server --data-dir "node$1" --listen "127.0.0.1:$((port + $1))" --join "$QUIRE_ENDPOINT" --cluster-key "$QUIRE_CLUSTER_KEY"
}

# start_cluster FIRST_INDEX has short windows, so that only the retention keeps the old tree.
start_cluster() {
  export QUIRE_CLUSTER_KEY=$PWD/cluster$1.key QUIRE_ENDPOINT=127.0.0.1:$((port + $1)),127.0.0.1:$((port + $1 + 1)),127.0.0.1:$((port + $1 + 2))
  quire cluster keygen "$QUIRE_CLUSTER_KEY" >/dev/null
  for index in 0 1 2; do start_node $(($1 + index)); done
  quire cluster init --timeout 2m --conflict-window 3s --read-window 5s
}

start_backup() { start_process backup quire backup --follow --keep 30d --metrics-listen "$metrics_address" s3://offsite/quire; }

# has_backed_up UNIX_SECONDS uses only the metric of the lag.
has_backed_up() {
  local elapsed_seconds=$(($(date +%s) - $1 - 1))
  curl -sf "http://$metrics_address/metrics" | awk -v limit="$elapsed_seconds" '$1 == "quire_backup_lag_seconds" && $2 < limit { is_current = 1 } END { exit !is_current }'
}

has_replaced_node() { quire cluster status --json | jq -e '.healthy and ([.nodes[].id] | length == 3 and max == 4)'; }

has_left_read_window() { { quire ls --at "$1" --json || true; } | grep snapshot_too_old; }

# require_original PREFIX [FLAG...]
require_original() {
  rm -rf exported
  quire export "$1" exported "${@:2}"
  diff -r original exported
}

start_process minio env MINIO_ROOT_USER="$AWS_ACCESS_KEY_ID" MINIO_ROOT_PASSWORD="$AWS_SECRET_ACCESS_KEY" MINIO_BROWSER=off MINIO_UPDATE=off \
  minio server --quiet --address "${AWS_ENDPOINT_URL#http://}" minio
head -c 20M /dev/urandom >original/video.bin
touch "original/empty é.txt"
cp -r original damaged
find damaged -type f -exec sh -c 'head -c 3000 /dev/urandom >"$1"' sh {} \;
wait_until rclone mkdir ":s3,provider=Minio,env_auth=true,endpoint='$AWS_ENDPOINT_URL':offsite"

start_cluster 0
quire-bench load --objects 2000 --seed 1
quire retention set acme/ 30d
quire cluster keygen --backup backup.key
start_backup
wait_until has_backed_up "$(date +%s)"
start_process load quire-bench run --rate 100 --duration 1h
quire import original acme/
intact_version=$(quire ls acme/ --json | jq .version)
intact_time=$(quire audit acme/ --json | jq -r '.writes[-1].time')
require_original acme/ --at "$intact_time"

echo "== overwrite, delete, replace a node, revert"
quire import damaged acme/
quire rm --recursive acme/
destroy_process node1
start_node 1
wait_until has_replaced_node
wait_until has_left_read_window "$intact_version"
wait_until has_backed_up "$(date +%s)"
# Each commit now needs the new node.
destroy_process node0
wait_until quire revert acme/ --recursive --at "$intact_time"
require_original acme/

echo "== delete, destroy the cluster, restore"
quire rm --recursive acme/
wait_until has_backed_up "$(date +%s)"
quire audit acme/ >audit.txt
for name in node1 node2 backup load; do destroy_process "$name"; done
quire backup --verify s3://offsite/quire
start_cluster 3
quire restore s3://offsite/quire
quire audit acme/ | diff audit.txt -
quire revert acme/ --recursive --at "$intact_time"
require_original acme/
quire restore s3://offsite/quire --prefix acme/ --into acme-restored/ --at "$intact_version"
require_original acme-restored/
quire audit --admin
echo "The tree returned byte for byte."
