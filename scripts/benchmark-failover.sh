#!/usr/bin/env bash
# Measures how faults and maintenance delay the standard workload, on a fresh cluster in private network namespaces.
# It exits with 1 if a scenario misses its target. --help lists the flags, and docs/failures.md has the method.
set -euo pipefail
cd "$(dirname "$0")/.."
go build -o bin/ ./cmd/quire ./bench/failures
unshare_flags=(--net)
[ "$(id -u)" = 0 ] || unshare_flags+=(--map-root-user)
exec unshare "${unshare_flags[@]}" bin/failures "$@"
