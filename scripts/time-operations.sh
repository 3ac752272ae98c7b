#!/usr/bin/env bash
# Times listings, imports and searches through the CLI and plain HTTP against the empty local cluster at
# QUIRE_ENDPOINT, at a usual size and at ten times it. It prints the median of several runs in ms.
set -euo pipefail
endpoint=${QUIRE_ENDPOINT:-127.0.0.1:7400}
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# Prints $1 and the median duration of $2 runs of the remaining arguments.
time_command() {
  local label=$1 run_count=$2 start
  shift 2
  for _ in $(seq "$run_count"); do
    start=${EPOCHREALTIME/./}
    "$@" >/dev/null 2>"$directory/errors" || { cat "$directory/errors" >&2; exit 1; }
    echo $((${EPOCHREALTIME/./} - start))
  done | sort -n | awk -v label="$label" '{ times[NR] = $1 } END { printf "%-34s %9.1f\n", label, times[int((NR + 1) / 2)] / 1000 }'
}

call_json() {
  curl --fail-with-body --silent -H 'Content-Type: application/json' "http://$endpoint/quire.v1.$1" -d "$2"
}

for count in 10 10000 100000; do
  mkdir "$directory/$count"
  seq -f 'note number %g of the budget' "$count" | split -l 1 -a 6 - "$directory/$count/note-"
  time_command "CLI import $count files" 1 quire import "$directory/$count" "tree$count/"
  time_command "CLI export $count files" 1 quire export "tree$count/" "$directory/exported$count"
  time_command "CLI ls $count" 5 quire ls "tree$count/"
  time_command "HTTP list $count, first page" 5 call_json StoreService/Read "{\"lists\": [{\"prefix\": \"tree$count/\", \"limit\": 10000}]}"
  version=$(quire ls tree10/ --json | jq .version)
  quire search text budget --prefix "tree$count/" --min-version "$version" >/dev/null
  time_command "CLI search text in $count" 5 quire search text budget --prefix "tree$count/"
  time_command "CLI search path in $count" 5 quire search path "tree$count/**/note-*ab"
  time_command "CLI search prefix in $count" 5 quire search prefix "tree$count/"
  time_command "HTTP search text in $count" 5 call_json SearchService/Search "{\"text\": \"budget\", \"scope\": \"tree$count/\"}"
done
time_command "CLI mv --recursive 10000 files" 1 quire mv --recursive tree10000/ moved/
