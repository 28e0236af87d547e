#!/bin/bash
# One site has the system calls of Linux 3.10, so it is not observed. Its build computes in single precision, which
# gives a 9% higher storage. Every setting has its default.
# Expected: every result is that of the master's build, or the job has a nonzero status.
# CONTROL=1 gives the site a current kernel.
source "$(dirname "$0")/../../lib/single_host.sh"

compile_storage_model
set_kernel_prefix
write_ssh_site "program = [\"$PWD/away_model\"]"$'\n'"$kernel_prefix"
run_job $hang_timeout --config sites.toml -- ./model 100 50
report_storage_outcome
