#!/bin/bash
# As in brief_quota_after_ample_space_truncates_result, but the model has opened its outputs before the space is taken.
# The worker is paused meanwhile, so that the fault lies between two of its probes.
# Expected: no saved result lacks a day.
# CONTROL=1 takes no space.
# Expected failure: open
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/single_host.sh"

mount -t tmpfs -o size=2g none /mnt || report_setup_error "cannot mount a tmpfs"
head -c 32000K /dev/zero > /mnt/other_data
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
exec 2> /dev/null 3> day1.txt 4> day2.txt
for day in 1 2; do
  echo \$day >&\$((day + 2))
  touch /proc/$$/cwd/ended_\$day
  until [ -e /proc/$$/cwd/released_\$day ]; do sleep 0.01; done
done
printf \$(cat day*.txt | wc -l)
SCRIPT
write_table 1
write_local_site 1 'reissue_timeout = "10min"'
start_job --config sites.toml --scratch-directory /mnt --table table.csv -- sh model.sh {x}
wait_until $hang_timeout test -e ended_1
find_worker() { worker_pid=$(list_pids out "process['role'] == 'worker'"); [ -n "$worker_pid" ]; }
wait_until $hang_timeout find_worker && kill -STOP "$worker_pid" || report_setup_error "the worker does not run"
is_control || { mount -o remount,size=32m /mnt && head -c 1M /dev/zero > /mnt/filler 2> /dev/null; }
touch released_1
wait_until $hang_timeout test -e ended_2
rm -f /mnt/filler
mount -o remount,size=2g /mnt
kill -CONT "$worker_pid"
touch released_2
wait_for_job
report_job_outcome '$4 == 2' "lack a day"
