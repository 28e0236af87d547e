#!/bin/bash
# A wrapper has three stages, each of which leaves one file and is skipped if that file exists. --checkpoint names all
# three. The worker is killed in the last stage, 20 checkpoint intervals after the second has ended.
# Expected: the first stage runs once.
# CONTROL=1 names the files with one pattern.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

cat > model.sh <<SCRIPT
for stage in spinup history forecast; do
  [ ! -e \$stage.rst ] || continue
  echo \$stage >> $PWD/progress.log
  sleep 1
  until [ \$stage != forecast ] || [ -e $barrier_path ]; do sleep 0.1; done
  echo 10 > \$stage.rst
done
cat forecast.rst
SCRIPT
options=(--checkpoint spinup.rst --checkpoint history.rst --checkpoint forecast.rst)
! is_control || options=(--checkpoint '*.rst')
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv "${options[@]}" --checkpoint-commit '*.rst' -- sh model.sh '{x}'
wait_until $hang_timeout grep -qs forecast progress.log || report_setup_error "the last stage has not begun within $hang_timeout s"
sleep 6
kill_worker_after_checkpoint $hang_timeout spinup.rst
release_barrier
wait_for_job
require_success "the run"
[ "$(grep -c spinup progress.log)" = 1 ] && report_pass "the member has continued"
report_failure "the member has started from the beginning: $(xargs < progress.log)"
