#!/bin/bash
# The command is `model > report.txt`, and the model prints its report only at its end, as many Fortran models open their output
# first and write it last. The empty file counts as growing, so no checkpoint is stored, and a member that is longer than an
# allocation never ends. The warning advises --checkpoint report.txt, which is refused without --checkpoint-commit, and with that
# commits nothing, since the file is open. A report has no fixed size to declare. Release 0.5.0 continued such members correctly.
# Promise: CP1, CP2, and CF3 (a printed remedy works).
# Expected: the second attempt begins at day 3.
# Cause: CheckpointWatcher::OmitsGrowingOutput counts every open output, also one of size 0.
# REMEDY=1 follows the warning. CONTROL=1 opens the report only at the end.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.sh <<SCRIPT
$(is_control || echo "exec > report.txt")
day=0; [ ! -e state.rst ] || day=\$(cat state.rst)
echo \$day >> $PWD/starts.log
echo 3 > state.new; mv state.new state.rst
until [ -e $barrier_path ]; do sleep 0.1; done
echo peak 7 > report.txt
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "200ms"'
start_job --config sites.toml --table table.csv --checkpoint state.rst ${REMEDY:+--checkpoint report.txt --checkpoint-commit state.rst} \
  --output-file report=report.txt --discard-stdout -- sh model.sh
has_decided_on_checkpoint() {
  [ -n "$(find out/gateways -path "*/checkpoints/*" 2> /dev/null)" ] || has_status out "\"no checkpoint\" in str(status[\"warnings\"])"
}
wait_until $hang_timeout has_decided_on_checkpoint || report_setup_error "no checkpoint was stored or declined"
warning=$(query_status out "[text for text in map(str, status[\"warnings\"]) if \"checkpoint\" in text]")
kill -KILL $(list_pids out "process[\"role\"] == \"worker\"")
has_second_start() { (($(wc -l < starts.log) >= 2)); }
wait_until $hang_timeout has_second_start || report_setup_error "the member did not run again"
release_barrier
wait_for_job
require_success "the run"
[ "$(xargs < starts.log)" = "0 3" ] || report_failure "the attempts began at days $(xargs < starts.log): $warning"
report_pass "the member was continued"
