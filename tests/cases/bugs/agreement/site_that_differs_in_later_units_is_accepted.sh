#!/bin/bash
# One site has an outdated channel capacity, which limits the flow of every member but the first.
# Expected: every result is that of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model 'capacity=$(cat "$1"); printf $(($2 < capacity ? $2 : capacity))'
# The ssh site starts after the master's site has saved unit 0, which is then the reference unit.
sed -i "1a until metacomm export $PWD/out 2> /dev/null | grep -q ,saved,; do sleep 0.2; done < /dev/null" mock_ssh
echo 100 > capacity.txt
echo $(is_control && echo 100 || echo 1) > away_project/capacity.txt
run_two_site_job -- sh model.sh capacity.txt {x}
report_job_outcome '$4 == $3' "come from the other site's capacity.txt"
