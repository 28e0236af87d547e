#!/bin/bash
# As reissue_stop_acknowledgement_repeats_all_tasks.sh, but each process of rank 1 dies after 30 tasks, so no complete
# replay can finish.
# Expected: exit status 0 and the right sum, after at most 3 such replays. Without stateless_workers, status 1 and no sum.
# CONTROL=1 kills no process for its number of tasks.
[ "${CONTROL:-0}" = 1 ] || export MAX_TASK_COUNT=30
MAX_REPEATED_COUNT=100 exec bash "$(dirname "$0")/reissue_stop_acknowledgement_repeats_all_tasks.sh"
