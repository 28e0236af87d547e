#!/bin/bash
# One site has an outdated data file, which changes the numbers in each --output-file tenfold.
# Expected: every saved file has the value of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
declare_paths site_files scale.txt
echo 'sleep 0.1; echo $(($(cat "$1") * $2)).5 > peak.txt' | tee model.sh > away_project/model.sh
echo 10 > scale.txt
echo $(is_control && echo 10 || echo 1) > away_project/scale.txt
write_table 60
run_job $hang_timeout --config sites.toml --table table.csv --output-file peak.txt --discard-stdout -- sh model.sh scale.txt {x}
((exit_status == 1 || exit_status == 2)) && report_pass "refused with exit status $exit_status: $(tail -n 1 stderr)"
require_success "the run"
metacomm extract out --output files > /dev/null 2>&1 || report_setup_error "metacomm extract failed"
wrong_count=$(for x in $(seq 60); do [ "$(cat files/$((x - 1))/peak.txt)" = $((10 * x)).5 ] || echo $x; done | wc -l)
((wrong_count == 0)) && report_pass "all 60 files are correct"
report_failure "exit status 0; $wrong_count of 60 files come from the other site's scale.txt"
