#!/bin/bash
# Each member writes its own report to a shared file system, so units have side effects. The master is killed once,
# while the check of the second site repeats a unit there.
# Expected: no two executions of one unit overlap.
# CONTROL=1 does not kill the master.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir reports
write_ssh_site
cat > model.sh <<SH
exec 9>> $PWD/reports/\$1.lock
flock -n 9 || echo "\$1 overlap" >> $PWD/executions.log
echo "\$1 begin" >> $PWD/executions.log
echo report > $PWD/reports/\$1.txt
sleep \$(test \$METACOMM_SITE = home && echo 2 || echo 12)
echo \$1.5
SH
write_table 40
touch executions.log
start_job --config sites.toml --table table.csv -- sh model.sh '{unit_id}'
has_third_execution() { awk '$2 == "begin" && ++counts[$1] == 3 { found = 1 } END { exit !found }' executions.log; }
wait_until $hang_timeout has_third_execution || report_setup_error "no unit is repeated at both sites"
is_control || kill_master out
sleep 13
unit_id=$(awk '$2 == "overlap" { print $1; exit }' executions.log)
[ -z "$unit_id" ] && report_pass "no executions of one unit overlap"
report_failure "unit $unit_id has run twice at once"
