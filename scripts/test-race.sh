#!/usr/bin/env bash
# Runs `go test -race` with the given arguments.
#
# Go 1.26 runs all timers of a synctest bubble in one context of the race detector. A timer that is due when it is
# set, or before its receiver waits, runs on the caller's thread, so two of them can use that context at once and crash
# the detector (go.dev/issue/78156). An overlay runs channel timers, and timers outside the bubble's heap, in their
# thread's context, as outside a bubble.
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
source_path=$(go env GOROOT)/src/runtime/time.go
sed -z -e 's/if bubble == nil {\(\s*tsLocal = \)/if bubble == nil || t.isChan || t.ts == nil {\1/' \
  -e 's/if bubble == nil {\(\s*gp\.racectx = \)/if bubble == nil || t.isChan || ts == nil {\1/' "$source_path" >"$directory/time.go"
if cmp -s "$source_path" "$directory/time.go"; then
  echo "warning: the overlay does not apply to $source_path; remove it if go.dev/issue/78156 is fixed" >&2
fi
jq -n --arg from "$source_path" --arg to "$directory/time.go" '{Replace: {($from): $to}}' >"$directory/overlay.json"
go test -race -overlay "$directory/overlay.json" "$@"
