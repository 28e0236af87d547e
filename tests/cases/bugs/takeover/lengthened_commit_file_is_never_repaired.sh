#!/bin/bash
# While a job is stopped, its file log/commit is damaged so that it is longer than before: a block of 4096 zeros. The
# job is resumed.
# Expected: once the master has saved more results, an export has them.
# CONTROL=1 overwrites the file with zeros of its own length.
source "$(dirname "$0")/../../lib/common.sh"

compile_scaled_model
start_job() { metacomm run --quiet --workers 2 --output out -- ./model 100000 1 20 > stdout 2> stderr & }
start_job
wait_for_saved_count out 50
metacomm cancel out > /dev/null
wait
head -c "$([ -n "${CONTROL:-}" ] && stat -c %s out/log/commit || echo 4096)" /dev/zero > commit
cat commit > out/log/commit
first_count=$(count_saved_rows out)
start_job
wait_until $hang_timeout has_status out "status['saved_count'] >= $first_count + 200 or status['state'] in ('error', 'refused')" ||
  report_setup_error "the resumed job saves nothing"
has_status out "status['state'] == 'running'" || report_pass "the damage is reported: $(query_status out "status['message']")"
saved_count=$(query_status out "status['saved_count']")
has_exported_results() { (($(count_saved_rows out) >= saved_count)); }
wait_until $hang_timeout has_exported_results
summary="status had $saved_count saved units, and a later export has $(count_saved_rows out)"
has_exported_results && report_pass "$summary"
report_failure "$summary"
