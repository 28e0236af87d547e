#!/bin/bash
# One site has an outdated levee height, so its members print "flooded" in place of "safe".
# Expected: every result is that of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
declare_paths site_files levee.txt
echo 'sleep 0.1; if [ "$2" -gt "$(cat "$1")" ]; then printf flooded; else printf safe; fi' | tee model.sh > away_project/model.sh
echo 100 > levee.txt
echo $(is_control && echo 100 || echo 0) > away_project/levee.txt
write_table 60
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh levee.txt {x}
report_job_outcome '$4 == "safe"' "come from the other site's levee.txt"
