#!/bin/bash
# A terrain file above 1 GiB (sparse here) is corrected in place between a cancellation and the resume, by a tool that
# preserves its modification time.
# Expected: every result has the first version's value, or the resume has a nonzero status.
# CONTROL=1 has a file of 1 MiB.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir data
echo 10 > data/terrain.bin
truncate --size $(is_control && echo 1M || echo 1025M) data/terrain.bin
touch --date 2020-01-01 data/terrain.bin
echo 'sleep 0.2; printf $(($(head -n 1 "$1") * $2))' > model.sh
write_table 60
command=(--workers 2 --table table.csv -- sh model.sh "$PWD/data/terrain.bin" {x})
hold_unit 59
start_job "${command[@]}"
cancel_job_after 4
release_barrier
echo 20 | dd of=data/terrain.bin conv=notrunc status=none
touch --date 2020-01-01 data/terrain.bin
resume_job $hang_timeout "${command[@]}"
report_job_outcome '$4 == 10 * $3' "come from the corrected file"
