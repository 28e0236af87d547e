#!/bin/bash
# A wrapper lists its terrain tiles with `find -type f`. One tile has 300 MB, and the scratch directory is on another
# file system than the site's directory, as docs/table-members.md advises. That tile is staged as a symbolic link, so
# each member computes without it. The status is 0.
# Expected: each member finds 2 tiles, as in a copy from `cp -a`.
# CONTROL=1 gives that tile 3 MB.
source "$(dirname "$0")/../../lib/serial.sh"

scratch_directory=$(mktemp -d /dev/shm/metacomm-case.XXXXXX) || report_setup_error "/dev/shm is not writable"
# shellcheck disable=SC2317 # common.sh calls it.
release_resources() { rm -rf "$scratch_directory"; }
tile_size=300M
[ -z "${CONTROL:-}" ] || tile_size=3M
mkdir -p model/tiles
truncate -s 1M model/tiles/north.bin
truncate -s "$tile_size" model/tiles/south.bin
echo 'find tiles -type f | wc -l' > model/run.sh
write_table 2
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --scratch-directory "$scratch_directory" \
  --output-column tile_count=- --discard-stdout -- sh -e run.sh '{x}'
require_success "the run"
report_job_outcome "\$4 == 2" "lack the large tile"
