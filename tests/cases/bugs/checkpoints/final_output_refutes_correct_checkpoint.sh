#!/bin/bash
# A wrapper has a spin-up and a forecast, each of which leaves stage_N.rst and is skipped if that file exists. It then
# writes peak.txt. All are in the directory that --checkpoint names. The worker is killed once, in the forecast. The
# continued attempt succeeds, and its result must not be discarded because of the new files.
# Expected: the spin-up runs once.
# CONTROL=1 writes peak.txt outside that directory.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

peak_path=$(is_control && echo peak.txt || echo work/peak.txt)
cat > model.sh <<SCRIPT
mkdir -p work
for stage in 1 2; do
  [ ! -e work/stage_\$stage.rst ] || continue
  echo \$stage >> $PWD/progress.log
  sleep 1
  until [ \$stage != 2 ] || [ -e $barrier_path ]; do sleep 0.1; done
  echo stage \$stage > work/stage_\$stage.rst
done
sleep 0.5
echo 10 > $peak_path
cat $peak_path
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint work --checkpoint-commit 'work/stage_*.rst' -- sh model.sh '{x}'
wait_until $hang_timeout grep -qsx 2 progress.log || report_setup_error "the forecast has not begun within $hang_timeout s"
kill_worker_after_checkpoint $hang_timeout "stage 1"
release_barrier
wait_for_job
require_success "the run"
[ "$(grep -cx 1 progress.log)" = 1 ] && report_pass "the member has continued"
report_failure "the member has run these stages: $(xargs < progress.log)"
