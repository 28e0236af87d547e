#!/bin/bash
# A table has run at a site with cores_per_worker = 3. The user resumes it without that site, and then reruns a member
# whose result depends on the thread count, as that of a parallel sum does.
# Expected: "identical".
# CONTROL=1 keeps the site.
source "$(dirname "$0")/../../lib/common.sh"

unset OMP_NUM_THREADS
write_sites() { printf '[[site]]\nname = "%s"\nworkers = 1\ncores_per_worker = 3\n' "$@" > sites.toml; }
resume_table() {
  resume_job $hang_timeout --config sites.toml --table table.csv -- sh -c 'printf %s $(({x} * OMP_NUM_THREADS))'
  ((exit_status == 0)) || report_setup_error "a run has exit status $exit_status"
}
printf '%s\n' x 1 2 3 > table.csv
write_sites old
resume_table
write_sites new ${CONTROL:+old}
resume_table
timeout $hang_timeout metacomm rerun out 0 > rerun.log 2>&1
comparison=$(grep 'compared with' rerun.log) || report_setup_error "rerun has compared nothing: $(tail -n 1 rerun.log)"
[[ $comparison = *identical ]] && report_pass "$comparison"
report_failure "$comparison"
