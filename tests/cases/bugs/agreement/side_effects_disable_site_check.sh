#!/bin/bash
# Each unit writes a report with its id in the name, as docs/files.md recommends. One site's build computes in single
# precision, which gives a 9% higher storage.
# Expected: every result is that of the master's build, or the job has a nonzero status.
# CONTROL=1 writes no reports.
source "$(dirname "$0")/../../lib/single_host.sh"

compile_storage_model
mkdir reports
write_ssh_site "program = [\"$PWD/away_model\"]"
run_job $hang_timeout --config sites.toml -- ./model 100 50 $(is_control || echo "$PWD/reports")
report_storage_outcome
