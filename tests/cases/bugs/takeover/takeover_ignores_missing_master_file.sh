#!/bin/bash
# The master of a calibration reads an optional settings file, which only the origin has. Its process hangs, and a
# replica takes over.
# Expected: the job has the 8 rounds of its settings, or ends with a nonzero status.
# CONTROL=1 leaves the first master alone.
source "$(dirname "$0")/../../lib/master_settings.sh"

echo 8 > disks/127.0.0.1/home/settings.txt
report_takeover_result
