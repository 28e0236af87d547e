#!/bin/bash
# As reissue_count_of_rare_events_is_lost.sh, with 80 MB of tasks, which is too much for a complete replay.
# Expected: "2 unconverged", or an error.
# CONTROL=1 kills no worker.
TASK_LENGTH=500000 exec bash "$(dirname "$0")/reissue_count_of_rare_events_is_lost.sh"
