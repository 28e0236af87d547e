#!/bin/bash
# Each member refuses to replace its own report. The job is cancelled while a site's check repeats a finished member,
# and is then resumed.
# Expected: all 60 members are saved. The status is 0 once the check, which is impossible, is waived.
# CONTROL=1 lets members replace their reports.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir reports
# From the first repetition on, members wait for the barrier before they write.
write_two_site_model "[ ! -e \$2/\$1 ] || echo >> $PWD/repetitions
if [ -e \$2/\$1 ] || [ -e $PWD/repetitions ]; then until [ -e $barrier_path ]; do sleep 0.1; done; fi
$(is_control || echo 'set -C;') echo done > \$2/\$1 || exit 1; printf \$1"
echo 'command_prefix = ["env", "QUEUE=away"]' >> sites.toml
command=(--config sites.toml --table table.csv -- sh model.sh {x} "$PWD/reports")
start_job "${command[@]}"
wait_until $hang_timeout test -e repetitions || report_setup_error "no member was repeated within $hang_timeout s"
has_one_unsaved_report() { (($(count_saved_rows out) + 1 == $(find reports -type f | wc -l))); }
wait_until $hang_timeout has_one_unsaved_report || report_setup_error "several finished members are unsaved"
metacomm cancel out > /dev/null 2>&1
wait_for_job
release_barrier
resume_job $hang_timeout "${command[@]}"
is_control || waive_impossible_check "${command[@]}"
((exit_status == 0)) && report_pass "all members are saved"
report_failure "exit status $exit_status, and $(count_saved_rows out) of 60 members are saved"
