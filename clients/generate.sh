#!/usr/bin/env bash
# Regenerates the message code of the clients. scripts/generate.sh calls it. Requires micromamba and npm.
set -euo pipefail
cd "$(dirname "$0")/.."
source clients/tools.sh

# Generated imports follow the schema's paths, so the copy omits the leading "proto/".
schema_directory=$(mktemp -d)
trap 'rm -rf "$schema_directory"' EXIT
mkdir -p "$schema_directory/quire/v1"
schema_files=(quire/v1/quire.proto quire/v1/search.proto)
for file in "${schema_files[@]}"; do
  sed 's|^import "proto/|import "|' "proto/$file" >"$schema_directory/$file"
done

"$python_prefix/bin/protoc" --proto_path="$schema_directory" "${schema_files[@]}" \
  --python_out=clients/python/src --pyi_out=clients/python/src

npm --prefix clients/typescript ci --ignore-scripts --no-audit --no-fund --silent
"$python_prefix/bin/protoc" --proto_path="$schema_directory" "${schema_files[@]}" \
  --plugin=clients/typescript/node_modules/.bin/protoc-gen-es --es_out=clients/typescript/src --es_opt=target=ts,import_extension=js
