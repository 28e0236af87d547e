#!/bin/bash
# As faults/cancelled_second_execution_truncates_file.sh, but with metacomm.map. The repeated script finds every unit saved, and
# returns without running the unit whose file the cancelled execution has truncated.
# Expected: every saved unit has a complete file.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/python_second_execution.sh"

start_script_with_cut '    metacomm.map(simulate, {"x": list(range(8))}, output="out", config="sites.toml", progress=False)
    print_empty_count()'
metacomm cancel out > /dev/null 2>&1
wait_for_job
release_barrier
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_outcome 0 "the number of empty files"
