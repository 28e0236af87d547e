#!/bin/bash
# The scratch file system is nearly full from the start, so that, as under a quota, its free space shows no fault. In
# the first attempt a temporary file takes the rest for a moment. The model ignores the failed write, and exits with 0.
# Expected: status 0, and the result has both days.
# CONTROL=1 has no temporary file.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/single_host.sh"

mount -t tmpfs -o size=32m none /mnt || report_setup_error "cannot mount a tmpfs"
head -c 32000K /dev/zero > /mnt/other_data
! is_control || mkdir first_attempt
cat > model.sh <<SCRIPT
exec 2> /dev/null
echo 1 > day1.txt
! mkdir $PWD/first_attempt || head -c 1M /dev/zero > filler
echo 2 > day2.txt
rm filler
printf \$(cat day*.txt | wc -l)
SCRIPT
write_table 1
run_job $hang_timeout --workers 1 --scratch-directory /mnt --table table.csv -- sh model.sh {x}
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == 2' "lack a day"
