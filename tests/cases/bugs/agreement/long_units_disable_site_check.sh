#!/bin/bash
# Six units of 6 s run at two sites. One site's build computes in single precision, which gives a 9% higher storage.
# Expected: every result is that of the master's build, or the job has a nonzero status.
# CONTROL=1 has units of 2 s.
source "$(dirname "$0")/../../lib/single_host.sh"

compile_storage_model
write_ssh_site "program = [\"$PWD/away_model\"]"
run_job $hang_timeout --config sites.toml -- ./model 6 $(is_control && echo 2000 || echo 6000)
report_storage_outcome
