#!/usr/bin/env bash
# Runs one phase of a cluster benchmark on one host. Run it on all hosts at once, as
# benchmark-cluster.sh does: each acts by its role, and waits for the others where it must.
# docs/benchmark.md describes the hosts file, and bench/README.md the phases and variables.
#
#   scripts/benchmark-host.sh HOSTS_FILE THIS_HOST PHASE [ARGUMENT...]
set -euo pipefail
shopt -s inherit_errexit

exit_with_error() {
  echo "benchmark-host.sh: $*" >&2
  exit 1
}

(($# >= 3)) || exit_with_error "usage: HOSTS_FILE THIS_HOST PHASE [ARGUMENT...]"
hosts_file=$1 host=$2 phase=$3
shift 3
root=$(cd "$(dirname "$0")/.." && pwd)
system=${SYSTEM:-quire} port=${PORT:-7400} timeout_seconds=${TIMEOUT_SECONDS:-600}
agent_port=$((port + 1))
bin_directory=$(realpath -m "${BIN:-$root/bin}") key_directory=$(realpath -m "${KEYS:-$root/bin/keys}")
directory=${DIRECTORY:-/var/tmp/quire-benchmark}
data_directory=$directory/$system report_directory=$directory/reports
[[ $system =~ ^(quire|postgres)$ ]] || exit_with_error "SYSTEM is '$system', expected quire or postgres"
[[ $directory == /?* ]] || exit_with_error "DIRECTORY is '$directory', expected an absolute path"

# index is the position of this host among the servers, or among the generators.
servers=() generators=() agent_flags=() role='' zone='' index=''
while read -r line_host line_role line_zone || [ -n "$line_host" ]; do
  [[ -z $line_host || $line_host == '#'* ]] && continue
  case $line_role in
    generator) line_index=${#generators[@]} generators+=("$line_host") ;;
    any | voter | gateway | storage) line_index=${#servers[@]} servers+=("$line_host") ;;
    *) exit_with_error "$hosts_file: host $line_host has role '$line_role', expected any, voter, gateway, storage or generator" ;;
  esac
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

QUIRE_ENDPOINT=$(IFS=, && echo "${servers[*]/%/:$port}")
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
    for name in agent server; do
      if [ -f "$directory/$name.pid" ] && ! is_running "$name"; then
        exit_with_error "the $name on $host has exited: $(tail -n 20 "$directory/$name.log")"
      fi
    done
    ((SECONDS < deadline)) || exit_with_error "$host timed out after $timeout_seconds s waiting for: $*"
    sleep 0.2
  done
}

# Prints the start time of process $1, which distinguishes it from a later one with its id. A zombie has none.
get_process_start_time() { awk '$3 != "Z" { print $22 }' "/proc/$1/stat" 2>/dev/null || true; }

is_running() {
  local pid start_time
  [ -f "$directory/$1.pid" ] && read -r pid start_time <"$directory/$1.pid" &&
    [[ -n $start_time && $(get_process_start_time "$pid") == "$start_time" ]]
}

# start_process NAME COMMAND... starts a process that outlives this script.
start_process() {
  setsid "${@:2}" </dev/null >>"$directory/$1.log" 2>&1 &
  echo "$! $(get_process_start_time $!)" >"$directory/$1.pid"
}

# stop_process NAME sends SIGINT, which is a fast and clean shutdown for both systems.
stop_process() {
  local pid deadline=$((SECONDS + timeout_seconds))
  if is_running "$1"; then
    read -r pid _ <"$directory/$1.pid"
    kill -INT "$pid"
    while is_running "$1"; do
      ((SECONDS < deadline)) || kill -KILL "$pid"
      sleep 0.1
    done
  fi
  rm -f "$directory/$1.pid"
}

is_listening() { (: <>"/dev/tcp/$1/$port") 2>/dev/null; }

