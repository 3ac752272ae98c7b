#!/usr/bin/env bash
# Copies the licence files of Quire, Go, PDFium and each linked module into the directory $1. Run it in the repository's root.
set -euo pipefail
mkdir -p "$1"
cp -R licenses/. "$1/"
{ echo "go $(go env GOROOT)"; go list -deps -f '{{with .Module}}{{.Path}} {{.Dir}}{{end}}' ./cmd/...; } |
  sort -u | while read -r module module_directory; do
    mkdir -p "$1/$module"
    find "$module_directory/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) \
      -exec install -m 644 {} "$1/$module/" \;
  done
