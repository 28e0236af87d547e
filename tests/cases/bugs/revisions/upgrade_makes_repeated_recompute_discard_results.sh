#!/bin/bash
# A user's run script has had --recompute since the job's first start, with release 0.3.0. After the upgrade, the user
# repeats it. The archive has the directory that release 0.3.0 wrote for the command below.
# Expected: nothing is computed again, as when release 0.3.0 repeats the command.
# CONTROL=1 uses the current release for every start.
source "$(dirname "$0")/../known/known_common.sh"

{ echo x; seq 10; } > table.csv
run_table() {
  resume_job 18 --workers 2 --recompute --table table.csv -- printf %s '{x}'
  require_success "the run"
}
if is_control; then run_table; else tar -xf "$cases_directory/../released_runs/0.3.0/first_start_recompute.tar.xz"; fi
metacomm export out --provenance > before.csv || report_setup_error "the export failed"
run_table
metacomm export out --provenance | cmp -s before.csv && report_pass "the repeated command has only resumed the job"
report_failure "the repeated command has discarded the results: $(head -n 1 stderr)"