is_quire_healthy() { [[ $("$bin_directory/quire" cluster status --json 2>&1) =~ \"healthy\":\ ?true ]]; }

start_quire_host() {
  local flags=() init_flags server is_new=true
  [ ! -d "$data_directory" ] || is_new=false
  [ "$role" = any ] || flags+=(--role "$role")
  [ -z "$zone" ] || flags+=(--zone "$zone")
  start_process server "$bin_directory/quire" server --data-dir "$data_directory" --listen "0.0.0.0:$port" \
    --advertise "$host:$port" --cluster-key "$QUIRE_CLUSTER_KEY" "${flags[@]}"
  wait_until is_listening "$host"
  ((index == 0)) || return 0
  if $is_new; then
    for server in "${servers[@]}"; do wait_until is_listening "$server"; done
    read -ra init_flags <<<"${INIT_FLAGS:-}"
    ((${#servers[@]} <= 9)) || init_flags=(--fault-tolerance 2 "${init_flags[@]}")
    "$bin_directory/quire" cluster init --endpoint "$QUIRE_ENDPOINT" --timeout 60s "${init_flags[@]}" >/dev/null
  fi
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
  start_process server "${as_owner[@]}" "$postgres_bin/postgres" -D "$data_directory" -p "$port" -h 0.0.0.0 \
    -c cluster_name="$name" -c shared_buffers="${SHARED_BUFFERS:-4GB}" -c max_connections=$((connection_count + 120)) \
    -c wal_keep_size=256MB -c ssl=on -c ssl_cert_file="$directory/postgres.crt" -c ssl_key_file="$directory/postgres.key"
  [ "$role" = primary ] || return 0
  wait_until "$postgres_bin/pg_isready" --quiet --dbname "$postgres_url"
  wait_for_standbys
  if $is_new; then create_schema; fi
}

start_host() {
  local flags
  read -ra flags <<<"${AGENT_FLAGS:-}"
  mkdir -p "$report_directory"
  ! is_running server || exit_with_error "a server is already running on $host; run the stop phase first"
  rm -f "$directory/server.pid"
  is_running agent || start_process agent "${generator_command[0]}" agent "0.0.0.0:$agent_port" "$report_directory" "${flags[@]}"
  [ "$role" = generator ] || "start_${system}_host"
}

stop_host() {
  stop_process generator
  stop_process server
  stop_process agent
}

validate_name() { [[ ${1:-} =~ ^[[:alnum:]][[:alnum:]_.-]*$ ]] || exit_with_error "phase $phase needs a name of letters, digits and _.-, got '${1:-}'"; }

# copy_data SOURCE DESTINATION replaces DESTINATION.
copy_data() {
  [ "$role" != generator ] || return 0
  ! is_running server || exit_with_error "the server on $host is running; run the stop phase first"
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

is_generator_ready() { grep -qsx ready "$1" || ! is_running generator; }

# agree_on_start_time NAME GENERATOR... prints the same time on every generator, once all are ready.
agree_on_start_time() {
  local name=$1 generator ready_time latest_time=0
  wait_until is_generator_ready "$report_directory/$name.log"
  if is_running generator; then date +%s; else echo failed; fi >"$directory/ready"
  mv "$directory/ready" "$report_directory/$name.ready"
  for generator in "${@:2}"; do
    ready_time=$(wait_until fetch_file "$generator" "$name.ready")
    [[ $ready_time =~ ^[0-9]+$ ]] || exit_with_error "the generator on $generator failed before the run"
    ((ready_time < latest_time)) || latest_time=$ready_time
  done
  echo $((latest_time + 4))
}

# run_generator NAME FLAG... runs this host's part. The first generator prints the merged report.
run_generator() {
  local name=$1 prefix=$report_directory/$1 participants=("${generators[@]:0:${GENERATORS:-${#generators[@]}}}")
  local generator pid status=0 part_files=()
  [[ $role == generator && $index -lt ${#participants[@]} ]] || return 0
  [ ! -e "$prefix.log" ] || exit_with_error "a run called $name exists; choose another name"
  ! is_running generator || exit_with_error "a generator is already running on $host; run the interrupt phase first"
  rm -f "$directory/start-time" && mkfifo "$directory/start-time"
  setsid "${generator_command[@]}" run --part "$((index + 1))/${#participants[@]}" --start-at - --timeline --json "${agent_flags[@]}" "${@:2}" \
    >"$prefix.partial" 2>"$prefix.log" <"$directory/start-time" &
  pid=$!
  echo "$pid $(get_process_start_time $pid)" >"$directory/generator.pid"
  # The generator reports after a signal, so this script must outlive it.
  trap 'kill -INT "$pid" 2>/dev/null || true' INT TERM
  agree_on_start_time "$name" "${participants[@]}" >"$directory/start-time" &
  while is_running generator; do wait "$pid" || true; done
  wait "$pid" || status=$?
  trap - INT TERM
  wait
  mv "$prefix.partial" "$prefix.part.json"
  grep -vx ready "$prefix.log" >&2 || true
  ((index == 0)) || return "$status"
  for generator in "${participants[@]}"; do
    part_files+=("$directory/part-$generator.json")
    wait_until fetch_file "$generator" "$name.part.json" >"${part_files[-1]}"
  done
  # The second command repeats an error of the first.
  "${generator_command[0]}" merge --json "${part_files[@]}" >"$prefix.json" 2>/dev/null || true
  "${generator_command[0]}" merge "${part_files[@]}"
}

# capture_profile SECONDS writes a CPU profile of this host's node.
capture_profile() {
  [[ $system == quire && $role != generator ]] || return 0
  curl --silent --show-error --fail --noproxy '*' --cacert "$key_directory/cluster.crt" --output "$directory/cpu.pprof" \
    --header @- "https://$host:$port/debug/pprof/profile?seconds=$1" <<<"Authorization: Bearer $(<"$key_directory/cluster.token")"
}

case $phase in
  start) start_host ;;
  load) [ "$role" != generator ] || "${generator_command[@]}" load --part "$((index + 1))/${#generators[@]}" "$@" ;;
  flush) flush_host ;;
  run) validate_name "$@" && run_generator "$@" ;;
  report) validate_name "$@" && if [ "$host" = "${generators[0]}" ]; then "${generator_command[0]}" merge "$report_directory/$1.json" "${@:2}"; fi ;;
  interrupt) stop_process generator ;;
  profile) capture_profile "${1:-10}" ;;
  quire) [ "$host" != "${generators[0]}" ] || "$bin_directory/quire" "$@" ;;
  stop) stop_host ;;
  save) validate_name "$@" && copy_data "$data_directory" "$data_directory-$1" ;;
  restore) validate_name "$@" && copy_data "$data_directory-$1" "$data_directory" ;;
  erase) stop_host && rm -rf "$data_directory" ;;
  *) exit_with_error "unknown phase '$phase'; see bench/README.md" ;;
esac
