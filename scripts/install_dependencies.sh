#!/bin/bash
# Installs the missing Debian 12 packages of the given groups.
# Usage: scripts/install_dependencies.sh [build] [cache] [package] [portable] [test] [lint] [sanitize] [benchmark]    (default: build)
set -euo pipefail

build_packages=(
  cmake
  g++
  gfortran
  libcli11-dev
  libcpp-httplib-dev
  libfabric-dev
  libfmt-dev
  libnetcdf-dev
  libssl-dev
  libtiff-dev
  libtomlplusplus-dev
  libxxhash-dev
  libzstd-dev
  make
  ninja-build
  nlohmann-json3-dev
  pkg-config
  python3
  python3-cloudpickle
)
packaging_packages=(
  dpkg-dev
)
portable_packages=(
  dpkg-dev
  g++-aarch64-linux-gnu
  g++-powerpc-linux-gnu
  gfortran-aarch64-linux-gnu
  gfortran-powerpc-linux-gnu
  m4
  perl
  qemu-user
)
test_packages=(
  chromium
  chromium-driver
  g++-aarch64-linux-gnu
  g++-powerpc-linux-gnu
  gdal-bin
  groff-base
  gfortran-aarch64-linux-gnu
  gfortran-powerpc-linux-gnu
  g++-s390x-linux-gnu
  iproute2
  libgmock-dev
  libgtest-dev
  libmpich-dev
  libsqlite3-dev
  mpich
  munge
  netcdf-bin
  openssh-client
  openssh-server
  python3-dev
  python3-matplotlib
  python3-netcdf4
  python3-pip
  python3-prometheus-client
  python3-psutil
  python3-pytest
  python3-pytest-xdist
  python3-scipy
  python3-selenium
  python3-venv
  python3-xarray
  qemu-user
  slurm-client
  slurmctld
  slurmd
  tcsh
)
lint_packages=(
  clang-format-19
  clang-tidy-19
  git
  libclang-rt-19-dev # The fuzzers include its FuzzedDataProvider.h.
  mypy
  shellcheck
)
sanitizer_packages=(
  clang-19
  libclang-rt-19-dev
)
benchmark_packages=(
  iperf3
  iproute2
  libhdf5-dev
  libmpich-dev
  libopenmpi-dev
  python3-matplotlib
  python3-psutil
)

install_packages() {
  local missing_packages=() package privilege_prefix=()
  for package in "$@"; do
    if ! dpkg-query --show --showformat='${db:Status-Status}\n' "$package" 2>/dev/null | grep -x installed >/dev/null; then
      missing_packages+=("$package")
    fi
  done
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}"
  ((EUID == 0)) || privilege_prefix=(sudo)
  local apt_get=("${privilege_prefix[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
  "${apt_get[@]}" update
  "${apt_get[@]}" install -y --no-install-recommends "${missing_packages[@]}"

  # Debian enables a daemon when it is installed. The tests start their own, on loopback.
  local -A services=([munge]=munge [openssh-server]=ssh [slurmctld]=slurmctld [slurmd]=slurmd)
  for package in "${missing_packages[@]}"; do
    if [[ -v services[$package] && -d /run/systemd/system ]]; then
      "${privilege_prefix[@]}" systemctl disable --now "${services[$package]}"
    fi
  done
}

cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/metacomm

# For tests/python/test_python_versions.py, which is skipped without it.
install_latest_python() {
  if command -v micromamba >/dev/null && [[ ! -x $cache_directory/latest-python/bin/python ]]; then
    micromamba create --quiet --yes --prefix "$cache_directory/latest-python" --channel conda-forge python=3.15 numpy pip
  fi
}

# For the Python scripts in tests/cases, which need NumPy 2 and pandas 3.
install_case_python() {
  if command -v micromamba >/dev/null && [[ ! -x $cache_directory/case-python/bin/python ]]; then
    micromamba create --quiet --yes --prefix "$cache_directory/case-python" --channel conda-forge \
      python=3.12 numpy=2 pandas=3 xarray netcdf4 scipy pip
  fi
}

# For the cases that call mpirun.openmpi. Its alternatives have a higher priority than MPICH's, so the current ones are pinned.
install_open_mpi() {
  local name privilege_prefix=()
  ! command -v mpirun.openmpi >/dev/null || return 0
  ((EUID == 0)) || privilege_prefix=(sudo)
  for name in mpi mpirun; do
    "${privilege_prefix[@]}" update-alternatives --quiet --set "$name" "$(readlink "/etc/alternatives/$name")"
  done
  install_packages openmpi-bin
}

# For tests/test_batch_systems.py. The packages are only unpacked, because their scripts would start daemons.
unpack_gridengine() {
  local package_root=$cache_directory/gridengine package
  [[ ! -e $package_root/complete ]] || return 0
  mkdir -p "$package_root/downloads"
  (cd "$package_root/downloads" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download \
    gridengine-{common,client,master,exec} libjemalloc2 libhwloc15 libmunge2 libtirpc3 libdb5.3)
  for package in "$package_root"/downloads/*.deb; do dpkg-deb --extract "$package" "$package_root"; done
  rm -r "$package_root/downloads"
  touch "$package_root/complete"
}

# Debian 12 does not package ruff. scripts/lint.sh adds tool_prefix to PATH.
install_ruff() {
  local tool_prefix=$cache_directory/tools
  if command -v ruff >/dev/null || [[ -x $tool_prefix/bin/ruff ]]; then
    return 0
  fi
  if ! command -v micromamba >/dev/null; then
    echo "ruff is not on PATH: install it, or install micromamba so that this script can." >&2
    return 1
  fi
  micromamba create --quiet --yes --prefix "$tool_prefix" --channel conda-forge ruff
}

if ! command -v dpkg-query >/dev/null; then
  echo "This script needs Debian or a derivative. Install the equivalents of: ${build_packages[*]}" >&2
  exit 1
fi
packages=()
for group in "${@:-build}"; do
  case $group in
    build) packages+=("${build_packages[@]}") ;;
    cache) packages+=(ccache) ;;
    package) packages+=("${packaging_packages[@]}") ;;
    portable) packages+=("${portable_packages[@]}") ;;
    test) packages+=("${test_packages[@]}") ;;
    lint) packages+=("${lint_packages[@]}") ;;
    sanitize) packages+=("${sanitizer_packages[@]}") ;;
    benchmark) packages+=("${benchmark_packages[@]}") ;;
    *)
      echo "Unknown group '$group'; expected build, cache, package, portable, test, lint, sanitize or benchmark." >&2
      exit 2
      ;;
  esac
done
install_packages "${packages[@]}"
if [[ " $* " == *" test "* ]]; then
  install_latest_python
  install_case_python
  install_open_mpi
  unpack_gridengine
fi
if [[ " $* " == *" lint "* ]]; then
  install_ruff
fi
