#!/usr/bin/env bash
# Starts a fresh cluster on this machine, loads the standard namespace, and runs quire-bench once
# for each argument. It prints one JSON line per run, and deletes the cluster.
#
#   scripts/benchmark.sh "run --rate 5000 --duration 3m" "run --clients 1 --duration 20s"
#
# NODES (3), OBJECTS (2000000), PORT (7400) and LOAD_FLAGS change the setting.
set -euo pipefail
cd "$(dirname "$0")/.."
go build -o bin/ ./cmd/quire ./cmd/quire-bench

directory=$(mktemp -d)
export QUIRE_ENDPOINT="127.0.0.1:${PORT:-7400}"
bin/quire dev --nodes "${NODES:-3}" --port "${PORT:-7400}" --dir "$directory/cluster" >"$directory/dev.log" 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait "$cluster_pid" || true; rm -rf "$directory"' EXIT
until [ -f "$directory/cluster/cluster.json" ]; do
  kill -0 "$cluster_pid" || { cat "$directory/dev.log" >&2; exit 1; }
  sleep 0.1
done

read -ra load_flags <<<"${LOAD_FLAGS:-}"
bin/quire-bench load --objects "${OBJECTS:-2000000}" --seed 1 "${load_flags[@]}" >&2
# The generator shares the machine, and its garbage collector would take every core from the nodes.
export GOMAXPROCS=${GOMAXPROCS:-$((($(getconf _NPROCESSORS_ONLN) + 3) / 4))}
for arguments in "$@"; do
  read -ra words <<<"$arguments"
  bin/quire-bench "${words[@]}" --json || echo "quire-bench $arguments exited with status $?" >&2
done
