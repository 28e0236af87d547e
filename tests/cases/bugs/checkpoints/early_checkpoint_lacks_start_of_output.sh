#!/bin/bash
# A model creates flow.txt on day 1, and appends to it on later days. A checkpoint is stored after day 1, when the output is closed
# and has never been extended. The later ones are declined, but the first stays. The worker is killed after day 3, and days 2 to 5
# are saved with status 0.
# Promise: L1 and CP1 (a checkpoint has every declared output written so far).
# Expected: the saved series has days 1 to 5, or the job has a nonzero status.
# Cause: CheckpointWatcher::OmitsGrowingOutput passes a closed output that was written once, and does not discard that checkpoint
# when the output later grows. The continued attempt is not checked either.
# CONTROL=1 also appends on day 1.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.sh <<SCRIPT
day=0; [ ! -e state.rst ] || day=\$(cat state.rst)
echo \$day >> $PWD/starts.log
while [ \$day -lt 5 ]; do
  day=\$((day + 1))
  if [ \$day = $(is_control && echo 0 || echo 1) ]; then echo \$day > flow.txt; else echo \$day >> flow.txt; fi
  echo \$day > state.new; mv state.new state.rst
  [ \$day != 1 ] || until [ -e $PWD/day2 ]; do sleep 0.1; done
  [ \$day != 3 ] || { touch $barrier_path.waiting; until [ -e $barrier_path ]; do sleep 0.1; done; }
done
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "200ms"'
start_job --config sites.toml --table table.csv --checkpoint state.rst --output-column flow=flow.txt --discard-stdout -- sh model.sh
has_decided_on_checkpoint() {
  [ -n "$(find out/gateways -path "*/checkpoints/*" 2> /dev/null)" ] || has_status out "\"have no checkpoint\" in str(status[\"warnings\"])"
}
wait_until $hang_timeout has_decided_on_checkpoint || report_setup_error "no checkpoint was stored or declined"
touch day2
wait_until $hang_timeout test -e barrier.waiting || report_setup_error "the model has not reached day 3"
kill -KILL $(list_pids out "process[\"role\"] == \"worker\"")
has_second_start() { (($(wc -l < starts.log) >= 2)); }
wait_until $hang_timeout has_second_start || report_setup_error "the member did not run again"
release_barrier
wait_for_job
report_job_outcome '$4 == "1 2 3 4 5"' "lack the first day: $(metacomm export out 2> /dev/null | tail -n 1)"
