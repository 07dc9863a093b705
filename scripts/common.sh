# shellcheck shell=bash
# What the scripts in this folder share. Sourcing it moves to the root of the checkout.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

llvm=${RINGCHECK_LLVM:-14}
# Checkouts in different folders share the compiler's cache.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1 CCACHE_DEPEND=1

# The Debian 12 packages that the project uses, by purpose.
declare -A packages=(
  [build]="g++ cmake ninja-build pkg-config mold llvm-$llvm-dev libboost1.81-dev libcli11-dev
           libfmt-dev libspdlog-dev libssl-dev libxbyak-dev libxxhash-dev libzstd-dev nlohmann-json3-dev
           libgtest-dev libgmock-dev libz3-dev etcd-server ccache"
  [lint]="git clang-format-19 clang-tidy-19 libclang-rt-19-dev flake8 mypy shellcheck eslint"
  [test]="python3 python3-pytest python3-pytest-xdist python3-selenium chromium chromium-driver
    e2fsprogs iproute2 nftables openssl libnss3-tools llvm-19-dev clang-19 libclang-rt-19-dev"
  [package]="dpkg-dev file zlib1g-dev libncurses-dev"
  [bench]="python3 python3-selenium chromium chromium-driver libnss3-tools spin gcc"
)

# One job a core, but no more than memory holds: the largest translation units take about 1.5 GiB.
jobs=${RINGCHECK_JOBS:-$(awk -v cores="$(nproc)" \
  '/^MemTotal/ { fit = int($2 / 1572864); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)}

step() {
  printf '\n== [%d:%02d] %s\n' $((SECONDS / 60)) $((SECONDS % 60)) "$*"
}

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# install_packages PURPOSE...: installs those packages of each purpose that are missing.
install_packages() {
  local purpose package missing=()
  for purpose in "$@"; do
    for package in ${packages[$purpose]:?is no group of packages}; do
      if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
        missing+=("$package")
      fi
    done
  done
  ((${#missing[@]} > 0)) || return 0
  step "Installing ${missing[*]}"
  as_root apt-get update -qq
  as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}"
  # Each coordinator runs its own etcd, so the service that the package has just started is of no use.
  if [[ " ${missing[*]} " == *" etcd-server "* ]]; then
    as_root invoke-rc.d etcd stop
    as_root update-rc.d etcd disable
  fi
}

# configure FOLDER [CMAKE_ARGUMENT...]
configure() {
  cmake -B "$1" -G Ninja --log-level=WARNING -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold -DRINGCHECK_LLVM="$llvm" \
    -DCMAKE_CXX_COMPILER_LAUNCHER=ccache "${@:2}"
}

# compile FOLDER [TARGET...]
compile() {
  ninja -C "$1" -k 0 -j "$jobs" "${@:2}"
}
