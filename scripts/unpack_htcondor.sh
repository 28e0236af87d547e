#!/bin/bash
# Unpacks HTCondor for the optional tests of tests/test_batch_systems.py. It installs nothing, and needs root.
# Debian 12 has no package, and conda-forge's has no daemons. So this takes Debian 13's with its libraries, and points
# its programs at that C library.
set -euo pipefail
package_root=${XDG_CACHE_HOME:-$HOME/.cache}/metacomm/htcondor
[[ ! -e $package_root/complete ]] || exit 0
apt=$(mktemp -d)
trap 'rm -rf "$apt"' EXIT
mkdir -p "$apt"/{lists,cache/archives}/partial "$package_root"
touch "$apt/status"
# shellcheck disable=SC2016,SC1091
apt-get indextargets --no-release-info --format '$(REPO_URI)' "Release: $(. /etc/os-release && echo "$VERSION_CODENAME")" |
  sed -n '1s|.*|deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] & trixie main|p' >"$apt/sources.list"
options=(-qq -o Dir::State::lists="$apt/lists" -o Dir::State::status="$apt/status" -o Dir::Cache="$apt/cache"
  -o Dir::Etc::sourcelist="$apt/sources.list" -o Dir::Etc::sourceparts=- -o APT::Sandbox::User=root
  -o APT::Architectures="$(dpkg --print-architecture)" -o Acquire::Languages=none)
apt-get "${options[@]}" update
apt-get "${options[@]}" install --yes --download-only --no-install-recommends condor patchelf
for package in "$apt"/cache/archives/*.deb; do dpkg-deb --extract "$package" "$package_root"; done

libraries=$(echo "$package_root"/usr/lib/*-linux-gnu)
loader=$(echo "$libraries"/ld-linux*.so.*)
patchelf=("$loader" --library-path "$libraries" "$package_root/usr/bin/patchelf")
for program in "$package_root"/usr/{bin,sbin,libexec/condor}/condor_*; do
  if [[ -L $program ]] || ! "${patchelf[@]}" --print-interpreter "$program" &>/dev/null; then continue; fi
  # DT_RPATH also applies to indirect dependencies, and does not reach a job.
  "${patchelf[@]}" --set-interpreter "$loader" --force-rpath \
    --set-rpath "$libraries:$package_root/usr/lib:$package_root/usr/lib/condor" "$program"
done
touch "$package_root/complete"
