#!/bin/bash
# One site has an outdated levee height, so its members print "stage 7 flooded" in place of "stage 7 safe".
# Expected: every result is that of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model 'printf "stage $2 "; if [ "$2" -gt "$(cat "$1")" ]; then printf flooded; else printf safe; fi'
echo 100 > levee.txt
echo $(is_control && echo 100 || echo 0) > away_project/levee.txt
run_two_site_job -- sh model.sh levee.txt {x}
report_job_outcome '$4 ~ /safe/' "come from the other site's levee.txt"
