# shellcheck shell=bash
# Sourced from the repository root: installs the pinned Python tools into $python_prefix.

python_prefix=$PWD/.tools/python
python_packages=(
  python=3.11.14 protobuf=6.33.5 libprotobuf=6.33.5 httpx=0.28.1
  types-protobuf=6.32.1.20260221 mypy=2.3.0 ruff=0.16.9 hatchling=1.29.0 pip=26.0.1
)
if [ "$(cat "$python_prefix/packages" 2>/dev/null)" != "${python_packages[*]}" ]; then
  rm -rf "$python_prefix"
  micromamba create -y -q -p "$python_prefix" -c conda-forge "${python_packages[@]}"
  echo "${python_packages[*]}" >"$python_prefix/packages"
fi
