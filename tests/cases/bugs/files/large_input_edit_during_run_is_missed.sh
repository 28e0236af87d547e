#!/bin/bash
# A terrain file above 1 GiB (sparse here) is corrected in place while the job runs, by a tool that preserves its
# modification time. No member has the file open then.
# Expected: every result has the first version's value, or the job has a nonzero status.
# CONTROL=1 has a file of 1 MiB.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir data
echo 10 > data/terrain.bin
truncate --size $(is_control && echo 1M || echo 1025M) data/terrain.bin
touch --date 2020-01-01 data/terrain.bin
write_blocking_model 'printf $(($(head -n 1 "$2") * $1))'
write_table 20
write_local_site 1 'order = "id"'
start_job --config sites.toml --table table.csv -- sh model.sh {x} "$PWD/data/terrain.bin"
wait_for_saved_count out 10
echo 20 | dd of=data/terrain.bin conv=notrunc status=none
touch --date 2020-01-01 data/terrain.bin
release_barrier
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the corrected file"
