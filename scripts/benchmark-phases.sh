#!/usr/bin/env bash
# Runs quire-bench once on a cluster on this Linux machine, and prints where the time of the
# measured interval went: by stage of a request, by node, and for the whole machine.
#
#   scripts/benchmark-phases.sh WARMUP_SECONDS DURATION_SECONDS --rate 25000
#
# The cluster is fresh, with the settings of benchmark.sh, unless CLUSTER_FILE names the cluster.json
# of a loaded one; BIN (bin) then has the commands. OUTPUT_DIRECTORY keeps the report and the samples.
set -euo pipefail
(($# >= 3)) || { echo "usage: $0 WARMUP_SECONDS DURATION_SECONDS RUN_FLAG..." >&2; exit 2; }
warmup_seconds=$1 duration_seconds=$2
shift 2
output_directory=$(realpath -m "${OUTPUT_DIRECTORY:-$(mktemp -d)}")
mkdir -p "$output_directory"
if [ -n "${CLUSTER_FILE:-}" ]; then
  cluster_file=$(realpath "$CLUSTER_FILE") bin_directory=$(realpath "${BIN:-bin}")
else
  cd "$(dirname "$0")/.."
  source scripts/dev-cluster.sh
  start_cluster "${NODES:-3}" "${OBJECTS:-2000000}"
  cluster_file=$directory/cluster/cluster.json bin_directory=$PWD/bin
fi
cd "$output_directory"
QUIRE_ENDPOINT=$(jq -r '[.nodes[:3][].endpoint] | join(",")' "$cluster_file")
export QUIRE_ENDPOINT

# read_node_counters ID PID ENDPOINT prints lines of "ID COUNTER VALUE".
read_node_counters() {
  echo "$1 time $EPOCHREALTIME"
  awk -v id="$1" '{ cpu += $1; queued += $2 } END { printf "%s cpu %f\n%s run_queue %f\n", id, cpu / 1e9, id, queued / 1e9 }' /proc/"$2"/task/*/schedstat
  curl --silent --fail --noproxy '*' "http://$3/metrics" | awk -v id="$1" '/^quire_[a-z_]*_seconds_(bucket|sum)/ { print id, $0 }'
}

# Reads all nodes concurrently, so that their intervals agree. The machine's counters have the id "machine".
read_counters() (
  awk -v now="$EPOCHREALTIME" '$1 == "cpu" {
    printf "machine time %s\nmachine user %.0f\nmachine kernel %.0f\n", now, $2 + $3, $4 + $7 + $8
    printf "machine idle %s\nmachine iowait %s\nmachine steal %s\n", $5, $6, $9 }' /proc/stat
  while read -r id pid endpoint; do
    read_node_counters "$id" "$pid" "$endpoint" >"node-$id.txt" &
  done <<<"$(jq -r '.nodes[] | "\(.id) \(.pid) \(.endpoint)"' "$cluster_file")"
  wait
  cat node-*.txt | sort --stable --numeric-sort --key 1,1
  rm node-*.txt
)

sleep_until() { sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%f", (end > now ? end - now : 0) }')"; }

# The generator first reads every folder. It then prints "ready", and takes its start time from the pipe.
rm -f start-time generator.log && mkfifo start-time
"$bin_directory/quire-bench" run --warmup "${warmup_seconds}s" --duration "${duration_seconds}s" --start-at - --timeline --json "$@" \
  >report.json 2>generator.log <>start-time &
generator_pid=$!
until grep -qsx ready generator.log; do
  kill -0 "$generator_pid" || { cat generator.log >&2; exit 1; }
  sleep 0.1
done
start_time=$((EPOCHSECONDS + 2))
echo "$start_time" >start-time
sleep_until $((start_time + warmup_seconds))
read_counters >first.txt
while ((EPOCHSECONDS + 1 < start_time + warmup_seconds + duration_seconds)); do
  sleep_until $((EPOCHSECONDS + 1))
  "$bin_directory/quire" cluster status --json --timeout 1s >&3 || true
  "$bin_directory/quire" index status --json --timeout 1s >&4 || true
done 3>cluster-status.json 4>index-status.json
read_counters >last.txt
exit_status=0
wait "$generator_pid" || exit_status=$?

jq -c '{committed_per_second, p50_ms, p99_ms, max_ms, failed_count, audit_ok, sustained, server_cpu_us_per_commit,
  disk_bytes_per_commit, index_lag_p50_ms, index_lag_p99_ms}, {mean_stages}, {slowest_stages}' report.json

# Each sample gives the lag of its median, 90th-percentile and slowest member. These are their medians over the samples.
print_lags() {
  jq -rs --arg title "$1" --argjson rate "$(jq '[.committed_per_second, 1] | max' report.json)" '
    def get_quantile($q): sort | .[[($q * length | ceil) - 1, 0] | max];
    map([ '"$2"' ]) as $samples | [0.5, 0.9, 1] | map(. as $q | $samples | map(get_quantile($q)) | get_quantile(0.5) // nan | . * 10 | round / 10)
    | "\($title), ms: half \(.[0]), 90% \(.[1]), last \(.[2])"' "$3"
}
# shellcheck disable=SC2016 # $rate is a jq variable.
print_lags "Apply lag of the replicas" '.nodes[] | select(.shard_count > 0) | 1000 * .replica_lag_commits / $rate' cluster-status.json
print_lags "Text lag of the index partitions" '.partitions[].text.lag_ms' index-status.json

awk '
  # Interpolates inside the bucket, whose upper bound is twice its lower one.
  function get_quantile_ms(stage, quantile,    i, rank, lower, previous_count) {
    rank = quantile * counts[stage, "+Inf"]
    for (i = 1; counts[stage, bounds[stage, i]] < rank; i++) { lower = bounds[stage, i]; previous_count = counts[stage, lower] }
    if (bounds[stage, i] == "+Inf") return 1000 * lower
    return 1000 * (lower + (bounds[stage, i] - lower) * (rank - previous_count) / (counts[stage, bounds[stage, i]] - previous_count))
  }
  function get_share(node, counter) { return increases[node, counter] / increases[node, "time"] }
  NR == FNR { first[$1, $2] = $3; next }
  { increase = increases[$1, $2] = $3 - first[$1, $2] }
  $2 == "cpu" { nodes[++node_count] = $1 }
  $1 == "machine" && $2 != "time" { tick_count += increase }
  $2 ~ /^quire_/ {
    stage = bound = $2
    gsub(/^quire_|_seconds_(bucket|sum)|,?le="[^"]*"|[{}"]/, "", stage)
    sub(/(stage|index|result)=/, ":", stage)
    if ($2 !~ /_bucket/) { sums[stage] += increase; next }
    gsub(/.*le="|".*/, "", bound)
    if (!((stage, bound) in counts)) bounds[stage, ++bound_counts[stage]] = bound
    counts[stage, bound] += increase
  }
  END {
    printf "\nMachine, %% of all cores:"
    for (i = 1; i <= split("user kernel iowait steal idle", states); i++) printf " %s %.1f", states[i], 100 * increases["machine", states[i]] / tick_count
    printf "\n\nSeconds per second:\n%5s %8s %10s %12s %9s\n", "node", "on CPU", "run queue", "bundle sync", "log sync"
    for (i = 1; i <= node_count; i++) printf "%5s %8.2f %10.2f %12.2f %9.2f\n", nodes[i], get_share(nodes[i], "cpu"), get_share(nodes[i], "run_queue"),
      get_share(nodes[i], "quire_blob_store_batch_seconds_sum"), get_share(nodes[i], "quire_consensus_sync_seconds_sum")
    printf "\n%-26s %9s %9s %9s %9s\n", "stage", "calls/s", "mean ms", "p50 ms", "p99 ms"
    fflush()
    for (stage in sums) if ((call_count = counts[stage, "+Inf"]) > 0) printf "%-26s %9.1f %9.3f %9.3f %9.3f\n", stage,
      call_count / increases["machine", "time"], 1000 * sums[stage] / call_count, get_quantile_ms(stage, 0.5), get_quantile_ms(stage, 0.99) | "sort"
    close("sort")
  }' first.txt last.txt
echo "The report and the samples are in $output_directory" >&2
exit "$exit_status"
