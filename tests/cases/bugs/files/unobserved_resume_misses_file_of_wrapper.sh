#!/bin/bash
# On the system calls of Linux 3.10, a member's wrapper script names a data file by its absolute path. The file is
# edited between a cancellation and the resume.
# Expected: every result has the first version's value, or the resume has a nonzero status.
# CONTROL=1 has a current kernel.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir data project
printf '#!/bin/sh\nsleep 0.2\nread scale < %s/data/scale.txt\nprintf $((scale * $1))\n' "$PWD" > project/wrapper.sh
chmod +x project/wrapper.sh
write_old_kernel_site 2
write_table 60
echo 10 > data/scale.txt
command=(--config sites.toml --table table.csv -- project/wrapper.sh {x})
hold_unit 59 project/wrapper.sh
start_job "${command[@]}"
cancel_job_after 4
release_barrier
echo 20 > data/scale.txt
resume_job $hang_timeout "${command[@]}"
report_job_outcome '$4 == 10 * $3' "come from the edited scale.txt"
