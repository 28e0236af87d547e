#!/bin/bash
# As checkpoint_mixes_restart_file_that_gains_a_digit.sh, but river.rst has a fixed size. On a loaded machine, the member
# still sometimes loses the melt of one day.
# Expected: the saved volume is 30, that of an undisturbed run.
# CONTROL=1 kills no worker.
DAILY_MELT=6 exec bash "$(dirname "$0")/unchanged_restart_file_confirms_mixed_checkpoint.sh"
