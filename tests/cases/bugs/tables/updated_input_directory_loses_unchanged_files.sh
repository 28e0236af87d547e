#!/bin/bash
# A study's second stage gets the state directory of the first, updates one of its two files in place, and saves the directory, as
# docs/studies.md allows. The saved directory silently lacks the file that it did not change, so the third stage sums one file
# instead of two. The status is 0.
# Promise: I8 (an input reaches the model also if it is a declared output), and "a saved output is whole".
# Expected: the sum 12 of a run by hand, or a failed member.
# Cause: ScratchDirectory::ListUnchangedOutputs takes each unchanged file of a member's own directory for an old output.
# CONTROL=1 also touches the other file.
source "$(dirname "$0")/../../lib/single_host.sh"

write_table 1
cat > study.toml <<TOML
table = "table.csv"
[[stage]]
name = "spinup"
command = ["sh", "-c", "mkdir state; echo {x} > state/soil; echo 10 > state/aquifer"]
output_file = ["state=state"]
[[stage]]
name = "event"
command = ["sh", "-c", "echo 2 > state/soil; $(! is_control || echo touch state/aquifer)"]
input = ["{spinup.state}:state"]
output_file = ["state=state"]
[[stage]]
name = "balance"
command = ["sh", "-c", "cat state/* | awk '{ s += \$1 } END { print s }' > sum.txt"]
input = ["{event.state}:state"]
output_column = ["sum=sum.txt,shape=scalar"]
discard_stdout = true
TOML
run_job $hang_timeout --workers 1 --study study.toml
((exit_status != 1)) || report_pass "a member has failed"
require_success "the study"
row=$(metacomm export out --stage balance 2> /dev/null | tail -n 1)
[[ $row == *,12,* ]] || report_failure "exit status 0; expected the sum 12, got the row $row"
report_pass "the sum is 12"
