#!/bin/bash
# Cross-compiles `metacomm gateway` for big-endian s390x, against Debian's s390x packages of OpenSSL and zstd.
# Those are unpacked below BUILD_DIRECTORY, so the system's package architectures do not change.
# Usage: scripts/build_s390x_gateway.sh BUILD_DIRECTORY    (gives BUILD_DIRECTORY/bin/metacomm, linked statically)
set -euo pipefail

build_directory=$(realpath -m "${1:?usage: scripts/build_s390x_gateway.sh BUILD_DIRECTORY}")
source_directory=$(realpath "$(dirname "$0")/..")
sysroot=$build_directory/sysroot

unpack_packages() {
  local state=$build_directory/apt package
  rm -rf "$state" "$sysroot.partial"
  mkdir -p "$state"/{lists/partial,cache}
  touch "$state/status"
  local apt_get=(apt-get -qq -o APT::Architecture=s390x -o APT::Architectures=s390x -o "APT::Sandbox::User=$(id -un)"
    -o "Dir::State::Lists=$state/lists" -o "Dir::State::Status=$state/status" -o "Dir::Cache=$state/cache")
  "${apt_get[@]}" update
  (cd "$state" && "${apt_get[@]}" download "$@")
  for package in "$state"/*.deb; do
    dpkg-deb --extract "$package" "$sysroot.partial"
  done
  mv "$sysroot.partial" "$sysroot"
  rm -rf "$state"
}

[[ -d $sysroot ]] || unpack_packages libssl-dev libzstd-dev
libraries=$sysroot/usr/lib/s390x-linux-gnu
cmake -S "$source_directory" -B "$build_directory" -G Ninja \
  -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_SYSTEM_PROCESSOR=s390x \
  -DCMAKE_C_COMPILER=s390x-linux-gnu-gcc -DCMAKE_CXX_COMPILER=s390x-linux-gnu-g++ \
  -DCMAKE_CXX_FLAGS="-isystem $sysroot/usr/include -isystem $sysroot/usr/include/s390x-linux-gnu" \
  -DCMAKE_EXE_LINKER_FLAGS="-static -L$libraries" \
  -DOPENSSL_INCLUDE_DIR="$sysroot/usr/include" \
  -DOPENSSL_SSL_LIBRARY="$libraries/libssl.a" -DOPENSSL_CRYPTO_LIBRARY="$libraries/libcrypto.a" \
  -DMETACOMM_RANK_LIBRARY_ONLY=OFF -DMETACOMM_GATEWAY_ONLY=ON
cmake --build "$build_directory" --parallel "${JOB_COUNT:-$(nproc)}" --target metacomm_cli
