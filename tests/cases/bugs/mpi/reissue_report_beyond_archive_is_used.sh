#!/bin/bash
# As reissue_report_before_barrier_is_used.sh, with 88 MB of tasks, which is too much for a complete replay.
# Expected: the sum 55, or no sum.
# CONTROL=1 kills no worker.
HAS_BARRIER=1 TASK_LENGTH=2000000 exec bash "$(dirname "$0")/reissue_report_is_used_before_refusal.sh"
