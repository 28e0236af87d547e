#!/bin/bash
# Builds static OpenSSL, zstd, libnetcdf and libtiff from Debian's sources, and collects the headers of the other libraries.
# Usage: build_dependencies.sh SOURCE_DIRECTORY PREFIX TOOL_PREFIX OPENSSL_TARGET EMULATOR
# TOOL_PREFIX is such as powerpc-linux-gnu-. Nothing is done if PREFIX exists.
set -euo pipefail

source_directory=$1 prefix=$2 tool_prefix=$3 openssl_target=$4 emulator=$5
script_directory=$(dirname "$(realpath "$0")")
job_count=${JOB_COUNT:-$(nproc)}
[[ ! -d $prefix ]] || exit 0

# The system's list of package sources is not changed.
download_sources() {
  local state=$source_directory.partial/apt
  rm -rf "$source_directory.partial"
  mkdir -p "$state"/{lists/partial,cache,sources}
  # shellcheck disable=SC2016  # apt-get expands these.
  apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) $(COMPONENT)' 'Origin: Debian' 'Component: main' |
    sort -u >"$state/sources.list"
  local apt_get=(apt-get -qq -o "APT::Sandbox::User=$(id -un)" -o "Dir::Etc::SourceList=$state/sources.list"
    -o "Dir::Etc::SourceParts=$state/sources" -o "Dir::State::Lists=$state/lists" -o "Dir::Cache=$state/cache")
  "${apt_get[@]}" update
  (cd "$source_directory.partial" &&
    "${apt_get[@]}" source --only-source openssl libzstd cpp-httplib zlib hdf5 netcdf tiff >/dev/null)
  mv "$source_directory.partial" "$source_directory"
}
(
  flock 9
  [[ -d $source_directory ]] || download_sources
) 9>"$source_directory.lock"

work_directory=$prefix.partial
rm -rf "$work_directory"
mkdir -p "$work_directory"/{openssl,prefix/{include,lib}}
cd "$work_directory"

cp -r "$source_directory"/libzstd-*/lib zstd
make --silent "--jobs=$job_count" -C zstd "CC=${tool_prefix}gcc" "AR=${tool_prefix}ar" 'CFLAGS=-O3 -fPIC' \
  ZSTD_LEGACY_SUPPORT=0 libzstd.a >/dev/null
cp zstd/libzstd.a prefix/lib
cp zstd/zstd*.h "$source_directory"/cpp-httplib-*/httplib.h prefix/include

JOB_COUNT=$job_count "$script_directory/build_format_libraries.sh" "$source_directory" "$work_directory/prefix" \
  "$tool_prefix" "$emulator" &
format_job=$!

(
  cd openssl
  perl "$source_directory"/openssl-*/Configure "$openssl_target" "--cross-compile-prefix=$tool_prefix" --prefix=/ \
    --libdir=lib --openssldir=/nonexistent no-{shared,tests,module,dso,engine,legacy,autoload-config,async,ui-console} \
    no-{cmp,cms,ct,ts,ocsp,srp,dtls,comp,aria,bf,camellia,cast,idea,seed,sm2,sm3,sm4,whirlpool,ec2m} \
    -O2 -fPIC -ffunction-sections -fdata-sections
  make "--jobs=$job_count" build_libs
  make install_dev "DESTDIR=$work_directory/prefix"
) >openssl.log 2>&1 || { tail -20 openssl.log >&2 && exit 1; }

wait "$format_job"

# These libraries are only headers, or are loaded at run time. Linking them singly keeps this host's C library out.
for path in /usr/include/{CLI,fmt,nlohmann,rdma,toml++,xxhash.h}; do
  ln -s "$path" prefix/include
done
mv prefix "$prefix"
rm -rf "$work_directory"
