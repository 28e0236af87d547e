#!/bin/bash
# With observe = false, members only read a declared file, through a writable mapping, as numpy.memmap makes by default.
# The user replaces the file during the run.
# Expected: every result has the first version's value, or the run has a nonzero status.
# CONTROL=1 reads the file with read().
source "$(dirname "$0")/../../lib/barrier.sh"

printf 1 > rain.bin
cat > model.py <<PYTHON
import mmap, sys
with open(sys.argv[1], "r+b") as file:
    sys.stdout.buffer.write($(is_control && echo 'file' || echo 'mmap.mmap(file.fileno(), 0)').read())
PYTHON
write_blocking_model "$python $PWD/model.py $PWD/rain.bin"
write_table 20
write_local_site 1 'order = "id"' "$(format_unobserved false rain.bin)"
start_job --config sites.toml --table table.csv -- sh model.sh '{x}'
wait_for_saved_count out 10
printf 2 > rain.new && mv rain.new rain.bin
release_barrier
wait_for_job
report_job_outcome "\$4 == 1" "come from the new rain.bin"
