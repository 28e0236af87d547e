#!/bin/bash
# As reissue_counted_loop_with_new_communicators.sh, with a worker that polls for its tasks.
# Expected: exit status 0 and the total 78.
# CONTROL=1 kills no worker.
IS_POLLING=1 exec bash "$(dirname "$0")/reissue_counted_loop_with_new_communicators.sh"
