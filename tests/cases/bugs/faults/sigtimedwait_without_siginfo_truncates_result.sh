#!/bin/bash
# An observed table member polls for SIGTERM with sigtimedwait(&signals, NULL, &timeout), and then ends its time loop
# with status 0. It gets SIGTERM on day 10, from outside the job.
# Expected: the saved result has all 20 days.
# CONTROL=1 passes a siginfo_t in place of NULL.
source "$(dirname "$0")/../../lib/sigterm.sh"

run_terminated_member 'sigtimedwait(&signals, NULL, &zero_timeout)'
