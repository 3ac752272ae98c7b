#!/usr/bin/env bash
# Builds every earlier release from the git history, and writes data directories and backups with each. The working
# tree must then open and restore them, also when it is killed during the migration. A cluster of the last release
# is also upgraded node by node, rolled back, upgraded again and finalized, under the clients of both releases.
#
#   scripts/check-upgrade.sh [-base-port 13000] [-rounds 1] [-kills 10] [-parallel 8] [-run /0.4.0/roles/killed | -run Rolling]
#
# RELEASES="0.5.0 0.6.0" builds only those releases. It uses 405 loopback ports. A failed scenario keeps its data and logs in $TMPDIR.
set -euo pipefail
cd "$(dirname "$0")/.."
releases=(0.1.0:bf1b16ee 0.2.0:45e97a07 0.3.0:9ae74996 0.4.0:f424fbf4 0.5.0:6a3ca9fc 0.6.0:a230f4fd)
client_program=internal/testing/releasetest/testdata/idempotentwrite
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# build_programs SOURCE_DIRECTORY RELEASE
build_programs() {
  nice go build -C "$1" -trimpath -buildvcs=false -ldflags=-w -o "$work_directory/bin/$2/" ./cmd/quire ./cmd/quire-s3 ./cmd/quire-chaos "./$client_program"
}

for release in "${releases[@]}"; do
  [[ ${RELEASES:-${release%:*}} == *"${release%:*}"* ]] || continue
  source_directory=$work_directory/${release%:*}
  mkdir -p "$source_directory/$client_program"
  git archive "${release#*:}" | tar -x -C "$source_directory"
  cp "$client_program/main.go" "$source_directory/$client_program/"
  build_programs "$source_directory" "${release%:*}"
done
build_programs . current
go test -trimpath ./internal/testing/releasetest -v -count 1 -timeout 1h -parallel 8 -binaries "$work_directory/bin" "$@"
