#!/bin/bash
# Builds the relocatable tarball and the Debian package from a finished build.
# Usage: packaging/build_packages.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
umask 022

build_directory=$(realpath "${1:?usage: build_packages.sh BUILD_DIRECTORY OUTPUT_DIRECTORY}")
mkdir -p "${2:?usage: build_packages.sh BUILD_DIRECTORY OUTPUT_DIRECTORY}"
output_directory=$(realpath "$2")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# A prefix of its own keeps mpi.h away from the headers of other MPI libraries. CMake's find_package searches it.
prefix=/opt/metacomm
cmake --install "$build_directory" --strip --prefix "$PWD/root$prefix" >/dev/null
version=$("root$prefix/bin/metacomm" --version | cut -d ' ' -f 2)

tarball_name=metacomm-$version-linux-$(uname -m)
tar --create --gzip --file "$output_directory/$tarball_name.tar.gz" --owner=0 --group=0 --sort=name \
  --directory "root$(dirname $prefix)" --transform "s,^metacomm,$tarball_name,S" metacomm

# Usage: link_into_usr PATH_BELOW_PREFIX
link_into_usr() {
  mkdir -p "root/usr/$(dirname "$1")"
  ln -s "$prefix/$1" "root/usr/$1"
}
for program in "root$prefix"/bin/*; do
  link_into_usr "bin/$(basename "$program")"
done
link_into_usr share/bash-completion/completions/metacomm
link_into_usr share/doc/metacomm
link_into_usr share/man/man1/metacomm.1
mkdir -p root/usr/lib/pkgconfig
sed "s,^prefix=.*,prefix=$prefix," "root$prefix/lib/pkgconfig/metacomm.pc" >root/usr/lib/pkgconfig/metacomm.pc

# dpkg-shlibdeps needs a source package's control file to exist.
mkdir debian root/DEBIAN
touch debian/control
dependencies=$(dpkg-shlibdeps -O "root$prefix/bin/metacomm" "root$prefix"/libexec/metacomm/* 2>/dev/null | sed 's/^shlibs:Depends=//')
architecture=$(dpkg --print-architecture)
cat >root/DEBIAN/control <<CONTROL
Package: metacomm
Version: $version
Architecture: $architecture
Maintainer: The metacomm developers
Section: science
Priority: optional
Installed-Size: $(du --summarize --block-size=1K root | cut -f 1)
Depends: $dependencies
Recommends: g++, libnetcdf19, libtiff6
Suggests: gfortran, libfabric1, openssh-client
Description: fault-tolerant message passing across unlike clusters
 Runs ensembles, tables of unmodified executables and MPI programs across
 clusters of different architectures, with exact conversion of values and one
 saved result for each unit although workers, gateways and links fail.
CONTROL
dpkg-deb --root-owner-group -Zgzip --build root "$output_directory/metacomm_${version}_$architecture.deb" >/dev/null
ls "$output_directory"/metacomm[-_]"$version"*
