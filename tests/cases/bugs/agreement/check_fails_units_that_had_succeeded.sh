#!/bin/bash
# Each member makes its own directory on its site's file system with a plain `mkdir`, and leaves a file there. Both
# sites have the same script. Only their environment variables differ, as at any ssh site. No fault occurs.
# Expected: status 0 and 40 saved members, since a member that has run once at each site can be compared.
# CONTROL=1 gives both sites one file system, so that the peer's execution fails, and waives the check.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir -p runs/home
if is_control; then ln -s home runs/away; else mkdir runs/away; fi
write_ssh_site
cat > model.sh <<SH
set -e
directory=$PWD/runs/\$METACOMM_SITE/\$1
mkdir \$directory
sleep 0.3
echo \$1.5 > \$directory/depth.txt
echo \$1.5
SH
write_table 40
command=(--config sites.toml --table table.csv -- sh model.sh '{unit_id}')
run_job $hang_timeout "${command[@]}"
! is_control || waive_impossible_check "${command[@]}"
((exit_status == 0)) && report_pass "all members are saved"
report_failure "exit status $exit_status; $(count_saved_rows out) of 40 members are saved"
