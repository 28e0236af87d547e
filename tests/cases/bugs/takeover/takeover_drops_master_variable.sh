#!/bin/bash
# A calibration is started as `ROUND_COUNT=8 metacomm run ...`; only the master uses that variable. Its process hangs,
# and a replica takes over.
# Expected: the job has 8 rounds, or ends with a nonzero status, or `status` says that takeover is unavailable.
# CONTROL=1 leaves the first master alone.
source "$(dirname "$0")/../../lib/master_settings.sh"

sed -i '1i live_variables = ["ROUND_COUNT"]' sites.toml
export ROUND_COUNT=8
report_takeover_result
