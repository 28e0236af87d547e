#!/bin/bash
# Each member writes its own report to a shared file system, so units have side effects. Members take 0.3 s, except that
# the one which the check repeats takes 40 s at the master's site, as when a solver converges slowly. No fault occurs.
# Expected: no two executions of one unit overlap.
# CONTROL=1 lets that execution take 10 s.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir reports
write_ssh_site
sed -i '0,/^workers = 1$/s//workers = 2/' sites.toml
cat > model.sh <<SH
exec 9>> $PWD/reports/\$1.lock
flock -n 9 || echo "\$1 overlap" >> $PWD/executions.log
echo "\$1 begin" >> $PWD/executions.log
seconds=0.3
test \$METACOMM_SITE = home && test -e $PWD/reports/\$1.txt && seconds=$(is_control && echo 10 || echo 40)
echo report > $PWD/reports/\$1.txt
sleep \$seconds
echo \$1.5
SH
write_table 200
touch executions.log
start_job --config sites.toml --table table.csv -- sh model.sh '{unit_id}'
has_third_execution() { awk '$2 == "begin" && ++counts[$1] == 3 { found = 1 } END { exit !found }' executions.log; }
wait_until $hang_timeout has_third_execution || report_setup_error "no unit is repeated twice"
unit_id=$(awk '$2 == "overlap" { print $1; exit }' executions.log)
[ -z "$unit_id" ] && report_pass "no executions of one unit overlap"
report_failure "unit $unit_id has run twice at once"
