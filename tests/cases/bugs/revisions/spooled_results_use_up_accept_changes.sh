#!/bin/bash
# Units load a library with dlopen. Their site is cut off during its first units, and spools results. The user cancels the
# job, corrects the library, and resumes with --accept-changes. The spooled results present the old library first, which uses
# up the acceptance. Every worker is then turned away, with the advice to add --accept-changes.
# Expected: the job continues as revision 2.
# CONTROL=1 loads the library before the first unit.
source "$(dirname "$0")/../../lib/library_cut.sh"

start_cut_off_job 1
wait_until $hang_timeout has_site_units 8 || report_setup_error "s1 does not compute during the cut"
metacomm cancel out > /dev/null || report_setup_error "the job was not cancelled"
wait_for_job
echo 'int get_value(void) { return 8; }' > plugin.c
compile_library plugin.c plugin.so
start_job --config sites.toml --accept-changes -- ./model "$PWD/plugin.so" "${CONTROL:-0}" 1 "$barrier_path"
has_new_results() { (($(count_saved_rows out "\$3 == 8") > 0)); }
has_new_results_or_ended() { has_new_results || has_no_background_jobs; }
wait_until $hang_timeout has_new_results_or_ended || report_setup_error "the resume has neither saved a result nor ended"
has_new_results && report_pass "the resume saves results of the corrected library"
wait_for_job
report_failure "exit status $exit_status with --accept-changes: $(tail -n 1 stderr)"
