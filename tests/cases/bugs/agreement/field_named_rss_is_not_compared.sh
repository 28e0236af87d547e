#!/bin/bash
# A calibration's members each give one number, the residual sum of squares, saved as the column `rss`. One site has an
# outdated data file, which changes that number tenfold.
# Expected: status 2 and the site's name, as in release 0.3.0.
# CONTROL=1 names the column `sse`.
source "$(dirname "$0")/../../lib/barrier.sh"

field_name=${FIELD_NAME:-rss}
! is_control || field_name=sse
mkdir away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
declare_paths site_files scale.txt
{ format_site_wait away; echo 'sleep 0.2; echo $(($(cat "$1") * $2)).5 > objective.txt'; } | tee model.sh > away_project/model.sh
echo 10 > scale.txt
echo 1 > away_project/scale.txt
write_table 60
run_job $hang_timeout --config sites.toml --table table.csv --output-column "$field_name=objective.txt,shape=scalar" --discard-stdout \
  -- sh model.sh scale.txt '{x}'
((exit_status == 2)) && grep -q "does not reproduce" stderr && report_pass "the differing site is refused"
require_success "the run"
wrong_count=$(count_saved_rows out '$4 != 10 * ($1 + 1) + 0.5')
((wrong_count > 0)) || report_setup_error "the second site has saved no result"
report_failure "exit status 0; $wrong_count of 60 values of $field_name come from the other site's scale.txt; stderr: $(cat stderr)"
