#!/bin/bash
# Two sites run the same script with the same programs. Its only result is a file that it compresses with gzip, whose header has the
# time of day. The ssh site has other variables, so it is checked, and the run ends with status 2. Release 0.5.0 saved all rows.
# Promise: R14 (results agree if randomness explains the difference), B9.
# Expected: status 0, since two executions at the master's site differ in the same way.
# Cause: Reproduction::End (src/ensemble/context/reproduction.cc) sets has_only_binary_fields after one execution. It never repeats
# the unit to see whether the bytes vary in one context, and RecordOutcome fails the site even if only variables differ.
# CONTROL=1 uses gzip --no-name, which stores no time.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model "seq \$1 100 > depth.txt; gzip $(is_control && echo --no-name) depth.txt"
export PROJECT_ACCOUNT=hydrology  # Only the local site has it.
run_two_site_job --output-file depth.txt.gz --discard-stdout -- sh model.sh '{x}'
((exit_status == 0)) && report_pass "all $(count_saved_rows out) results are saved"
report_failure "exit status $exit_status with $(count_saved_rows out) results: $(tail -n 1 stderr)"
