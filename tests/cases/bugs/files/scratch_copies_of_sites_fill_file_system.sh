#!/bin/bash
# Three sites share a scratch file system of 700 MiB, and the shared input has 300 MiB. Each site finds that its copy
# needs less than half of the free space, and all copy at once. Each member writes 120 MiB of temporary data.
# Expected: exit status 0 with all results, as in 0.3.0, which makes no copy.
# CONTROL=1 has a smaller file system, of 550 MiB, on which the input becomes a symbolic link.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare -Urm bash "$0"
# Exclusive
source "$(dirname "$0")/../../lib/common.sh"

size=700m
[ -z "${CONTROL:-}" ] || size=550m
mkdir scratch model
mount -t tmpfs -o size=$size tmpfs scratch || report_setup_error "cannot mount a tmpfs"
# shellcheck disable=SC2317 # common.sh calls it.
release_resources() { umount -l "$work_directory/scratch"; }
yes terrain | head -c 300M > model/terrain.bin
cat > model/run.sh <<'SCRIPT'
head -c 120M terrain.bin > depth.bin
sleep 1
echo "$1"
SCRIPT
printf '[[site]]\nname = "%s"\nworkers = 1\n' s0 s1 s2 > sites.toml
{ echo x; seq 12; } > table.csv
run_job $hang_timeout --config sites.toml --table table.csv --shared-input model:. --scratch-directory "$PWD/scratch" \
  --output-column value=- --discard-stdout -- sh -e run.sh '{x}'
saved_count=$(count_saved_rows out)
((exit_status == 0 && saved_count == 12)) && report_pass "all 12 results are saved"
report_failure "exit status $exit_status, $saved_count of 12 results: $(grep -rhE 'space|full' stderr out/logs | tail -n 1)"
