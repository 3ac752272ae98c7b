#!/usr/bin/env bash
# Lints the clients of the commit at HEAD, installs each from a package and from a git URL, and runs the conformance
# suite on the installations. Arguments go to `go test`. Requires micromamba, npm and jq.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=../clients/tools.sh
source clients/tools.sh
unset QUIRE_TOKEN QUIRE_CA_FILE QUIRE_CLUSTER_KEY
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# The git URL names a repository of only the clients, which is quick to clone.
repository=$work_directory/repository
git init --quiet "$repository"
git archive HEAD .gitignore package.json clients | tar -x -C "$repository"
git -C "$repository" add .
git -C "$repository" -c user.name=check -c user.email=check@localhost commit --quiet --no-gpg-sign --message clients

echo "-- Python"
(
  cd "$repository/clients/python"
  export PATH=$python_prefix/bin:$PATH PIP_ROOT_USER_ACTION=ignore
  ruff check
  ruff format --check
  mypy
  hatchling build --target wheel
  install_command=(pip install --quiet --no-index --no-deps --no-build-isolation --no-cache-dir --no-compile --target)
  "${install_command[@]}" "$work_directory/python-package" dist/*.whl
  "${install_command[@]}" "$work_directory/python-git" "git+file://$repository#subdirectory=clients/python"
  diff --recursive "$work_directory"/python-{package,git}/quire
  PYTHONPATH=$work_directory/python-package python -m unittest --quiet test_fork test_source test_tracing
)

echo "-- TypeScript"
(
  cd "$repository/clients/typescript"
  export npm_config_audit=false npm_config_fund=false npm_config_loglevel=error
  diff <(jq '{name, version, engines, dependencies}' package.json) <(jq '{name, version, engines, dependencies}' ../../package.json)
  npm ci --ignore-scripts
  npm pack --pack-destination "$work_directory"
  npm run lint
  node dist/transport-test.js
  # The installations get the lowest allowed version of the one dependency that has a range.
  protobuf=@bufbuild/protobuf@$(jq -r '.dependencies["@bufbuild/protobuf"] | ltrimstr("^")' package.json)
  npm install --prefix "$work_directory/typescript-package" "$protobuf" "$work_directory"/*.tgz
  cp dist/conformance-driver.js "$work_directory/typescript-package/driver.mjs"

  mkdir "$work_directory/typescript-git"
  cd "$work_directory/typescript-git"
  echo '{}' >package.json
  npm install "$protobuf" "git+file://$repository"
  diff --recursive --exclude '*.d.ts' node_modules/quire-client/clients/typescript/dist ../typescript-package/node_modules/quire-client/dist
  test -s node_modules/quire-client/clients/typescript/dist/src/index.d.ts
  node --input-type=module --eval 'import { Client } from "quire-client"'
)

echo "-- conformance"
go test -count=1 ./clients/conformance "$@" -driver "typescript=node,$work_directory/typescript-package/driver.mjs" \
  -driver "python=env,PYTHONPATH=$work_directory/python-package,$python_prefix/bin/python,$repository/clients/python/conformance_driver.py"
