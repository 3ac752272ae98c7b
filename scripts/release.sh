#!/usr/bin/env bash
# Builds the release archives of the commit at HEAD, and their checksums.
#
#   scripts/release.sh [OUTPUT_DIRECTORY [OS/ARCH...]]
#
# The same commit, tags and Go version give the same bytes. It needs Go, git, GNU tar and gzip.
set -euo pipefail
export LC_ALL=C
umask 022

repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${1:-$repository/dist}
targets=("${@:2}")
[ ${#targets[@]} -gt 0 ] || targets=(linux/amd64 linux/arm64 darwin/arm64)
tar_command=$(command -v gtar || command -v tar)
if [[ $("$tar_command" --version) != *"GNU tar"* ]]; then
  echo "release.sh: $tar_command is not GNU tar; install it as gtar" >&2
  exit 1
fi
if [ -n "$(git -C "$repository" status --porcelain --untracked-files=no)" ]; then
  echo "release.sh: warning: uncommitted changes are not part of the release" >&2
fi

mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git clone --quiet --no-checkout "$repository" "$work_directory/source"
cd "$work_directory/source"
git checkout --quiet --detach "$(git -C "$repository" rev-parse HEAD)"
commit_time=$(git log -1 --format=%ct)

# An empty value would fall back to the user's `go env` file.
export CGO_ENABLED=0 GOFLAGS=-mod=readonly GOWORK=off GOAMD64=v1 GOARM64=v8.0

archives=()
for target in "${targets[@]}"; do
  export GOOS=${target%/*} GOARCH=${target#*/}
  staging_directory=$work_directory/staging
  # Without grpcnotrace, a debug page of the OTLP exporter's gRPC keeps 25 MB of unused methods in each server.
  go build -tags grpcnotrace -trimpath -buildvcs=true -ldflags='-s -w' -o "$staging_directory/bin/" ./cmd/...
  release=$(go version -m "$staging_directory/bin/quire" | awk '$1 == "mod" { print $3 }')
  cp -R LICENSE README.md CHANGELOG.md docs deploy examples "$staging_directory/"
  git archive HEAD 'proto/*.proto' | "$tar_command" --extract --directory "$staging_directory"
  scripts/copy-licenses.sh "$staging_directory/licenses"

  name=quire-$release-$GOOS-$GOARCH
  mv "$staging_directory" "$work_directory/$name"
  "$tar_command" --create --directory "$work_directory" --format=gnu --sort=name --mtime="@$commit_time" \
    --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX,a-s "$name" | gzip --no-name >"$output_directory/$name.tar.gz"
  archives+=("$name.tar.gz")
done

cd "$output_directory"
if command -v sha256sum >/dev/null; then sha256sum "${archives[@]}"; else shasum -a 256 "${archives[@]}"; fi | tee SHA256SUMS
