#!/bin/bash
# Promise: a unit that is killed again and again fails, and the others go on (docs/fault-tolerance.md); a member that
# exceeds its memory is reported as `killed for lack of memory` (docs/troubleshooting.md).
# Trigger: Slurm enforces --mem by polling (JobAcctGatherParams=OverMemoryKill), which cancels the whole step, and one
# member is too large. Each new allocation starts that member again, beside the same others, and none of them ends.
# Likely cause: the end of an allocation never counts as a failed attempt, and its members are queued again together.
source "$(dirname "$0")/../../lib/clusters.sh"
settings='JobAcctGatherType=jobacct_gather/linux\nJobAcctGatherParams=OverMemoryKill\nJobAcctGatherFrequency=1'
eval "$(declare -f start_slurm | sed "s|=CR_CPU$|=CR_CPU_Memory\n$settings|; s|DEFAULT CPUs=2|& RealMemory=1000|")"
start_slurm
write_slurm_sites
sed -i 's/"--time=10"/&, "--mem=400M"/; 1i max_attempts = 1' sites.toml
printf 'megabytes\n%d\n1\n' $((${CONTROL:-0} ? 1 : 600)) > table.csv
run_job $hang_timeout --config sites.toml --table table.csv -- \
  "$python" -c 'import sys, time; data = b"x" * (int(sys.argv[1]) << 20); time.sleep(4)' {megabytes}
allocation_count=$(squeue -h --states=all | wc -l)
[ $exit_status != 124 ] ||
  report_failure "after $hang_timeout s and $allocation_count allocations, $(query_status out "status['saved_count']") of 2 units" \
    "are saved and $(query_status out "status['failed_count']") have failed, with max_attempts = 1"
[ "$(count_saved_rows out '$1 == 1')" = 1 ] || report_failure "the small member is not saved; the status is $exit_status"
report_pass "status $exit_status after $allocation_count allocations"
