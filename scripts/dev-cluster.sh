# shellcheck shell=bash
# Sourced by the benchmark scripts: a fresh cluster on loopback, with the standard namespace.

# start_cluster NODES OBJECTS [FLAG...] builds the commands, starts `quire dev` with the
# flags, and loads it. It sets $directory and QUIRE_ENDPOINT. The cluster is deleted on exit.
start_cluster() {
  local node_count=$1 object_count=$2 load_flags
  shift 2
  go build -o bin/ ./cmd/quire ./cmd/quire-bench

  directory=$(mktemp -d)
  export QUIRE_ENDPOINT="127.0.0.1:${PORT:-7400}"
  bin/quire dev --nodes "$node_count" --port "${PORT:-7400}" --dir "$directory/cluster" "$@" >"$directory/dev.log" 2>&1 &
  cluster_pid=$!
  trap 'kill "$cluster_pid"; wait "$cluster_pid" || true; rm -rf "$directory"' EXIT
  until [ -f "$directory/cluster/cluster.json" ]; do
    kill -0 "$cluster_pid" || { cat "$directory/dev.log" >&2; exit 1; }
    sleep 0.1
  done

  read -ra load_flags <<<"${LOAD_FLAGS:-}"
  bin/quire-bench load --objects "$object_count" --seed 1 "${load_flags[@]}" >&2
  # The generator shares the machine, and its garbage collector would take every core from the nodes.
  export GOMAXPROCS=${GOMAXPROCS:-$((($(getconf _NPROCESSORS_ONLN) + 3) / 4))}
}
