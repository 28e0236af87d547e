#!/bin/bash
# A unit reads every file of the directory `events`. The job is cancelled while the unit has a checkpoint, a missing
# event file is added, and the job is resumed.
# Expected: the sum of 100 steps with both events, or a refusal with status 2.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/changed_input.sh"

compile_event_model
mkdir events
echo 1 > events/first
cancel_after_checkpoint .
if ((${CONTROL:-0})); then echo 1000 > events/first; else echo 999 > events/second; fi
report_resumed_value .
