#!/usr/bin/env bash
# Regenerates the Go code of the given .proto files. Without arguments, regenerates all Go code and that of clients/.
set -euo pipefail
cd "$(dirname "$0")/.."
export GOBIN="$PWD/.tools"
export PATH="$GOBIN:$PATH"

install_tool() {
  [ -x "$GOBIN/$(basename "${1%@*}")" ] || go install "$1"
}
install_tool github.com/bufbuild/buf/cmd/buf@v1.75.0
install_tool google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
install_tool github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
install_tool connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1

buf generate "${@/#/--path=}"
[ $# -gt 0 ] || clients/generate.sh
