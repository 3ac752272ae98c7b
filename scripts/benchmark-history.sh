#!/usr/bin/env bash
# Measures retained history on fresh clusters on this machine, and prints JSON lines. It needs curl and jq.
#
#   scripts/benchmark-history.sh compare "capacity --duration 30s"   # alternates without and with retentions, ROUNDS (3) times
#   scripts/benchmark-history.sh rates   # each of RATES for STEP_SECONDS (12) on one cluster, first without and then with retentions
#   scripts/benchmark-history.sh scale   # memory, reads, a revert and a following backup at VERSIONS (10000000) versions
#
# NODES (3), OBJECTS (2000000), PORT (7400) and, for scale, RATE (5000) change the setting.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/dev-cluster.sh

versions_per_commit=13
rate=${RATE:-5000}
costs='{committed_per_second, p99_ms, server_cpu_us_per_commit, disk_bytes_per_commit, audit_ok}'

list_tenants() { bin/quire ls --json | jq -r '.prefixes[]'; }

retain_all_tenants() {
  list_tenants | xargs -d '\n' -P 16 -I{} bin/quire retention set {} 30d >/dev/null
}

compare_costs() {
  local words has_retention
  read -ra words <<<"$1"
  for _ in $(seq "${ROUNDS:-3}"); do
    for has_retention in false true; do (
      start_cluster "${NODES:-3}" "${OBJECTS:-2000000}"
      if "$has_retention"; then retain_all_tenants; fi
      bin/quire-bench "${words[@]}" --json |
        jq -c "{has_retention: $has_retention} + if .trials then {capacity_per_second, audit_ok} else $costs end"
    ); done
  done
}

# compare_rates ends each half at the first rate with a failure. Its last line has the highest rates with a p99 within 25 ms.
compare_rates() {
  local has_retention offered_rate
  for has_retention in false true; do
    if "$has_retention"; then retain_all_tenants; fi
    for offered_rate in ${RATES:-18500 21300 24500 28200 32400}; do
      { bin/quire-bench run --rate "$offered_rate" --warmup 2s --duration "${STEP_SECONDS:-12}s" --operation-timeout 2s --seed "$RANDOM" --json || true; } |
        jq -c "{has_retention: $has_retention, offered_per_second: $offered_rate, failed_count} + $costs" | tee -a "$directory/rates.json"
      jq -se 'last.failed_count == 0' "$directory/rates.json" >/dev/null || break
    done
  done
  jq -sc 'group_by(.has_retention) | map({has_retention: first.has_retention,
    capacity_per_second: (map(select(.p99_ms <= 25 and .failed_count == 0 and .audit_ok).offered_per_second) | max)})' "$directory/rates.json"
}

run_commits() { bin/quire-bench run --rate "$rate" --duration "$1s" --seed "$RANDOM" --json | jq -c "$costs"; }

read_metric() { curl -sf "http://$1/metrics" | awk -v name="$2" '$1 == name { print $2 }'; }

format_time() { date -u +%Y-%m-%dT%H:%M:%SZ; }

# summarize_seconds NAME reads one duration on each line.
summarize_seconds() {
  jq -sc --arg name "$1" 'sort | map(. * 1e4 | round / 10) | {name: $name, count: length, p50_ms: .[length / 2 | floor], p99_ms: .[length * 0.99 | floor], max_ms: .[-1]}'
}

# time_calls NAME METHOD reads one JSON request on each line.
time_calls() {
  local request
  while read -r request; do
    curl -sSf -o /dev/null -w '%{time_total}\n' -H 'Content-Type: application/json' -d "$request" "http://$QUIRE_ENDPOINT/quire.v1.$2"
  done | summarize_seconds "$1"
}

