#!/usr/bin/env bash
# Measures commit latency during a repair. It starts a fresh cluster on this machine, offers folder
# transactions at a fixed rate, and kills a follower. It prints the time to full redundancy, and the
# median and the maximum of the per-second p99 in each phase:
#
#   before   until the kill
#   outage   from the kill until the first copy starts, which is the repair delay
#   repair   until every shard and blob group has all its copies and none is moving
#   after    the rest of the run
#
# NODES (5), OBJECTS (500000), RATE (5000), KILL_SECOND (15), DURATION_SECONDS (70), PORT (7400) and
# LOAD_FLAGS change the setting. It needs jq.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/dev-cluster.sh

kill_second=${KILL_SECOND:-15} duration_seconds=${DURATION_SECONDS:-70}
# The generator reads every folder before the warmup.
preparation_seconds=6 warmup_seconds=8

get_elapsed_seconds() { jq -n "now - $start_time"; }

# wait_for_repair_status FILTER polls the repair status until the jq FILTER holds or the run ends.
wait_for_repair_status() {
  until bin/quire cluster status --json | jq -e "(.repair | $1) or now > $start_time + $duration_seconds" >/dev/null; do
    sleep 0.25
  done
}

start_cluster "${NODES:-5}" "${OBJECTS:-500000}" --repair-delay 5s
start_time=$(($(date +%s) + preparation_seconds + warmup_seconds))
bin/quire-bench run --rate "${RATE:-5000}" --start-at $((start_time - warmup_seconds)) --warmup "${warmup_seconds}s" \
  --duration "${duration_seconds}s" --timeline --json >"$directory/report.json" &
generator_pid=$!

sleep "$(jq -n "$start_time + $kill_second - now")"
leader=$(bin/quire cluster status --json | jq .leader)
# The first node is the endpoint of the status queries.
kill -KILL "$(jq "[.nodes[1:][] | select(.id != $leader)][-1].pid" "$directory/cluster/cluster.json")"
wait_for_repair_status '.move_count > 0'
repair_start=$(get_elapsed_seconds)
wait_for_repair_status '.move_count + .degraded_shard_count + .degraded_blob_group_count == 0'
repair_end=$(get_elapsed_seconds)
wait "$generator_pid"

jq -r --argjson kill "$kill_second" --argjson repair_start "$repair_start" --argjson repair_end "$repair_end" '
  def round_to_tenth: . * 10 | round / 10;
  def describe_phase($name; $from; $until):
    .timeline[$from:$until] as $seconds | ($seconds | map(.p99_ms) | sort) as $latencies |
    "\($name): \($seconds | length) s" + if $seconds == [] then "" else
      ", p99 median \($latencies[$latencies | length / 2 | floor]) ms, maximum \($latencies[-1]) ms, \($seconds | map(.failed_count) | add) failed"
    end;
  describe_phase("before"; 0; $kill),
  describe_phase("outage"; $kill; $repair_start | floor),
  describe_phase("repair"; $repair_start | floor; $repair_end | ceil),
  describe_phase("after"; $repair_end | ceil; .duration_seconds),
  "p99 of each second: \(.timeline | map(.p99_ms // 0 | round) | join(" "))",
  "whole run: p99 \(.p99_ms) ms, audit_ok \(.audit_ok)",
  if $repair_end >= .duration_seconds then "no full redundancy within the run"
  else "full redundancy \($repair_end - $kill | round_to_tenth) s after the kill" end
' "$directory/report.json"
