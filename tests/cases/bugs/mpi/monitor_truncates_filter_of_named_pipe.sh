#!/bin/bash
# As monitor_with_here_string_truncates_filtered_output.sh, with a plain monitor, and a gzip that reads a named pipe.
# Expected: both files have all 1,000 lines.
# CONTROL=1 uses an unnamed pipe.
FIFO=1 exec bash "$(dirname "$0")/monitor_with_here_string_truncates_filtered_output.sh"
