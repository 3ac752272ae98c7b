#!/usr/bin/env bash
# Runs one phase of a cluster benchmark on one host. Run it on all hosts at once, as
# benchmark-cluster.sh does: each acts by its role, and waits for the others where it must.
# docs/benchmark.md describes the hosts file, and bench/README.md the phases and variables.
#
#   scripts/benchmark-host.sh HOSTS_FILE THIS_HOST PHASE [ARGUMENT...]
set -euo pipefail
shopt -s inherit_errexit extglob

exit_with_error() {
  echo "benchmark-host.sh: $*" >&2
  exit 1
}

(($# >= 3)) || exit_with_error "usage: HOSTS_FILE THIS_HOST PHASE [ARGUMENT...]"
hosts_file=$1 host=$2 phase=$3
shift 3
root=$(cd "$(dirname "$0")/.." && pwd)
system=${SYSTEM:-quire} port=${PORT:-7400} timeout_seconds=${TIMEOUT_SECONDS:-600}
floor_seconds=${FLOOR_SECONDS:-20} agent_port=$((port + 1))
# Further nodes of a host, and the floor's server beside each node, have these port offsets.
node_port_step=10 floor_port_offset=2 max_seed_count=5
bin_directory=$(realpath -m "${BIN:-$root/bin}") key_directory=$(realpath -m "${KEYS:-$root/bin/keys}")
directory=${DIRECTORY:-/var/tmp/quire-benchmark}
data_directory=$directory/$system report_directory=$directory/reports
[[ $system =~ ^(quire|postgres)$ ]] || exit_with_error "SYSTEM is '$system', expected quire or postgres"
[[ $directory == /?* ]] || exit_with_error "DIRECTORY is '$directory', expected an absolute path"

# index is the position of this host among the servers, or among the generators.
servers=() endpoints=() generators=() agent_flags=() floor_lines=() role='' zone='' index='' ports=()
while read -r line_host line_role line_zone line_node_count || [ -n "$line_host" ]; do
  [[ -z $line_host || $line_host == '#'* ]] && continue
  [[ ${line_node_count:=1} =~ ^[1-9][0-9]?$ ]] || exit_with_error "$hosts_file: host $line_host has node count '$line_node_count', expected 1 to 99"
  case $line_role in
    generator) line_index=${#generators[@]} generators+=("$line_host") line_node_count=0 ;;
    any | voter | gateway | storage) line_index=${#servers[@]} servers+=("$line_host") ;;
    *) exit_with_error "$hosts_file: host $line_host has role '$line_role', expected any, voter, gateway, storage or generator" ;;
  esac
  for ((line_port = port; line_port < port + line_node_count * node_port_step; line_port += node_port_step)); do
    endpoints+=("$line_host:$line_port")
    [ "$line_host" != "$host" ] || ports+=("$line_port")
    for floor_role in ${line_role/any/voter gateway storage}; do floor_lines+=("$line_host:$((line_port + floor_port_offset)) $floor_role"); done
  done
  if [[ $system == postgres && $line_role != generator ]]; then
    postgres_roles=(primary standby standby)
    line_role=${postgres_roles[line_index]:-unused}
  fi
  [ "$line_role" = unused ] || agent_flags+=(--agent "$line_role=$line_host:$agent_port")
  [ "$line_host" != "$host" ] || role=$line_role zone=$line_zone index=$line_index
done <"$hosts_file"
((${#servers[@]} > 0 && ${#generators[@]} > 0)) || exit_with_error "$hosts_file needs a server and a generator"
[[ $system == quire || ${#servers[@]} -ge 3 ]] || exit_with_error "$hosts_file has ${#servers[@]} servers, and PostgreSQL needs 3"
[ -n "$role" ] || exit_with_error "$hosts_file does not list host $host"
[ "$role" != unused ] || exit 0

QUIRE_ENDPOINT=$(IFS=, && echo "${endpoints[*]:0:max_seed_count}")
export QUIRE_ENDPOINT QUIRE_CLUSTER_KEY=$key_directory/cluster.key
generator_command=("$bin_directory/$system-bench")
if [ "$system" = postgres ]; then
  # shellcheck source=bench/peers/postgres/cluster.sh
  source "$root/bench/peers/postgres/cluster.sh"
  [ "$role" = generator ] || find_postgres || exit_with_error "PostgreSQL $postgres_version is not on the PATH of $host"
  PGPASSWORD=$(<"$key_directory/password")
  export PGPASSWORD
  format_postgres_url() { echo "postgres://bench@${servers[$1]}:$port/postgres?sslmode=require"; }
  postgres_url=$(format_postgres_url 0) connection_count=${CONNECTIONS:-480}
  generator_command+=(--url "$postgres_url" --connections $((connection_count / ${#generators[@]})))
fi

# Repeats the command in the arguments until it succeeds. Exits after a timeout, or if a local process has exited.
wait_until() {
  local deadline=$((SECONDS + timeout_seconds)) name
  until "$@"; do
    for name in agent "${ports[@]/#/server-}"; do
      if [ -f "$directory/$name.pid" ] && ! is_running "$name"; then
        exit_with_error "the $name on $host has exited: $(tail -n 20 "$directory/$name.log")"
      fi
    done
    ((SECONDS < deadline)) || exit_with_error "$host timed out after $timeout_seconds s waiting for: $*"
    sleep 0.2
  done
}

# Prints the start time of process $1, which distinguishes it from a later one with its id. A zombie has none.
# A process whose first thread is a zombie still has its port until the others have ended.
get_process_start_time() { awk '$3 != "Z" || $20 > 1 { print $22 }' "/proc/$1/stat" 2>/dev/null || true; }

is_running() {
  local pid start_time
  [ -f "$directory/$1.pid" ] && read -r pid start_time <"$directory/$1.pid" &&
    [[ -n $start_time && $(get_process_start_time "$pid") == "$start_time" ]]
}

# start_process NAME COMMAND... starts a process that outlives this script, unless it is running.
start_process() {
  ! is_running "$1" || return 0
  setsid "${@:2}" </dev/null >>"$directory/$1.log" 2>&1 &
  echo "$! $(get_process_start_time $!)" >"$directory/$1.pid"
}

# start_phase NAME PHASE ARGUMENT... runs a phase of this script in the background.
start_phase() { start_process "$1" "$0" "$hosts_file" "$host" "${@:2}"; }

get_pid() { cut -d ' ' -f 1 "$directory/$1.pid"; }

# stop_processes SIGNAL NAME... signals the process groups, and waits for their leaders.
stop_processes() {
  local name deadline=$((SECONDS + timeout_seconds))
  for name in "${@:2}"; do
    ! is_running "$name" || { kill "-$1" -- "-$(get_pid "$name")" && kill -CONT "$(get_pid "$name")"; } 2>/dev/null || true
  done
  for name in "${@:2}"; do
    while is_running "$name"; do
      ((SECONDS < deadline)) || kill -KILL "$(get_pid "$name")"
      sleep 0.1
    done
    rm -f "$directory/$name.pid"
  done
}

sleep_until() { sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%f", (end > now ? end - now : 0) }')"; }

is_listening() { (: <>"/dev/tcp/${1%:*}/${1##*:}") 2>/dev/null; }

is_first_generator() { [ "$host" = "${generators[0]}" ]; }

is_quire_healthy() { [[ $("$bin_directory/quire" cluster status --json 2>&1) =~ \"healthy\":\ ?true ]] || { sleep 1 && false; }; }

# launch_quire_nodes starts the nodes that are not running. Several divide the host's cores and memory.
launch_quire_nodes() {
  local flags=() extra_flags node_port
  read -ra extra_flags <<<"${SERVER_FLAGS:-}"
  [ "$role" = any ] || flags+=(--role "$role")
  [ -z "$zone" ] || flags+=(--zone "$zone")
  if ((${#ports[@]} > 1)); then
    [[ ${extra_flags[*]} == *--max-procs* ]] || flags+=(--max-procs $((($(nproc) + ${#ports[@]} - 1) / ${#ports[@]})))
    [[ ${extra_flags[*]} == *--memory-mib* ]] || flags+=(--memory-mib $(($(awk '/^MemTotal:/ { print $2 }' /proc/meminfo) / 1024 / ${#ports[@]})))
  fi
  for node_port in "${ports[@]}"; do
    start_process "server-$node_port" "$bin_directory/quire" server --data-dir "$data_directory/$node_port" --listen "0.0.0.0:$node_port" \
      --advertise "$host:$node_port" --host "$host" --join "$QUIRE_ENDPOINT" --cluster-key "$QUIRE_CLUSTER_KEY" "${flags[@]}" "${extra_flags[@]}"
  done
  for node_port in "${ports[@]}"; do wait_until is_listening "$host:$node_port"; done
}

initialize_quire() {
  local endpoint flags
  for endpoint in "${endpoints[@]}"; do wait_until is_listening "$endpoint"; done
  read -ra flags <<<"${INIT_FLAGS:-}"
  ((${#endpoints[@]} <= 9)) || [[ "${flags[*]} $*" == *fault-tolerance* ]] || flags=(--fault-tolerance 2 "${flags[@]}")
  "$bin_directory/quire" cluster init --endpoint "$(IFS=, && echo "${endpoints[*]}")" --timeout 60s "${flags[@]}" "$@" >/dev/null
}

start_quire_host() {
  local is_new=true
  [ ! -d "$data_directory" ] || is_new=false
  launch_quire_nodes
  ((index == 0)) || return 0
  if $is_new; then initialize_quire; fi
  wait_until is_quire_healthy
}

start_postgres_host() {
  local is_new=true name=standby$index
  [ ! -d "$data_directory" ] || is_new=false
  [ "$role" = standby ] || name=primary
  install -m 600 "$key_directory"/{password,postgres.key,postgres.crt} "$directory"
  select_postgres_owner
  if $is_new && [ "$role" = primary ]; then
    create_primary "$data_directory"
    printf 'hostssl %s bench all scram-sha-256\n' all replication >>"$data_directory/pg_hba.conf"
  elif $is_new; then
    wait_until "$postgres_bin/pg_isready" --quiet --dbname "$postgres_url"
    create_standby "$data_directory" "$name"
  fi
  # Without wal_keep_size, the checkpoint for one base backup can remove the log that the other needs.
  start_process "server-$port" "${as_owner[@]}" "$postgres_bin/postgres" -D "$data_directory" -p "$port" -h 0.0.0.0 \
    -c cluster_name="$name" -c shared_buffers="${SHARED_BUFFERS:-4GB}" -c max_connections=$((connection_count + 120)) \
    -c wal_keep_size=256MB -c ssl=on -c ssl_cert_file="$directory/postgres.crt" -c ssl_key_file="$directory/postgres.key"
  [ "$role" = primary ] || return 0
  wait_until "$postgres_bin/pg_isready" --quiet --dbname "$postgres_url"
  wait_for_standbys
  if $is_new; then create_schema; fi
}

# launch_instruments starts the read-only agent, the sampler of the host's counters, and the floor's servers.
launch_instruments() {
  local flags node_port peer=${generators[0]}
  read -ra flags <<<"${AGENT_FLAGS:-}"
  mkdir -p "$report_directory"
  start_process agent "${generator_command[0]}" agent "0.0.0.0:$agent_port" "$report_directory" "${flags[@]}"
  [ "$role" != generator ] || peer=${servers[0]}
  start_process samples "${generator_command[0]}" sample --peer "$peer"
  [ "$system" = quire ] || return 0
  printf '%s\n' "${floor_lines[@]}" >"$directory/floor-hosts"
  for node_port in "${ports[@]}"; do
    start_process "floor-$node_port" "$bin_directory/floor" serve --hosts "$directory/floor-hosts" --name "$host:$((node_port + floor_port_offset))" --dir "$directory"
  done
}

is_server_running() { is_running "server-$port"; }

start_host() {
  ! is_server_running || exit_with_error "a server is already running on $host; run the stop phase first"
  rm -f "$directory"/server-*.pid
  launch_instruments
  [ "$role" = generator ] || "start_${system}_host"
}

# cancel_phases ends the phases that run in the background, and any pause that they have caused.
cancel_phases() {
  local file
  for file in "$directory"/phase-*.pid; do stop_processes TERM "$(basename "$file" .pid)"; done
  signal_nodes CONT
}

# stop_host SIGNAL stops everything. SIGINT is a fast and clean shutdown for both systems.
stop_host() {
  cancel_phases
  stop_processes INT generator
  stop_processes "$1" "${ports[@]/#/server-}"
  stop_processes TERM agent samples "${ports[@]/#/floor-}"
}

validate_name() { [[ ${1:-} =~ ^[[:alnum:]][[:alnum:]_.-]*$ ]] || exit_with_error "phase $phase needs a name of letters, digits and _.-, got '${1:-}'"; }

# copy_data SOURCE DESTINATION replaces DESTINATION.
copy_data() {
  [ "$role" != generator ] || return 0
  ! is_server_running || exit_with_error "the server on $host is running; run the stop phase first"
  [ -d "$1" ] || exit_with_error "$1 does not exist on $host"
  rm -rf "$2"
  cp --archive --reflink=auto --sparse=never "$1" "$2"
  sync --file-system "$2"
}

# Completes the maintenance and the writeback that follow a load, so that no run is charged for them.
flush_host() {
  [ "$role" != primary ] || vacuum_postgres "$(format_postgres_url 1)" "$(format_postgres_url 2)"
  sync --file-system "$directory"
}

# fetch_file HOST NAME prints a file of that host's report directory.
fetch_file() { curl --silent --fail --noproxy '*' --max-time 20 "http://$1:$agent_port/files/$2"; }

# publish_file NAME replaces a file of the report directory by standard input, atomically.
publish_file() { cat >"$report_directory/.$1" && mv "$report_directory/.$1" "$report_directory/$1"; }

# gather_files NAME waits for that file of every participant, and prints the paths of the copies.
gather_files() {
  local generator
  for generator in "${participants[@]}"; do
    wait_until fetch_file "$generator" "$1" >"$directory/gathered-$generator"
    echo "$directory/gathered-$generator"
  done
}

# agree_on_start_time NAME DELAY_SECONDS prints the same time on every participant, once all have published NAME.ready.
agree_on_start_time() {
  local generator ready_time latest_time=0
  for generator in "${participants[@]}"; do
    ready_time=$(wait_until fetch_file "$generator" "$1.ready")
    [[ $ready_time =~ ^[0-9]+$ ]] || exit_with_error "the generator on $generator failed before the run"
    ((ready_time < latest_time)) || latest_time=$ready_time
  done
  echo $((latest_time + $2))
}

is_participant() { [[ $role == generator && $index -lt ${#participants[@]} ]]; }

require_new_name() { [ ! -e "$report_directory/$1.ready" ] || exit_with_error "a run called $1 exists; choose another name"; }

# run_floor NAME RATE SECONDS writes the merged result to NAME.json on the first generator.
run_floor() {
  local start_time files
  is_participant || return 0
  require_new_name "$1"
  date +%s | publish_file "$1.ready"
  start_time=$(agree_on_start_time "$1" 3)
  "$bin_directory/floor" run --hosts "$directory/floor-hosts" --part "$((index + 1))/${#participants[@]}" --pattern today --spacing 2ms \
    --rate "$2" --warmup 3s --duration "$3s" --start-at "$start_time" --output /dev/stdout | publish_file "$1.floor-part" || true
  ((index == 0)) || return 0
  mapfile -t files < <(gather_files "$1.floor-part")
  "$bin_directory/floor" merge "${files[@]}" && "$bin_directory/floor" merge --json "${files[@]}" | publish_file "$1.json"
}

has_generator_printed() { grep -qs "^$2" "$report_directory/$1.log" || ! is_running generator; }

# send_start_time NAME prints the start time for the generator, and then publishes its measured interval.
send_start_time() {
  wait_until has_generator_printed "$1" ready
  if is_running generator; then date +%s; else echo failed; fi | publish_file "$1.ready"
  (agree_on_start_time "$1" 6) || echo failed
  wait_until has_generator_printed "$1" measuring
  sed -n 's/^measuring //p' "$report_directory/$1.log" | publish_file "$1.interval"
}

# run_generator NAME FLAG... runs this host's part. The first generator merges the reports into NAME.json.
run_generator() {
  local prefix=$report_directory/$1 pid status=0 files
  rm -f "$directory/start-time" && mkfifo "$directory/start-time"
  setsid "${generator_command[@]}" run --part "$((index + 1))/${#participants[@]}" --start-at - --timeline --json "${agent_flags[@]}" "${@:2}" \
    >"$prefix.partial" 2>"$prefix.log" <"$directory/start-time" &
  pid=$!
  echo "$pid $(get_process_start_time $pid)" >"$directory/generator.pid"
  # The generator reports after a signal, so this script must outlive it.
  trap 'kill -INT "$pid" 2>/dev/null || true' INT TERM
  send_start_time "$1" >"$directory/start-time" &
  while is_running generator; do wait "$pid" || true; done
  wait "$pid" || status=$?
  trap - INT TERM
  wait
  mv "$prefix.partial" "$prefix.part.json"
  grep -Ev '^(ready|measuring)' "$prefix.log" >&2 || true
  if ((index == 0)); then
    mapfile -t files < <(gather_files "$1.part.json")
    "${generator_command[0]}" merge --json "${files[@]}" | publish_file "$1.json" || status=$?
  fi
  return "$status"
}

# print_report NAME FLAG... adds the floor and the events of the fault phase to NAME.json, and prints it.
print_report() {
  local prefix=$report_directory/$1 flags=() file from=0 until=0 event
  is_first_generator || return 0
  for file in "$prefix".floor-{before,after}.json; do [ ! -s "$file" ] || flags+=(--floor "$file"); done
  read -r from until <"$prefix.interval" || true
  touch "$directory/events"
  while read -r event; do ((event < from || event >= until)) || flags+=(--event "$event"); done <"$directory/events"
  "${generator_command[0]}" merge "$prefix.json" "${flags[@]}" "${@:2}" --json 2>/dev/null | publish_file "$1.report.json" || true
  "${generator_command[0]}" merge "$prefix.json" "${flags[@]}" "${@:2}"
}

# run_workload NAME FLAG... runs the generators between two runs of the floor, while the servers record their metrics.
run_workload() {
  local rate='' status=0
  if [[ $system == quire && $role != generator ]]; then start_phase "phase-metrics-$1" record-metrics "$1"; fi
  is_participant || return 0
  require_new_name "$1"
  ! is_running generator || exit_with_error "a generator is already running on $host; run the interrupt phase first"
  if [[ $system == quire && $floor_seconds != 0 && " ${*:2}" =~ \ --rate[\ =]([0-9.]+) ]]; then rate=${BASH_REMATCH[1]}; fi
  [ -z "$rate" ] || run_floor "$1.floor-before" "$rate" "$floor_seconds" >/dev/null || true
  run_generator "$@" || status=$?
  if [[ -n $rate && -s $report_directory/$1.interval ]] && ! grep -q '"interrupted":true' "$report_directory/$1.part.json"; then
    run_floor "$1.floor-after" "$rate" "$floor_seconds" >/dev/null || true
  fi
  if [ "$system" = quire ] && is_first_generator; then "$bin_directory/quire" cluster status --json --timeout 3s >"$report_directory/$1.status.json" 2>&1 || true; fi
  print_report "$1" || status=$?
  return "$status"
}

has_phase_ended() { ! is_running "$1"; }

has_run_begun() { [ -s "$report_directory/$1.interval" ] || has_phase_ended "phase-run-$1"; }

# begin_workload NAME FLAG... is run_workload in the background. The first generator returns once the times are known.
begin_workload() {
  local from until
  [ ! -e "$directory/phase-run-$1.log" ] || exit_with_error "a run called $1 exists; choose another name"
  start_phase "phase-run-$1" run "$@"
  is_first_generator || return 0
  wait_until has_run_begun "$1"
  read -r from until <"$report_directory/$1.interval" || exit_with_error "run $1 did not begin: $(<"$directory/phase-run-$1.log")"
  echo "run $1 is measured from Unix time $from, in $((from - EPOCHSECONDS)) s, for $((until - from)) s"
}

# get_interval NAME waits for the measured interval of a run, and prints its first and last Unix time.
get_interval() {
  local deadline=$((SECONDS + timeout_seconds))
  until fetch_file "${generators[0]}" "$1.interval"; do
    ((SECONDS < deadline)) || exit_with_error "run $1 has not begun within $timeout_seconds s"
    sleep 2
  done
}

# fetch_from_node PORT PATH TIMEOUT_SECONDS prints a page of a node of this host.
fetch_from_node() {
  curl --silent --show-error --fail --noproxy '*' --max-time "$3" --cacert "$key_directory/cluster.crt" \
    --header @- "https://$host:$1$2" <<<"Authorization: Bearer $(<"$key_directory/cluster.token")"
}

# save_metrics NAME writes each node's metrics, without the buckets and after a line with the time.
save_metrics() {
  local node_port
  for node_port in "${ports[@]}"; do
    { echo "time $EPOCHREALTIME" && fetch_from_node "$node_port" /metrics 5 | grep -Ev '^#|_bucket\{|^quire_cluster_node_'; } >"$report_directory/$1.$node_port.metrics" &
  done
  wait
}

record_metrics() {
  local from until
  read -r from until < <(get_interval "$1")
  sleep_until "$from" && save_metrics "$1.before"
  sleep_until "$until" && save_metrics "$1.after"
}

# is_target TARGETS tests this host against a list, separated by commas, of hosts, roles, zones, "leader" and "all".
is_target() {
  [[ $system == quire && $role != generator ]] || return 1
  [[ ,$1, == *,@(all|"$host"|"$role"|"${zone:-all}"),* ]] ||
    [[ ,$1, == *,leader,* && $role =~ any|voter && $(fetch_from_node "$port" /metrics 5) == *$'\nquire_node_is_leader 1'* ]]
}

# capture_profiles NAME SECONDS TARGETS profiles the first node of each target.
capture_profiles() {
  local kind
  is_target "$3" || return 0
  for kind in "profile?seconds=$2" "mutex?seconds=$2" "block?seconds=$2" goroutine; do
    fetch_from_node "$port" "/debug/pprof/$kind" $(($2 + 20)) >"$report_directory/$1.${kind%\?*}.pprof" &
  done
  wait
}

signal_nodes() {
  local name
  for name in "${ports[@]/#/server-}"; do ! is_running "$name" || kill "-$1" "$(get_pid "$name")"; done
}

# inject_fault KIND SECONDS TARGETS kills, pauses or stutters the nodes of the targets, and returns them afterwards.
inject_fault() {
  local end_time=$((EPOCHSECONDS + $2)) pids
  if is_first_generator; then printf '%s\n' "$EPOCHSECONDS" "$end_time" >>"$directory/events"; fi
  is_target "$3" || return 0
  case $1 in
    kill) stop_processes KILL "${ports[@]/#/server-}" && sleep_until "$end_time" && launch_quire_nodes ;;
    pause) signal_nodes STOP && sleep_until "$end_time" && signal_nodes CONT ;;
    stutter)
      mapfile -t pids < <(for name in "${ports[@]/#/server-}"; do get_pid "$name"; done)
      # The nodes run for half of the time, in random intervals with a mean of 50 ms.
      while ((EPOCHSECONDS < end_time)); do
        kill -STOP "${pids[@]}" && sleep "$((RANDOM % 100))e-3"
        kill -CONT "${pids[@]}" && sleep "$((RANDOM % 100))e-3"
      done
      ;;
  esac
}

validate_fault() {
  [[ $# == 3 && $1 =~ ^(kill|pause|stutter)$ && $2 =~ ^[1-9][0-9]*$ ]] || exit_with_error "phase fault needs kill|pause|stutter SECONDS TARGETS, got '$*'"
}

validate_profile() {
  validate_name "$@"
  [[ $# == 3 && $2 =~ ^[1-9][0-9]*$ ]] || exit_with_error "phase profile needs NAME SECONDS TARGETS, got '$*'"
}

# schedule_phase NAME SECOND PHASE ARGUMENT... runs a fault or a profile in the background, at a measured second of run NAME.
schedule_phase() {
  [[ ${2:-} =~ ^(0|[1-9][0-9]*)$ && ${3:-} =~ ^(fault|profile)$ ]] || exit_with_error "phase at needs NAME SECOND fault|profile ARGUMENT..., got '$*'"
  "validate_$3" "${@:4}"
  start_phase "phase-at-$1-$2-$3" wait-and-run "$@"
}

wait_and_run() {
  local from
  read -r from _ < <(get_interval "$1")
  sleep_until $((from + $2))
  exec "$0" "$hosts_file" "$host" "${@:3}"
}

# run_timed NAME ARGUMENT... runs a command of the generator, and saves its result and its interval for collect_files.
run_timed() {
  local start_time=$EPOCHSECONDS
  "${generator_command[@]}" "${@:2}" --json | publish_file "$1.part.json"
  echo "$start_time $EPOCHSECONDS" | publish_file "$1.interval"
  cat "$report_directory/$1.part.json"
}

# collect_files OUTPUT_FILE NAME... packs the results, samples and logs of those runs for benchmark-tables.py.
collect_files() {
  local name from until first_time=$EPOCHSECONDS last_time=0 file staging=$directory/staging/$host margin_seconds=60
  rm -rf "$staging" && mkdir -p "$staging"
  echo "$role ${zone:--}" >"$staging/role"
  for name in "${@:2}"; do
    for file in "$report_directory/$name".*; do [[ ! -s $file || $file =~ \.(ready|floor-part)$ || $file == */"$name.json" ]] || cp "$file" "$staging"; done
    # The parts are needed only if their merge has failed.
    if [[ $role == generator && $(fetch_file "${generators[0]}" "$name.report.json") == *'"timeline"'* ]]; then rm -f "$staging/$name.part.json"; fi
    if read -r from until < <(fetch_file "${generators[0]}" "$name.interval"); then
      first_time=$((from < first_time ? from : first_time)) last_time=$((until > last_time ? until : last_time))
    fi
  done
  awk -v from=$((first_time - margin_seconds)) -v until=$((last_time + margin_seconds)) 'NR == 1 || ($1 + 0 >= from && $1 + 0 <= until)' \
    "$directory/samples.log" >"$staging/samples"
  for name in "${ports[@]/#/server-}"; do
    tail -c "${LOG_BYTES:-300000}" "$directory/$name.log" >"$staging/$name.log"
    list_elections "$name" >>"$staging/elections"
  done
  tar -C "$directory/staging" -czf "$1" "$host"
}

list_elections() { grep -a "became the Raft leader" "$directory/$1.log" || true; }

participants=("${generators[@]:0:${GENERATORS:-${#generators[@]}}}")
case $phase in
  start) start_host ;;
  launch)
    launch_instruments
    launch_quire_nodes
    ;;
  init)
    is_first_generator || exit 0
    initialize_quire "$@"
    wait_until is_quire_healthy
    ;;
  healthy) if is_first_generator; then wait_until is_quire_healthy; fi ;;
  load) [ "$role" != generator ] || run_timed load load --part "$((index + 1))/${#generators[@]}" "$@" ;;
  indexes) validate_name "${1:-indexes}" && if is_first_generator; then run_timed "${1:-indexes}" wait; fi ;;
  flush) flush_host ;;
  floor) validate_name "$@" && run_floor "$1" "${2:?phase floor needs NAME RATE [SECONDS]}" "${3:-20}" ;;
  run) validate_name "$@" && run_workload "$@" ;;
  begin) validate_name "$@" && begin_workload "$@" ;;
  finish) validate_name "$@" && if is_first_generator; then wait_until has_phase_ended "phase-run-$1" && cat "$directory/phase-run-$1.log"; fi ;;
  report) validate_name "$@" && print_report "$@" ;;
  interrupt) if [ "$role" = generator ]; then stop_processes INT generator; else cancel_phases; fi ;;
  fault) validate_fault "$@" && inject_fault "$@" ;;
  profile) validate_profile "$@" && capture_profiles "$@" ;;
  at) validate_name "$@" && schedule_phase "$@" ;;
  metrics) validate_name "$@" && save_metrics "$1" ;;
  elections) for name in "${ports[@]/#/server-}"; do list_elections "$name" | tail -n 20; done ;;
  collect) validate_name "${2:-}" && collect_files "$@" ;;
  quire) if is_first_generator; then "$bin_directory/quire" "$@"; fi ;;
  stop) stop_host INT ;;
  kill) stop_host KILL ;;
  save) validate_name "$@" && copy_data "$data_directory" "$data_directory-$1" ;;
  restore) validate_name "$@" && copy_data "$data_directory-$1" "$data_directory" ;;
  erase) stop_host "$([ "$system" = quire ] && echo KILL || echo INT)" && rm -rf "$data_directory" ;;
  # The next two are started by other phases.
  record-metrics) record_metrics "$@" ;;
  wait-and-run) wait_and_run "$@" ;;
  *) exit_with_error "unknown phase '$phase'; see bench/README.md" ;;
esac
