#!/usr/bin/env bash
# Starts a fresh cluster on this machine, loads the standard namespace, and runs quire-bench once
# for each argument. It prints one JSON line per run, and deletes the cluster.
#
#   scripts/benchmark.sh "run --rate 5000 --duration 3m" "run --clients 1 --duration 20s"
#
# NODES (3), OBJECTS (2000000), PORT (7400) and LOAD_FLAGS change the setting.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/dev-cluster.sh

start_cluster "${NODES:-3}" "${OBJECTS:-2000000}"
for arguments in "$@"; do
  read -ra words <<<"$arguments"
  bin/quire-bench "${words[@]}" --json || echo "quire-bench $arguments exited with status $?" >&2
done
