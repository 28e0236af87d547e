#!/bin/bash
# A cancelled second execution has truncated the file of a saved member. The resume runs that member again, but the licence server
# is away. After two failures, fewer than max_attempts, the master logs the rewrite as finished, and the run has status 0 without a
# message. A further resume, after the outage, does nothing.
# Expected: a complete file after the second resume, or an error or a warning.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/rewrite.sh"

cancel_second_execution "[ ! -e $barrier_path.outage ] || exit 1"
touch barrier.outage
resume_job 20 "${command[@]}"
rm barrier.outage
((exit_status == 0)) || report_pass "the resume has exit status $exit_status during the outage"
mv stderr outage_stderr
resume_job 20 "${command[@]}"
cat outage_stderr >> stderr
report_empty_files
