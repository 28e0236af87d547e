#!/bin/bash
# Usage: run.sh ppc32|aarch64 KERNEL_IMAGE [BUILD_DIRECTORY]
# Boots the kernel in qemu-system without a network, and runs observer_probe.cc on it. It needs `make build-cross`.
# docs/internals/testing.md says where to get the kernels.
set -euo pipefail
source_directory=$(realpath "$(dirname "$0")/../..")
library=${3:-$source_directory/build}/$1/lib/libmetacomm.a
case $1 in
  ppc32) prefix=powerpc-linux-gnu machine=(qemu-system-ppc -M mac99) console=ttyS0 ;;
  aarch64) prefix=aarch64-linux-gnu machine=(qemu-system-aarch64 -M virt -cpu cortex-a57 -smp 2) console=ttyAMA0 ;;
esac
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
root=$work_directory/root
mkdir "$root"
"$prefix-g++" -std=c++20 -static -s -DFMT_HEADER_ONLY -D_FILE_OFFSET_BITS=64 -I "$source_directory/src" \
  "$source_directory/tests/kernels/observer_probe.cc" "$library" -latomic -Wl,--no-warnings -o "$root/probe"
"$prefix-gcc" -static "$source_directory/tests/programs/old_kernel.c" -o "$root/old_kernel"
"$prefix-gcc" -static -DDENIES_FILTERS "$source_directory/tests/programs/old_kernel.c" -o "$root/old_kernel_without_filters"
(cd "$root" && find . | cpio --quiet -o -H newc) > "$work_directory/initrd"
timeout 300 "${machine[@]}" -m 512 -nic none -vga none -nographic -no-reboot -kernel "$2" -initrd "$work_directory/initrd" \
  -append "console=$console quiet panic=-1 rdinit=/probe" < /dev/null | tee "$work_directory/output"
grep -q '^PASS' "$work_directory/output"
