#!/bin/bash
# A table run saves a column of heads, and the solver's listings with the example of docs/table-outputs.md,
# --output-file 'logs=*.lst'. Both sites give identical heads, but one's solver takes one more iteration.
# Expected: status 0, as in release 0.3.0.
# CONTROL=1 names the field `log`.
source "$(dirname "$0")/../../lib/single_host.sh"

log_option=${LOG_OPTION:-logs=*.lst}
! is_control || log_option='log=*.lst'
mkdir away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
declare_paths site_files iteration_count.txt
tee model.sh > away_project/model.sh <<'SH'
sleep 0.2
for iteration in $(seq "$(cat "$1")"); do echo "outer iteration $iteration change 1e-$iteration"; done > model.lst
mkdir maps
cp model.lst maps/run.log
cp model.lst logfile.txt
echo "$2.5" > head.txt
SH
echo 6 > iteration_count.txt
echo 7 > away_project/iteration_count.txt
write_table 60
run_job $hang_timeout --config sites.toml --table table.csv --output-column head=head.txt,shape=scalar --output-file "$log_option" \
  --discard-stdout -- sh model.sh iteration_count.txt '{x}'
((exit_status == 2)) && report_failure "exit status 2: $(grep -o -m 1 "site away .* in unit [0-9]*" stderr)"
require_success "the run"
report_pass "the listings are not compared"
