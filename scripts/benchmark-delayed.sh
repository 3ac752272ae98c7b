#!/usr/bin/env bash
# Runs benchmark-cluster.sh on this machine, with each host in a network namespace and a delay
# between them. It prints one report for each argument, and deletes everything. It needs root.
#
#   scripts/benchmark-delayed.sh "--rate 5000 --duration 1m" "--clients 1 --duration 20s"
#
# ROUND_TRIP (2.5ms), JITTER (1ms), LAYOUT (any:3 generator:1) and the variables of
# benchmark-cluster.sh change the setting.
set -euo pipefail
cd "$(dirname "$0")/.."
(($# > 0)) || { echo "usage: $0 \"RUN FLAGS\"..." >&2 && exit 2; }
[ "$(id -u)" = 0 ] || { echo "$0 needs root to create network namespaces" >&2 && exit 1; }

roles=()
for group in ${LAYOUT:-any:3 generator:1}; do
  [[ $group =~ ^[a-z]+:[1-9][0-9]{0,2}$ ]] || { echo "LAYOUT contains '$group', expected ROLE:COUNT" >&2 && exit 2; }
  for ((count = 0; count < ${group#*:}; count++)); do roles+=("${group%:*}"); done
done

directory=$(mktemp -d) namespace_prefix=quire-$$ namespaces=() router_pid=
# PostgreSQL runs as another user.
chmod 711 "$directory"

delete_network() {
  local namespace
  [ -z "$router_pid" ] || kill "$router_pid" 2>/dev/null || true
  for namespace in "${namespaces[@]}"; do ip netns delete "$namespace"; done
  rm -rf "$directory"
}
trap delete_network EXIT
# These wait for the running command, which needs the network to report and to stop the servers.
trap 'exit 130' INT
trap 'exit 143' TERM

create_namespace() {
  ip netns add "$1"
  namespaces+=("$1")
  ip -n "$1" link set lo up
}

go build -o "$directory/delaynet" ./bench/delaynet
create_namespace "$namespace_prefix"
setsid ip netns exec "$namespace_prefix" "$directory/delaynet" -hosts "${#roles[@]}" -round-trip "${ROUND_TRIP:-2.5ms}" -jitter "${JITTER:-1ms}" &
router_pid=$!
until ip -n "$namespace_prefix" link show "host${#roles[@]}" &>/dev/null; do
  kill -0 "$router_pid" 2>/dev/null
  sleep 0.1
done

for index in "${!roles[@]}"; do
  device=host$((index + 1)) address=192.0.2.$((index + 1))
  namespace=$namespace_prefix-$address
  create_namespace "$namespace"
  ip -n "$namespace_prefix" link set "$device" netns "$namespace"
  ip -n "$namespace" address add "$address/24" dev "$device"
  # The large MTU replaces segmentation offload.
  ip -n "$namespace" link set "$device" mtu 60000 txqueuelen 10000 up
  echo "$address ${roles[index]} zone$((index % 3))"
done >"$directory/hosts"

cat >"$directory/remote-shell" <<END
#!/bin/sh
exec ip netns exec "$namespace_prefix-\$1" bash -c "\$2"
END
REMOTE_SHELL="sh $directory/remote-shell" DIRECTORY=$directory AGENT_FLAGS=--network-only \
  scripts/benchmark-cluster.sh "$directory/hosts" all "$@"
