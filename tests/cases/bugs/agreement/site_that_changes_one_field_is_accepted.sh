#!/bin/bash
# The table has integer columns. One site has an outdated data file, which changes one of three fields tenfold.
# Expected: every result has the value of the master's data, or the job has a nonzero status.
# CONTROL=1 saves only the field that differs.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
declare_paths site_files scale.txt
printf '%s\n' 'sleep 0.1; echo peak,rain,area > out.csv; echo $(($(cat "$1") * $2)).5,$2.25,7.5 >> out.csv' | tee model.sh > away_project/model.sh
echo 10 > scale.txt
echo 1 > away_project/scale.txt
write_table 60
outputs=()
for name in peak $(is_control || echo rain area); do outputs+=(--output-column $name=out.csv,column=$name,shape=scalar); done
run_job $hang_timeout --config sites.toml --table table.csv "${outputs[@]}" --discard-stdout -- sh model.sh scale.txt {x}
report_job_outcome '$4 == 10 * $3 + 0.5' "come from the other site's scale.txt"
