#!/bin/bash
# The user starts a job of ten units at a time when bit 23 of the Unix time in milliseconds is set: 2.33 of every 4.66
# h. Hours later, when that bit is clear, the user resumes it. The case offsets the wall clock, to be independent of it.
# Expected: status 0, as in release 0.3.0.
# CONTROL=1 starts the job when the bit is clear.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/clock.sh"

compile_scaled_model
# The clock's library reads this variable, whose value differs at the resume.
printf '%s\n' 'live_variables = ["CLOCK_OFFSET_SECONDS"]' '[[site]]' 'name = "home"' 'workers = 2' > sites.toml
if ((${CONTROL:-0})); then set_clock_phase 25; else set_clock_phase 75; fi
run_job $hang_timeout --config sites.toml -- ./model 10 1 10
first_status=$exit_status
set_clock_phase 125
resume_job $hang_timeout --config sites.toml -- ./model 10 1 10

summary="exit status $first_status, and $exit_status for the later resume; $(count_correct_values out 1) of 10 units are saved"
((first_status == 0 && exit_status == 0)) && report_pass "$summary"
report_failure "$summary"
