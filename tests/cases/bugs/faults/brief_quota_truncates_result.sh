#!/bin/bash
# The scratch file system's quota of files is exhausted for a moment, here by the member itself. The model ignores
# the failed write of its second day, and exits with 0.
# Expected: no saved result lacks a day.
# CONTROL=1 stays within the quota.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/single_host.sh"

mount -t tmpfs -o nr_inodes=100 none /mnt || report_setup_error "cannot mount a tmpfs"
cat > model.sh <<SCRIPT
exec 2> /dev/null
echo 1 > day1.txt
touch \$(seq -f filler%g $(is_control && echo 1 || echo 100))
echo 2 > day2.txt
rm filler*
printf \$(cat day*.txt | wc -l)
SCRIPT
write_table 1
run_job $hang_timeout --workers 1 --scratch-directory /mnt --table table.csv -- sh model.sh {x}
report_job_outcome '$4 == 2' "lack a day"
