#!/usr/bin/env bash
# Lints and tests the console and the alert rules. It needs Go and Node.js 20, and gets Chromium and
# promtool from Debian if they are not on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH="$PATH:$PWD/.tools"

as_root=()
[ "$(id -u)" = 0 ] || as_root=(sudo)
if ! command -v chromium >/dev/null || ! command -v promtool >/dev/null; then
  "${as_root[@]}" apt-get update -qq
fi
command -v chromium >/dev/null || "${as_root[@]}" apt-get install -y -qq --no-install-recommends chromium
if ! command -v promtool >/dev/null; then
  # Installing the package would also start a Prometheus server.
  directory=$(mktemp -d)
  trap 'rm -rf "$directory"' EXIT
  (cd "$directory" && apt-get download -qq prometheus && dpkg --extract prometheus_*.deb .)
  install -D "$directory/usr/bin/promtool" .tools/promtool
fi

promtool check rules deploy/prometheus-alerts.yml
promtool test rules deploy/prometheus-alerts.test.yml

cd internal/tools/console
npm ci --no-audit --no-fund --silent
npm run --silent lint
npm test --silent
