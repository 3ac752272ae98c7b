# shellcheck shell=bash disable=SC2154
# Sourced by benchmark.sh: three etcd members.

etcd_version=3.7.4

# Sets etcd_program to a server of at least etcd_version, from PATH or .tools.
find_etcd() {
  for etcd_program in "$(command -v etcd)" "$root/.tools/etcd/etcd"; do
    if [[ -x $etcd_program && $("$etcd_program" --version) =~ Version:\ ([0-9.]+) ]] &&
      printf '%s\n' "$etcd_version" "${BASH_REMATCH[1]}" | sort --version-sort --check=quiet; then
      return
    fi
  done
  return 1
}

# conda-forge has only etcd 3.4, so the server is built from its Go module.
install_etcd() (
  mkdir -p "$root/.tools/etcd"
  cd "$root/.tools/etcd" || exit
  echo 'module etcd' >go.mod
  go get "go.etcd.io/etcd/server/v3@v$etcd_version"
  go build -mod=mod -o etcd go.etcd.io/etcd/server/v3
)

start_etcd() {
  local index members=() endpoints=()
  for index in 0 1 2; do
    members+=("member$index=http://127.0.0.1:$((port + 3 + index))")
    endpoints+=("127.0.0.1:$((port + index))")
  done
  driver_flags+=(--endpoints "$(IFS=,; echo "${endpoints[*]}")")
  # journal/peers.md gives the reasons for the settings.
  for index in 0 1 2; do
    GOGC=400 GOMEMLIMIT=16GiB "$etcd_program" --name "member$index" --data-dir "$directory/member$index" \
      --listen-client-urls "http://${endpoints[index]}" --advertise-client-urls "http://${endpoints[index]}" \
      --listen-peer-urls "${members[index]#*=}" --initial-advertise-peer-urls "${members[index]#*=}" \
      --initial-cluster "$(IFS=,; echo "${members[*]}")" --initial-cluster-token "$directory" \
      --quota-backend-bytes $((32 << 30)) --auto-compaction-mode periodic --auto-compaction-retention 5m \
      --max-txn-ops 1024 --max-request-bytes $((10 << 20)) --election-timeout 5000 \
      --warning-apply-duration 5s --warning-unary-request-duration 5s >"$directory/member$index.log" 2>&1 &
    server_pids+=($!)
  done
  for index in 0 1 2; do
    wait_until grep -qs 'ready to serve client requests' "$directory/member$index.log"
  done
}
