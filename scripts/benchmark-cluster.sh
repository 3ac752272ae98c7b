#!/usr/bin/env bash
# Benchmarks Quire or PostgreSQL on the hosts of a file, by running benchmark-host.sh on all of them
# over ssh. docs/benchmark.md describes the hosts file, and bench/README.md the phases and variables.
#
#   scripts/benchmark-cluster.sh hosts.txt all "--rate 10000 --duration 3m" "--clients 600"
#   scripts/benchmark-cluster.sh hosts.txt PHASE [ARGUMENT...]
set -euo pipefail

exit_with_error() {
  echo "benchmark-cluster.sh: $*" >&2
  exit 1
}

(($# >= 2)) || exit_with_error "usage: HOSTS_FILE PHASE [ARGUMENT...]"
[ -f "$1" ] || exit_with_error "hosts file $1 does not exist"
hosts_file=$1 phase=$2
shift 2
root=$(cd "$(dirname "$0")/.." && pwd)
system=${SYSTEM:-quire} build=${BUILD:-current} directory=${DIRECTORY:-/var/tmp/quire-benchmark}
read -ra remote_shell <<<"${REMOTE_SHELL:-ssh -o BatchMode=yes}"
mapfile -t hosts < <(awk 'NF && $1 !~ /^#/ { print $1 }' "$hosts_file")
((${#hosts[@]} > 0)) || exit_with_error "$hosts_file lists no host"
for name in "${hosts[@]}" "$build"; do
  [[ $name =~ ^[[:alnum:]][[:alnum:]_.-]*$ ]] || exit_with_error "'$name' is not a host or build name of letters, digits and _.-"
done
repeated_hosts=$(printf '%s\n' "${hosts[@]}" | sort | uniq -d)
[ -z "$repeated_hosts" ] || exit_with_error "$hosts_file repeats $repeated_hosts"
[[ $system =~ ^(quire|postgres)$ ]] || exit_with_error "SYSTEM is '$system', expected quire or postgres"

# run_remote HOST COMMAND... has its own session, so that Ctrl-C does not close the connection before the report.
run_remote() { setsid --wait "${remote_shell[@]}" "$1" "$(printf '%q ' "${@:2}")"; }

# run_on_all_hosts FUNCTION ARGUMENT... calls FUNCTION HOST ARGUMENT... concurrently, and fails if any call does.
run_on_all_hosts() {
  local host index pids=() failed_hosts=()
  for host in "${hosts[@]}"; do
    "$1" "$host" "${@:2}" </dev/null &
    pids+=($!)
  done
  for index in "${!pids[@]}"; do
    # A trapped signal ends a wait early.
    while kill -0 "${pids[index]}" 2>/dev/null; do wait "${pids[index]}" || true; done
    wait "${pids[index]}" || failed_hosts+=("${hosts[index]}")
  done
  ((${#failed_hosts[@]} == 0)) || { echo "benchmark-cluster.sh: $* failed on ${failed_hosts[*]}" >&2 && return 1; }
}

run_phase() {
  local kit=$directory/$1/kit name variables=()
  for name in SYSTEM PORT GENERATORS INIT_FLAGS SERVER_FLAGS AGENT_FLAGS FLOOR_SECONDS CONNECTIONS SHARED_BUFFERS TIMEOUT_SECONDS GOMAXPROCS; do
    [ -z "${!name:-}" ] || variables+=("$name=${!name}")
  done
  run_remote "$1" env "${variables[@]}" "BIN=$kit/bin/$build" "KEYS=$kit/keys" "DIRECTORY=$directory/$1/state" \
    "$kit/scripts/benchmark-host.sh" "$kit/hosts" "$@"
}

# copy_kit HOST DIRECTORY copies the scripts, programs and keys in DIRECTORY.
copy_kit() {
  # shellcheck disable=SC2016 # The remote shell expands the parameters.
  tar -C "$2" -c . | run_remote "$1" bash -ec 'mkdir -p "$2"
    [ -O "$1" ] || { echo "$1 belongs to another user" >&2; exit 1; }
    tar -C "$2" -x --no-same-owner' - "$directory" "$directory/$1/kit"
}

# generate_keys QUIRE_PROGRAM creates bin/keys, which all later builds share.
generate_keys() (
  mkdir -p "$root/bin"
  cd "$(mktemp -d "$root/bin/keys.XXXXXX")"
  "$1" cluster keygen cluster.key >/dev/null
  openssl rand -hex 16 >password
  openssl ecparam -name prime256v1 -genkey -noout -out postgres.key
  openssl req -x509 -key postgres.key -subj /CN=postgres -out postgres.crt
  mv -T "$PWD" "$root/bin/keys"
)

install_build() (
  kit=$(mktemp -d)
  trap 'rm -rf "$kit"' EXIT
  mkdir -p "$kit/bin/$build"
  cp "$hosts_file" "$kit/hosts"
  if [ -n "${1:-}" ]; then
    cp "$1/quire" "$1/$system-bench" "$kit/bin/$build"
    go -C "$root" build -o "$kit/bin/$build/" ./bench/floor
  else
    go -C "$root" build -o "$kit/bin/$build/" ./cmd/quire ./cmd/quire-bench ./bench/floor
    [ "$system" = quire ] || go -C "$root/bench/peers" build -o "$kit/bin/$build/postgres-bench" ./postgres
  fi
  cd "$root"
  cp --parents scripts/benchmark-host.sh bench/peers/postgres/{cluster.sh,postgresql.conf,schema.sql} "$kit"
  [ -d bin/keys ] || generate_keys "$kit/bin/$build/quire"
  cp -a bin/keys "$kit"
  run_on_all_hosts copy_kit "$kit"
)

# run_workload NAME FLAG... prints the merged report, also after Ctrl-C.
run_workload() {
  local status=0 is_interrupted=false
  trap 'is_interrupted=true; (run_on_all_hosts run_phase interrupt)' INT TERM
  run_on_all_hosts run_phase run "$@" || status=$?
  trap - INT TERM
  if $is_interrupted; then exit 130; fi
  return "$status"
}

# collect_files HOST OUTPUT_DIRECTORY NAME... copies the results of those runs to this machine.
collect_files() { run_phase "$1" collect - "${@:3}" >"$2/$1.tar.gz"; }

load_namespace() {
  run_on_all_hosts run_phase load "$@" >&2
  run_on_all_hosts run_phase flush
}

# Runs the workload once for each argument on a fresh cluster, and erases it.
run_all_phases() {
  local arguments flags run_count=0 status=0
  install_build ""
  trap 'run_on_all_hosts run_phase erase' EXIT
  run_on_all_hosts run_phase erase
  run_on_all_hosts run_phase start
  read -ra flags <<<"${LOAD_FLAGS:-}"
  load_namespace --objects "${OBJECTS:-2000000}" "${flags[@]}"
  for arguments in "$@"; do
    read -ra flags <<<"$arguments"
    run_workload "$(date +%Y%m%d-%H%M%S)-$((++run_count))" "${flags[@]}" || status=$?
  done
  return "$status"
}

case $phase in
  all) run_all_phases "$@" ;;
  install) install_build "${1:-}" ;;
  load) load_namespace "$@" ;;
  run) run_workload "$@" ;;
  collect) (($# >= 2)) || exit_with_error "phase collect needs OUTPUT_DIRECTORY NAME..." && mkdir -p "$1" && run_on_all_hosts collect_files "$@" ;;
  restart)
    run_on_all_hosts run_phase stop
    (($# == 0)) || run_on_all_hosts run_phase restore "$1"
    run_on_all_hosts run_phase start
    ;;
  *) run_on_all_hosts run_phase "$phase" "$@" ;;
esac
