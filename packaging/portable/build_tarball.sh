#!/bin/bash
# Writes BUILD_DIRECTORY/packages/metacomm-VERSION-portable-ARCH.tar.gz (docs/installation.md).
# Usage: packaging/portable/build_tarball.sh x86_64|aarch64|ppc32 BUILD_DIRECTORY
set -euo pipefail
umask 022

architecture=${1:?usage: build_tarball.sh x86_64|aarch64|ppc32 BUILD_DIRECTORY}
build_directory=$(realpath -m "${2:?usage: build_tarball.sh ARCH BUILD_DIRECTORY}")
script_directory=$(dirname "$(realpath "$0")")
source_directory=$(realpath "$script_directory/../..")
work_directory=$build_directory/portable
job_count=${JOB_COUNT:-$(nproc)}
case $architecture in
  x86_64) triplet=x86_64-linux-gnu processor=x86_64 openssl_target=linux-x86_64 conda_platform=linux-64 conda_gcc=12 ;;
  aarch64) triplet=aarch64-linux-gnu processor=aarch64 openssl_target=linux-aarch64 conda_platform=linux-aarch64 conda_gcc=14 ;;
  ppc32) triplet=powerpc-linux-gnu processor=ppc openssl_target=linux-ppc last_libraries=-latomic ;;
  *)
    echo "ARCH is '$architecture'; expected x86_64, aarch64 or ppc32." >&2
    exit 2
    ;;
esac
mkdir -p "$work_directory" "$build_directory/packages"

# Usage: build_variant static|dynamic TOOL_PREFIX. Installs into $work_directory/ARCH-VARIANT/stage.
build_variant() {
  local directory=$work_directory/$architecture-$1
  local dependencies=$directory-dependencies
  "$script_directory/build_dependencies.sh" "$work_directory/sources" "$dependencies" "$2" "$openssl_target" "qemu-$processor"
  cmake -S "$source_directory" -B "$directory" -G Ninja --log-level=WARNING "-DMETACOMM_PORTABLE=$1" \
    -DCMAKE_SYSTEM_NAME=Linux "-DCMAKE_SYSTEM_PROCESSOR=$processor" -DMETACOMM_RANK_LIBRARY_ONLY=OFF \
    "-DCMAKE_C_COMPILER=$2gcc" "-DCMAKE_CXX_COMPILER=$2g++" "-DCMAKE_Fortran_COMPILER=$triplet-gfortran" \
    "-DCMAKE_CXX_FLAGS=-isystem $dependencies/include" "-DCMAKE_EXE_LINKER_FLAGS=-L$dependencies/lib" \
    "-DOPENSSL_INCLUDE_DIR=$dependencies/include" "-DOPENSSL_SSL_LIBRARY=$dependencies/lib/libssl.a" \
    "-DOPENSSL_CRYPTO_LIBRARY=$dependencies/lib/libcrypto.a" "-DCMAKE_CXX_STANDARD_LIBRARIES=${last_libraries:-}"
  cmake --build "$directory" --parallel "$job_count"
  rm -rf "$directory/stage"
  cmake --install "$directory" --strip --prefix "$directory/stage" >/dev/null
}

