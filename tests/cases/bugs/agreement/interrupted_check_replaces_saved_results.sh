#!/bin/bash
# A job is resumed with one more environment variable, which the model does not read, and is cancelled while its context
# is being checked. It is then resumed without the variable.
# Expected: every result that was exported after the cancellation is in the final export.
# CONTROL=1 does not set the variable.
source "$(dirname "$0")/../../lib/single_host.sh"

compile_scaled_model
write_local_site 4 'live_variables = ["UNRELATED_SETTING"]'
command=(--config sites.toml -- ./model 32 1 2000)
start_job "${command[@]}"
cancel_job_after 4
first_count=$(count_saved_rows out)
is_control || export UNRELATED_SETTING=1
start_job "${command[@]}"
# Up to four results of the first launch may still be in a spool.
cancel_job_after $((first_count + 5))
unset UNRELATED_SETTING
export_saved_rows before.csv
resume_job $hang_timeout "${command[@]}"
export_saved_rows after.csv
replaced_count=$(count_replaced_rows before.csv after.csv)
((replaced_count == 0)) || report_failure "exit status $exit_status; $replaced_count of $(wc -l < before.csv) saved results were replaced"
require_success "the last resume"
report_pass "all $(wc -l < before.csv) saved results were kept"
