#!/usr/bin/env bash
# Runs the commands of the Dockerfile and of deploy/kubernetes.yaml without a container engine. Each pod is a process
# with its own network namespace, and the image as its read-only root. Requires root, micromamba, iproute2, curl and jq.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ $# = 0 ]; then
  isolate_command=(unshare --net --mount --pid --fork --kill-child --mount-proc)
  if ! "${isolate_command[@]}" sh -c 'ip link add type bridge && ip link add type veth && chroot / true'; then
    echo "skipped: cannot create namespaces, a bridge and a veth pair"
    exit
  fi
  [ -x .tools/yq/bin/yq ] || micromamba create -y -q -p "$PWD/.tools/yq" -c conda-forge go-yq
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory" image' EXIT
  .tools/yq/bin/yq -o json 'select(.kind == "StatefulSet") | .spec.template.spec' deploy/kubernetes.yaml >"$work_directory/pod.json"
  (umask 022 && sed -z 's/\\\n//g' Dockerfile | sed -n 's/^RUN \(.*\)/\1 || exit/p' | sh)
  "${isolate_command[@]}" scripts/check-deployment.sh "$work_directory" || { tail -n 20 "$work_directory"/*.log; exit 1; }
  exit
fi

work_directory=$1
process_ids=()
namespace_owner_ids=()

query_pod() { jq -r "$@" "$work_directory/pod.json"; }

wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@" >"$work_directory/wait.log" 2>&1; do
    ((SECONDS < deadline)) || { echo "timeout after 120 s: $*" >&2; exit 1; }
    sleep 0.2
  done
}

# run_in_pod INDEX [ARGUMENT...] replaces the calling shell. The arguments default to those of the container.
run_in_pod() {
  local words
  # shellcheck disable=SC2016 # The variables belong to jq.
  mapfile -t words < <(query_pod --arg name "quire-$1" --arg chroot "$(command -v chroot)" --arg root "$work_directory/root-$1" \
    --argjson entrypoint "$(sed -n 's/^ENTRYPOINT //p' Dockerfile)" --argjson argument_count $# '
    def expand($variables): gsub("\\$\\((?<name>\\w+)\\)"; $variables[.name]);
    (reduce .containers[0].env[] as $entry ({}; . as $known | .[$entry.name] =
      ($entry.value // {"metadata.name": $name, "metadata.namespace": "test"}[$entry.valueFrom.fieldRef.fieldPath] | expand($known)))) as $variables
    | ($variables | to_entries[] | "\(.key)=\(.value)"), $chroot, (.securityContext | "--userspec=\(.runAsUser):\(.runAsGroup)"), $root,
      $entrypoint[], (select($argument_count == 1) | .containers[0].args[] | expand($variables))')
  exec nsenter --net --target "${namespace_owner_ids[$1]}" env -i "$(sed -n 's/^ENV //p' Dockerfile)" "${words[@]}" "${@:2}"
}

run_client() (run_in_pod 0 "$@" --timeout 60s)

start_pod() {
  run_in_pod "$1" >>"$work_directory/quire-$1.log" 2>&1 &
  process_ids[$1]=$!
}

# send_probe INDEX FIELD
send_probe() {
  curl --silent --show-error --fail --insecure --noproxy '*' --max-time 10 \
    "$(query_pod ".containers[0].$2.httpGet | \"\(.scheme)://192.0.2.1$1:\(.port)\(.path)\"")"
}

check_health() { run_client cluster status --json | jq -e '.healthy and .tolerated_failures == 1'; }

create_pod() {
  local root=$work_directory/root-$1 volume=$work_directory/volume-$1 group
  group=$(query_pod .securityContext.fsGroup)
  cp -a image "$root"
  mkdir "$root"/{proc,dev}
  touch "$root/dev/null"
  printf '192.0.2.1%s quire-%s.quire.test.svc\n' 0 0 1 1 2 2 >"$root/etc/hosts"
  install -D -m 440 -g "$group" "$work_directory/cluster.key" "$root$(query_pod '.containers[0].volumeMounts[1].mountPath')/cluster.key"
  install -d -m 2775 -g "$group" "$volume" "$volume/lost+found"
  mount --bind -o ro "$root" "$root"
  mount --bind "$volume" "$root$(query_pod '.containers[0].volumeMounts[0].mountPath')"
  mount --bind /dev/null "$root/dev/null"
  mount --bind /proc "$root/proc"

  unshare --net sleep infinity &
  namespace_owner_ids[$1]=$!
  wait_until test ! "/proc/$!/ns/net" -ef /proc/self/ns/net
  ip link add "pod$1" up master pods type veth peer name eth0 netns $!
  nsenter --net --target $! sh -c "ip address add 192.0.2.1$1/24 dev eth0 && ip link set eth0 up && ip link set lo up"
}

umask 022
ip link add pods address 02:00:00:00:00:01 up type bridge
ip address add 192.0.2.1/24 dev pods
image/usr/local/bin/quire cluster keygen "$work_directory/cluster.key" >/dev/null
for index in 0 1 2; do
  create_pod "$index"
  start_pod "$index"
  wait_until send_probe "$index" startupProbe
  wait_until send_probe "$index" livenessProbe
done
if send_probe 0 readinessProbe 2>/dev/null; then
  echo "quire-0 is ready before cluster init" >&2
  exit 1
fi
run_client cluster init
wait_until check_health
# The text of this document is extracted in a child process.
version=$(printf '%s' '{\rtf1 quarterly bud\u103?et}' | run_client put acme/report.rtf - --json | jq .version)

for index in 2 1 0; do
  kill -TERM "${process_ids[index]}"
  wait "${process_ids[index]}"
  # The last pod returns with a new volume.
  ((index > 0)) || rm -r "$work_directory/volume-0/data"
  start_pod "$index"
  wait_until send_probe "$index" readinessProbe
  wait_until check_health
done
run_client search text budget --min-version "$version" --max-wait 120s | grep acme/report.rtf
run_client get acme/report.rtf | grep quarterly
