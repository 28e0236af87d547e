#!/bin/bash
# Each call of pool.map writes its file to a shared directory, and the script then reads the files. A site is cut off and returns.
# Its result is saved while the other site has truncated that file for a second execution, and pool.map returns at once.
# Expected: the script reads no empty file.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/python_second_execution.sh"

start_script_with_cut '    with metacomm.Pool(output="out", config="sites.toml") as pool:
        list(pool.map(simulate, range(8)))
        print_empty_count()'
wait_until 5 test -s stdout
release_barrier
wait_for_job
report_script_outcome 0 "the number of empty files after pool.map"
