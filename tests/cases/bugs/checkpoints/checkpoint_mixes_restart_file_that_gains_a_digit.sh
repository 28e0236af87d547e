#!/bin/bash
# The model of unchanged_restart_file_confirms_mixed_checkpoint.sh, with snow that lasts until day 5. Its volume goes from 6 to
# 12, so river.rst grows by one byte, and release 0.4.0 takes it for an output. The snow of day 3 is stored with the
# river of day 2.
# Expected: the saved volume is 30, that of an undisturbed run.
# CONTROL=1 kills no worker.
DAILY_MELT=6 VOLUME_WIDTH=1 exec bash "$(dirname "$0")/unchanged_restart_file_confirms_mixed_checkpoint.sh"
