#!/bin/bash
# A unit reads events/first by its relative path. The job is cancelled while the unit has a checkpoint, and resumed from
# a copy of the project directory, in which that file is corrected.
# Expected: the sum of 100 steps with the corrected file, or a refusal with status 2.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/changed_input.sh"

compile_event_model
mkdir -p first_project/events second_project/events
echo 1 > first_project/events/first
echo 1000 > second_project/events/first
cancel_after_checkpoint first_project
((${CONTROL:-0})) && rm -r first_project
report_resumed_value second_project
