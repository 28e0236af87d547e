#!/bin/bash
# A restarted worker answers a stop value, which has the task's tag, with the sum of its tasks, and enters a barrier.
# Rank 0 prints the incomplete sum before that barrier, and the job ends with status 1 only afterwards.
# Expected: the sum 55, or no sum.
# CONTROL=1 kills no worker.
HAS_BARRIER=1 exec bash "$(dirname "$0")/reissue_report_is_used_before_refusal.sh"