# fill_history sets middle_time.
fill_history() {
  local version_count=0 target_count=${VERSIONS:-10000000} step_seconds
  step_seconds=$((target_count / versions_per_commit / rate / 4 + 1))
  while ((version_count < target_count)); do
    if ((version_count <= target_count * 5 / 8)); then middle_time=$(format_time); fi
    run_commits "$step_seconds" >"$directory/step.json"
    version_count=$(jq ".committed_per_second * $step_seconds * $versions_per_commit + $version_count | round" "$directory/step.json")
    jq -c ". + {version_count: $version_count,
      resident_bytes: $(read_metric "$QUIRE_ENDPOINT" process_resident_memory_bytes),
      history_memory_bytes: $(read_metric "$QUIRE_ENDPOINT" quire_shard_history_memory_bytes),
      history_disk_bytes: $(read_metric "$QUIRE_ENDPOINT" quire_shard_history_disk_bytes)}" "$directory/step.json"
  done
}

# time_reads sets tenant to the largest one.
time_reads() {
  local version recent_version
  bin/quire ls --recursive --json | jq -c '[.entries[].key | select(contains("/"))] | .[range(0; length; length / 500 | ceil)]' >"$directory/keys"
  tenant=$(jq -rs 'map(split("/")[0] + "/") | group_by(.) | max_by(length)[0]' "$directory/keys")
  version=$(bin/quire ls "$tenant" --at "$middle_time" --json | jq .version)
  recent_version=$(bin/quire ls "$tenant" --json | jq '.version - 100')
  jq -c '{key: .}' "$directory/keys" | time_calls "versions of a file" HistoryService/ListVersions
  jq -c "{snapshot: \"$version\", lists: [{prefix: sub(\"[^/]*\$\"; \"\")}]}" "$directory/keys" | time_calls "old listing of a folder" StoreService/Read
  seq 100 | jq -c --arg prefix "$tenant" --arg time "$middle_time" '{$prefix, time_ms: (($time | fromdate) * 1000 - . * 7)}' |
    time_calls "version of the largest tenant at a time" HistoryService/ResolveTime
  seq 100 | jq -c --arg prefix "$tenant" --arg after "$recent_version" '{$prefix, $after}' |
    time_calls "its changes in the last 100 commits" HistoryService/ListChanges
}

time_audit_log() {
  local start_seconds
  start_seconds=$(jq -n now)
  bin/quire audit "$tenant" | wc -l | jq -c "{name: \"audit log of the largest tenant\", write_count: ., seconds: (now - $start_seconds)}"
}

time_following_backup() {
  local address=127.0.0.1:$((${PORT:-7400} + 90)) backup_pid load_pid
  bin/quire backup --follow --metrics-listen "$address" "$directory/backup" >&2 &
  backup_pid=$! SECONDS=0
  until [ -f "$directory/backup/manifest" ]; do
    kill -0 "$backup_pid"
    sleep 1
  done
  echo "{\"name\":\"first snapshot\",\"seconds\":$SECONDS,\"kibibytes\":$(du -sk "$directory/backup" | cut -f1)}"
  run_commits 30 &
  load_pid=$!
  while sleep 0.25 && kill -0 "$load_pid" 2>/dev/null; do
    read_metric "$address" quire_backup_lag_seconds
  done | summarize_seconds "lag of a following backup"
  kill "$backup_pid"
  wait "$load_pid" "$backup_pid"
}

# time_revert NAME [FLAG...]
time_revert() {
  local start_seconds
  start_seconds=$(jq -n now)
  bin/quire revert "$tenant" --recursive --batched --at "$middle_time" "${@:2}" --json |
    jq -c "{name: \"$1\", written_count, deleted_count, seconds: (now - $start_seconds)}"
}

case ${1:-} in
compare) compare_costs "${2:?expected the arguments of quire-bench}" ;;
rates)
  start_cluster "${NODES:-3}" "${OBJECTS:-2000000}"
  compare_rates
  ;;
scale)
  start_cluster "${NODES:-3}" "${OBJECTS:-2000000}" --read-window 30s
  retain_all_tenants
  fill_history
  time_reads
  time_audit_log
  time_following_backup
  time_revert "revert into another prefix" --into reverted/
  ;;
*)
  echo "usage: $0 compare ARGUMENTS | rates | scale" >&2
  exit 2
  ;;
esac
