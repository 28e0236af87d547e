#!/bin/bash
# As in brief_quota_of_other_process_truncates_result, but more than 1 GiB is free when the member starts.
# Expected: no saved result lacks a day.
# CONTROL=1 takes no space.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/single_host.sh"

mount -t tmpfs -o size=2g none /mnt || report_setup_error "cannot mount a tmpfs"
head -c 32000K /dev/zero > /mnt/other_data
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
exec 2> /dev/null
for day in 1 2; do
  echo \$day > day\$day.txt
  touch /proc/$$/cwd/ended_\$day
  until [ -e /proc/$$/cwd/released_\$day ]; do sleep 0.01; done
done
printf \$(cat day*.txt | wc -l)
SCRIPT
write_table 1
start_job --workers 1 --scratch-directory /mnt --table table.csv -- sh model.sh {x}
wait_until $hang_timeout test -e ended_1
is_control || { mount -o remount,size=32m /mnt && head -c 1M /dev/zero > /mnt/filler 2> /dev/null; }
touch released_1
timeout 5 sh -c 'until [ -e ended_2 ]; do sleep 0.01; done'  # The worker may have found the fault.
rm -f /mnt/filler
touch released_2
wait_for_job
report_job_outcome '$4 == 2' "lack a day"
