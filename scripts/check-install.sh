#!/usr/bin/env bash
# Installs the commit at HEAD in both documented ways, and runs each binary outside the checkout.
# It changes no git or Go configuration, and adds no version of this module to the module cache.
set -euo pipefail
cd "$(dirname "$0")/.."
module=$(go list -m)
commit=$(git rev-parse HEAD)
platform=$(go env GOHOSTOS)-$(go env GOHOSTARCH)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

echo "-- release archives"
scripts/release.sh "$work_directory/dist" "$@"
(cd "$work_directory/dist" && sha256sum --check --quiet SHA256SUMS)
mkdir "$work_directory/archive"
tar -xzf "$work_directory"/dist/*-"$platform".tar.gz -C "$work_directory/archive" --strip-components=1
for path in licenses/pdfium proto/quire/v1/quire.proto examples/folder-transaction.sh; do
  diff --recursive "$path" "$work_directory/archive/$path"
done

echo "-- go install from a local git URL"
git clone --quiet --bare . "$work_directory/quire.git"
git -C "$work_directory/quire.git" update-ref refs/heads/install-check "$commit"
cd "$work_directory"
# The dependencies come from the existing module cache, which is a valid proxy.
proxies="file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)"
GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$work_directory/quire.git.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
  GIT_ALLOW_PROTOCOL=file GOPRIVATE=$module GOPROXY=$proxies GOFLAGS='-mod=mod -modcacherw' CGO_ENABLED=0 \
  GOMODCACHE=$work_directory/modules GOBIN=$work_directory/installed/bin go install -trimpath "$module/cmd/...@$commit"

for installation in archive installed; do
  echo "-- demo from $installation/bin"
  "$installation/bin/quire" version
  if [[ $("$installation/bin/quire" version) != "quire v"* ]]; then
    echo "check-install.sh: $installation/bin/quire does not know its release" >&2
    exit 1
  fi
  "$installation/bin/quire" demo
done