# Replaces the compiled Fortran modules in $root by their sources, which the wrapper compiles. Usage: VARIANT
add_fortran_sources() {
  local name
  mkdir -p "$root/lib/metacomm/fortran"
  cp "$source_directory/src/bindings/fortran/metacomm.f90" "$work_directory/$architecture-$1"/src/bindings/fortran/mpi*.f90 \
    "$root/lib/metacomm/fortran"
  for name in $(ar t "$root/lib/libmetacomm_fortran.a" | grep -F .f90); do
    "$triplet-ar" d "$root/lib/libmetacomm_fortran.a" "$name"
  done
  rm -f "$root"/include/*.mod "$root"/lib/libmetacomm_fortran.so* "$root/lib/pkgconfig/metacomm-fortran.pc"
  sed "s/@TRIPLET@/$triplet/" "$script_directory/mpifort.metacomm" >"$root/bin/mpifort.metacomm"
}

# No toolchain for an old glibc is packaged for ppc32. Programs link statically, with this C library in place of the site's.
assemble_static_tree() {
  local name
  cp -a "$work_directory/$architecture-static/stage" "$root"
  add_fortran_sources static
  for name in crt{1,i,n}.o lib{c,m,dl,pthread,stdc++,gcc,gcc_eh,atomic}.a; do
    cp "$("$triplet-g++" "-print-file-name=$name")" "$root/lib"
  done
  # The warnings are about name lookups, which need no shared library here, and about dlopen, which only ofi calls.
  "$triplet-strip" --strip-debug '--remove-section=.gnu.warning.*' "$root"/lib/*.a
}

# The rank library is built for glibc 2.17, as is a second command, which can load the host's libraries.
assemble_tree_for_old_glibc() {
  local toolchain=$work_directory/glibc-2.17-$architecture path
  local tool_prefix=$toolchain/bin/$architecture-conda-linux-gnu-
  [[ -x ${tool_prefix}g++ ]] || micromamba create --quiet --yes --prefix "$toolchain" --channel conda-forge \
    "gxx_impl_$conda_platform=$conda_gcc" "sysroot_$conda_platform=2.17"
  build_variant dynamic "$tool_prefix"
  cp -a "$work_directory/$architecture-dynamic/stage" "$root"
  mv "$root/bin/metacomm" "$root/libexec/metacomm.dynamic"
  for path in bin/metacomm libexec/metacomm/status_server; do
    cp "$work_directory/$architecture-static/stage/$path" "$root/$path"
  done
  add_fortran_sources dynamic
  "${tool_prefix}g++" -shared -s -static-libstdc++ -static-libgcc -Wl,--exclude-libs=libstdc++.a:libgcc_eh.a \
    -Wl,--whole-archive "$root/lib/libmetacomm_fortran.a" -Wl,--no-whole-archive "-L$root/lib" -lmetacomm \
    -o "$root/lib/libmetacomm_fortran.so"
  # This toolchain records its own directory as a run path.
  cat >"$work_directory/run_paths.cmake" <<SCRIPT
file(RPATH_REMOVE FILE "$root/lib/libmetacomm.so.0")
file(RPATH_REMOVE FILE "$root/libexec/metacomm.dynamic")
file(RPATH_SET FILE "$root/lib/libmetacomm_fortran.so" NEW_RPATH \$ORIGIN)
SCRIPT
  cmake -P "$work_directory/run_paths.cmake" >/dev/null
  # For -static-metacomm, since the site's libstdc++ may be too old.
  mv "$root/lib/libmetacomm.a" "$root/lib/libmetacomm_objects.a"
  cp "$("${tool_prefix}g++" -print-file-name=libstdc++.a)" "$root/lib/libmetacomm_stdcxx.a"
  echo 'GROUP(-lmetacomm_objects -lmetacomm_stdcxx)' >"$root/lib/libmetacomm.a"
  "$triplet-strip" --strip-debug "$root"/lib/libmetacomm_*.a
}

build_variant static "$triplet-"
version=$(sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' "$work_directory/$architecture-static/CMakeCache.txt")
name=metacomm-$version-portable-$architecture
root=$work_directory/$name
rm -rf "$root"
if [[ $architecture == ppc32 ]]; then assemble_static_tree; else assemble_tree_for_old_glibc; fi
"$triplet-strip" -o "$root/libexec/metacomm/flood_ensemble" "$work_directory/$architecture-static/bin/flood_ensemble"
mkdir "$root/share/doc/metacomm/licenses"
for package in libc6 libstdc++6 libssl3 libzstd1 zlib1g libhdf5-103-1 libnetcdf19 libtiff6 \
  libxxhash-dev libcli11-dev libfmt-dev libtomlplusplus-dev nlohmann-json3-dev libcpp-httplib-dev; do
  [[ ! -e /usr/share/doc/$package/copyright ]] || cp "/usr/share/doc/$package/copyright" "$root/share/doc/metacomm/licenses/$package"
done
echo "$architecture" >"$root/libexec/metacomm/portable_architecture"
tar --create --gzip --file "$build_directory/packages/$name.tar.gz" --owner=0 --group=0 --sort=name \
  --directory "$work_directory" "$name"
echo "$build_directory/packages/$name.tar.gz"
