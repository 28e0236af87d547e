#!/bin/bash
# The scratch directory is on another file system, and users may create entries in it but not list it, as with mode 1733
# on a hardened cluster. The shared input has 300 MiB. WorkerDirectories::CountSharedDirectories throws, so no member runs.
# Expected: exit status 0 with all results, as in 0.3.0, and no copy of the input remains in the scratch directory.
# CONTROL=1 lets the user list the directory.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare -Urm bash "$0"
source "$(dirname "$0")/../../lib/common.sh"

mode=1333
[ -z "${CONTROL:-}" ] || mode=1777
mkdir scratch model
mount -t tmpfs -o size=700m,mode=$mode tmpfs scratch || report_setup_error "cannot mount a tmpfs"
# shellcheck disable=SC2317 # common.sh calls it.
release_resources() { umount -l "$work_directory/scratch"; }
yes terrain | head -c 300M > model/terrain.bin
printf 'stall_timeout = "5s"\n[[site]]\nname = "s0"\nworkers = 1\n' > sites.toml
{ echo x; seq 3; } > table.csv
# Without capabilities, the mode also applies to the owner.
timeout -k 5 $hang_timeout setpriv --bounding-set=-all --inh-caps=-all metacomm run --quiet --output out --config sites.toml \
  --table table.csv --shared-input model:. --scratch-directory "$PWD/scratch" -- head -c '{x}' terrain.bin > stdout 2> stderr
exit_status=$?
saved_count=$(count_saved_rows out)
((exit_status == 0 && saved_count == 3)) ||
  report_failure "exit status $exit_status, $saved_count of 3 results: $(grep -m 1 denied stderr)"
# shellcheck disable=SC2317 # wait_until calls it.
has_no_copy() { [ -z "$(find scratch -type f -size +1M)" ]; }
wait_until $hang_timeout has_no_copy || report_failure "a copy of the input remains in the scratch directory"
report_pass "all 3 results are saved"
