#!/usr/bin/env bash
# Measures how the failure of one node delays transactions. It starts a fresh cluster on this machine, offers a
# fixed rate, and sends a signal to one node in each period. The node returns after half of the period. For each
# fault it prints the failures and the slowest transaction, until the return and after it.
#
# FAULTS lists TARGET:SIGNAL pairs. A target is leader, follower or other, which is any node without a vote.
# NODES (3), OBJECTS (500000), RATE (5000), MIX (transactions), PERIOD_SECONDS (20), PORT (7400), DEV_FLAGS and
# LOAD_FLAGS change the setting. It needs jq, and exits with 1 if a transaction fails or takes over LIMIT_MS (1000).
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/dev-cluster.sh

read -ra faults <<<"${FAULTS:-leader:KILL follower:KILL leader:STOP follower:STOP leader:TERM follower:TERM}"
read -ra dev_flags <<<"${DEV_FLAGS:-}"
period_seconds=${PERIOD_SECONDS:-20}
# The generator reads every folder before the warmup.
preparation_seconds=6 warmup_seconds=8
for fault in "${faults[@]}"; do
  [[ $fault =~ ^(leader|follower|other):(KILL|STOP|TERM)$ ]] ||
    { echo "fault '$fault' must be leader, follower or other, a colon, and KILL, STOP or TERM" >&2 && exit 2; }
done

sleep_until_second() { sleep "$(jq -n "[$start_time + $1 - now, 0] | max")"; }

get_node_field() { jq -r --argjson id "$1" ".nodes[] | select(.id == \$id) | $2" "$directory/cluster/cluster.json"; }

find_node() {
  bin/quire cluster status --json | jq -e --arg target "$1" '.leader as $leader | [.nodes[] |
    select($target == if .id == $leader then "leader" elif .roles | index("voter") then "follower" else "other" end)][-1].id' ||
    { echo "the cluster has no node for the target '$1'" >&2 && return 1; }
}

# inject_fault TARGET SIGNAL RETURN_SECOND
inject_fault() {
  local id pid node_command
  id=$(find_node "$1")
  pid=${affected_pids[$id]:-$(get_node_field "$id" .pid)}
  affected_pids[id]=$pid
  kill "-$2" "$pid"
  sleep_until_second "$3"
  if [ "$2" = STOP ]; then
    kill -CONT "$pid"
    return
  fi
  while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
  mapfile -t node_command < <(get_node_field "$id" '.command[]')
  GOMAXPROCS=$node_max_procs "${node_command[@]}" >>"$(get_node_field "$id" .log_file)" 2>&1 &
  affected_pids[id]=$!
}

stop_processes() {
  kill -CONT "${affected_pids[@]}" 2>/dev/null || true
  kill "$cluster_pid" "$generator_pid" "${affected_pids[@]}" 2>/dev/null || true
  wait
  rm -rf "$directory"
}

affected_pids=() node_max_procs=${GOMAXPROCS:-}
start_cluster "${NODES:-3}" "${OBJECTS:-500000}" "${dev_flags[@]}"
QUIRE_ENDPOINT=$(jq -r '[.nodes[:3][].endpoint] | join(",")' "$directory/cluster/cluster.json")
start_time=$(($(date +%s) + preparation_seconds + warmup_seconds))
bin/quire-bench run --mix "${MIX:-transactions}" --rate "${RATE:-5000}" --start-at $((start_time - warmup_seconds)) --warmup "${warmup_seconds}s" \
  --duration "$(((${#faults[@]} + 1) * period_seconds))s" --timeline --json >"$directory/report.json" &
generator_pid=$!
trap stop_processes EXIT

for index in "${!faults[@]}"; do
  sleep_until_second $(((index + 1) * period_seconds + 1))
  inject_fault "${faults[index]%:*}" "${faults[index]#*:}" $(((index + 1) * period_seconds + period_seconds / 2))
done
wait "$generator_pid" || true

jq -r --argjson period "$period_seconds" --argjson limit "${LIMIT_MS:-1000}" --arg faults "none ${faults[*]}" '
  def describe_seconds: "\(map(.failed_count) | add) failed, slowest \(map(.max_ms // 0) | max | round) ms";
  ($period / 2 | floor) as $half |
  (($faults | split(" ") | to_entries[]) as $fault | .timeline[$fault.key * $period:][:$period] |
    "\($fault.value): \(.[:$half] | describe_seconds); then \(.[$half:] | describe_seconds)"),
  "whole run: p99 \(.p99_ms) ms, audit_ok \(.audit_ok)",
  if .audit_ok and .failed_count == 0 and .max_ms <= $limit then empty
  else "the audit or a transaction failed, or one took over \($limit) ms\n" | halt_error(1) end
' "$directory/report.json"
