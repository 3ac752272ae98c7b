#!/usr/bin/env bash
# Lints the clients of the commit at HEAD, installs each from a package and from a git URL, and runs the conformance
# suite on the installations. Arguments go to `go test`. Requires micromamba.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=../clients/tools.sh
source clients/tools.sh
unset QUIRE_TOKEN QUIRE_CA_FILE QUIRE_CLUSTER_KEY
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# The git URL names a repository of only clients/, which is quick to clone.
repository=$work_directory/repository
git init --quiet "$repository"
git archive HEAD clients | tar -x -C "$repository"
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
)

echo "-- conformance"
go test -count=1 ./clients/conformance "$@" \
  -driver "python=env,PYTHONPATH=$work_directory/python-package,$python_prefix/bin/python,$repository/clients/python/conformance_driver.py"
