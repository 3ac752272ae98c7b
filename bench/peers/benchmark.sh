#!/usr/bin/env bash
# Starts a fresh three-copy cluster of a peer on this machine, loads the standard namespace, and runs
# the benchmark once for each further argument. It prints one JSON line per run, and deletes the cluster.
#
#   bench/peers/benchmark.sh postgres-locks "run --rate 5000 --duration 3m" "run --clients 1 --duration 20s"
#   bench/peers/benchmark.sh install
#
# OBJECTS (2000000), PORT (7500), LOAD_FLAGS, SHARED_BUFFERS (4GB) and INSTALL (1) change the setting.
set -euo pipefail
cd "$(dirname "$0")"
root=$(cd ../.. && pwd)
port=${PORT:-7500}
server_pids=()
driver_pid=

# shellcheck source=postgres/cluster.sh
source postgres/cluster.sh
# shellcheck source=etcd/cluster.sh
source etcd/cluster.sh

# Finds or installs the server $1, and builds its driver.
prepare_peer() {
  if ! "find_$1"; then
    if [ "${INSTALL:-1}" = 0 ]; then
      echo "no current version of $1 is installed; run bench/peers/benchmark.sh install" >&2
      exit 3
    fi
    "install_$1" >&2
    "find_$1"
  fi
  go build -o "$root/bin/$1-bench" "./$1"
}

# Waits until the command in the arguments succeeds. Exits after 60 s, or if a server has exited.
wait_until() {
  local deadline=$((SECONDS + 60)) pid
  until "$@"; do
    for pid in "${server_pids[@]}"; do
      if ! kill -0 "$pid" 2>/dev/null || ((SECONDS > deadline)); then
        tail -n 20 "$directory"/*.log >&2
        echo "a server exited or timed out while waiting for: $*" >&2
        exit 1
      fi
    done
    sleep 0.1
  done
}

# The driver is a background job, so that a signal interrupts the wait and delete_cluster can stop it.
run_driver() {
  local status=0
  "$root/bin/$server-bench" "${driver_flags[@]}" --server-directory "$directory" \
    --server-pids "$(IFS=,; echo "${server_pids[*]}")" "$@" &
  driver_pid=$!
  wait "$driver_pid" || status=$?
  driver_pid=
  return "$status"
}

delete_cluster() {
  trap '' INT TERM HUP
  {
    kill -KILL "$driver_pid" || true
    kill "-$stop_signal" "${server_pids[@]}" || true
    wait
  } 2>/dev/null
  rm -rf "$directory"
}

case "${1:-}" in
  install) prepare_peer postgres; prepare_peer etcd; exit ;;
  postgres-locks) server=postgres stop_signal=QUIT driver_flags=() ;;
  postgres-serializable) server=postgres stop_signal=QUIT driver_flags=(--serializable) ;;
  etcd) server=etcd stop_signal=KILL driver_flags=() ;;
  *) echo "usage: $0 install | postgres-locks|postgres-serializable|etcd \"run FLAGS\"..." >&2; exit 2 ;;
esac
shift
prepare_peer "$server"

directory=$(mktemp -d)
trap delete_cluster EXIT
trap 'exit 130' INT
trap 'exit 143' TERM HUP
"start_$server"

read -ra load_flags <<<"${LOAD_FLAGS:-}"
run_driver load --objects "${OBJECTS:-2000000}" --seed 1 "${load_flags[@]}" >&2
if [ "$server" = postgres ]; then
  vacuum_postgres "${postgres_url/:$port/:$((port + 1))}" "${postgres_url/:$port/:$((port + 2))}"
fi
# Otherwise the first run would share the disk with the writeback of the load.
sync --file-system "$directory"
for arguments in "$@"; do
  read -ra words <<<"$arguments"
  run_driver "${words[@]}" --json || echo "$server-bench $arguments exited with status $?" >&2
done
