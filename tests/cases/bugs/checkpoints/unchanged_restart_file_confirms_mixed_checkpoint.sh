#!/bin/bash
# Each day, a model melts snow and writes snow.rst, routes the water for 2.5 s and writes river.rst, and then computes for
# 0.6 s. The last snow melts on day 3, and the worker is killed on day 4. No checkpoint with the snow of day 3 and the
# river of day 2 must be continued.
# Expected: the saved volume is 30, that of an undisturbed run.
# CONTROL=1 kills no worker. river.rst has a fixed size, since a growing one shows
# checkpoint_mixes_restart_file_that_gains_a_digit.sh.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

daily_melt=${DAILY_MELT:-10}
cat > model.sh <<SCRIPT
day=0 volume=0 snow=30
[ ! -e river.rst ] || { read word day volume < river.rst; read word snow < snow.rst; }
while [ \$day -lt 5 ]; do
  day=\$((day + 1)) melt=\$((snow < $daily_melt ? snow : $daily_melt))
  snow=\$((snow - melt))
  echo snow \$snow > snow.rst
  echo \$day >> $PWD/progress.log
  until [ \$day != 4 ] || [ -e $barrier_path ]; do sleep 0.1; done
  [ -e $barrier_path ] || sleep 2
  sleep 0.5
  volume=\$((volume + melt))
  printf 'day %s %${VOLUME_WIDTH:-2}s\n' \$day \$volume > river.rst
  sleep 0.6
done
printf \$volume
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint snow.rst --checkpoint river.rst --checkpoint-commit river.rst -- sh model.sh '{x}'
wait_until $hang_timeout grep -qsx 4 progress.log || report_setup_error "the member has not reached day 4 within $hang_timeout s"
wait_until 8 has_checkpoint_with "snow $((30 - 3 * daily_melt))"
is_control || kill -KILL "$(list_pids out "process['role'] == 'worker'")" || report_setup_error "the worker does not run"
release_barrier
wait_for_job
report_job_outcome '$4 == 30' "lack the melt of one day"
