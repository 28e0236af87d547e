#!/bin/bash
# Builds static libnetcdf and libtiff, with HDF5 and zlib, from Debian's sources. PREFIX must have zstd.
# Usage: build_format_libraries.sh SOURCE_DIRECTORY PREFIX TOOL_PREFIX EMULATOR
# EMULATOR runs the programs that HDF5 builds to describe the target. Build files go to the current directory.
set -euo pipefail

source_directory=$1 prefix=$2 tool_prefix=$3 emulator=$4
# GCC 14 makes errors of some warnings that these sources have.
flags=(-w -Wno-error={implicit-int,incompatible-pointer-types,int-conversion} -fPIC -f{function,data}-sections
  -D_FILE_OFFSET_BITS=64)

# Usage: build_library NAME CMAKE_OPTION...
build_library() {
  local name=$1
  shift
  (
    mkdir "$name/objects" && cd "$name/objects" && cmake .. -G Ninja -DCMAKE_BUILD_TYPE=MinSizeRel -DCMAKE_SYSTEM_NAME=Linux \
      "-DCMAKE_C_COMPILER=${tool_prefix}gcc" "-DCMAKE_CXX_COMPILER=${tool_prefix}g++" \
      "-DCMAKE_CROSSCOMPILING_EMULATOR=$emulator" -DCMAKE_EXE_LINKER_FLAGS=-static \
      "-DCMAKE_C_FLAGS=${flags[*]}" \
      "-DCMAKE_INSTALL_PREFIX=$prefix" -DCMAKE_INSTALL_LIBDIR=lib "-DCMAKE_FIND_ROOT_PATH=$prefix" \
      -DCMAKE_FIND_ROOT_PATH_MODE_{LIBRARY,INCLUDE,PACKAGE}=ONLY -DBUILD_SHARED_LIBS=OFF -DBUILD_TESTING=OFF "$@" &&
      cmake --build . --parallel "$JOB_COUNT" --target install
  ) >"$name.log" 2>&1 || { tail -20 "$name.log" >&2 && return 1; }
}

for name in zlib tiff hdf5 netcdf; do cp -r "$source_directory/$name"-*/ "$name"; done
# libnetcdf 4.9.0 reads a variable's dimension ids without converting their byte order. Here it converts them, and
# writes them little-endian for the readers that do not.
sed -i 's/H5Aread(coord_attid, coord_att_typeid,/H5Aread(coord_attid, H5T_NATIVE_INT,/' netcdf/libhdf5/hdf5open.c
sed -i 's/H5T_NATIVE_INT, c_spaceid,/H5T_STD_I32LE, c_spaceid,/' netcdf/libhdf5/nc4hdf.c

(cd zlib && CHOST=${tool_prefix%-} CFLAGS='-O2 -fPIC' ./configure --static "--prefix=$prefix" && make install) >zlib.log

build_library tiff -D{tiff-tools,tiff-tests,tiff-contrib,tiff-docs,cxx}=OFF -DCMath_LIBRARY:STRING=m &
tiff_job=$!
# getpwuid crashes a static program of glibc 2.17 on a newer host.
build_library hdf5 -DH5_HAVE_GETPWUID=OFF -DHDF5_ENABLE_Z_LIB_SUPPORT=ON -DHDF5_BUILD_{TOOLS,UTILS,EXAMPLES,CPP_LIB}=OFF
build_library netcdf -DENABLE_{DAP,NCZARR,BYTERANGE,TESTS,EXAMPLES,PLUGINS,FILTER_TESTING,LIBXML2}=OFF \
  -DBUILD_UTILITIES=OFF -DHAVE_LIBM:STRING=m "-DHDF5_C_LIBRARY=$prefix/lib/libhdf5.a" "-DHDF5_HL_LIBRARY=$prefix/lib/libhdf5_hl.a" \
  "-DHDF5_INCLUDE_DIR=$prefix/include"
wait "$tiff_job"
