#!/bin/bash
# The shared input has a symbolic link to an absolute path that exists at the ssh site, but not on the master's host.
# The model starts from that file if it exists.
# Expected: the values of a `cp -a` copy at the site, or a refusal.
# CONTROL=1 also gives the master's host the file.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
for host in 127.0.0.{2,3} ${CONTROL:+127.0.0.1}; do echo 100 > "disks/$host/home/spin_up.txt"; done
mkdir model
ln -s "$work_directory/home/spin_up.txt" model/initial_state.txt
cat > model/run.sh <<'SCRIPT'
storage=0
[ ! -e initial_state.txt ] || storage=$(cat initial_state.txt)
printf $((storage + $1))
SCRIPT
(echo x; seq 4) > table.csv
run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
  --table "$work_directory/table.csv" --shared-input "$work_directory/model:." -- sh -e run.sh '{x}' 2> stderr
exit_status=$?
((exit_status == 1 || exit_status == 2)) && report_pass "refused: $(tail -n 1 stderr)"
correct_count=$(count_saved_rows "$origin_home/out" '$4 == 100 + $3')
((correct_count == 4)) && report_pass "all 4 results are correct"
report_failure "exit status $exit_status with $(wc -l < stderr) warnings, and $correct_count of 4 results are correct"
