#!/bin/bash
# A wrapper begins with chmod -R on its staged model directory, which has 40 files of 1.1 MB. touch has the same effect.
# Expected: each of 4 members runs once, or at most twice.
# CONTROL=1 has 12 files.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir model
for index in $(seq "$(is_control && echo 12 || echo 40)"); do head -c 1100000 /dev/urandom > "model/$index.bin"; done
echo "chmod -R u+rwx model; echo \$1 >> $PWD/executions.log" > model.sh
write_table 4
write_local_site 2
run_job $hang_timeout --config sites.toml --table table.csv --shared-input model -- sh model.sh '{x}'
execution_count=$(wc -l < executions.log)
((exit_status == 0 && execution_count <= 8)) && report_pass "$execution_count executions"
report_failure "exit status $exit_status; 4 members have run to their end $execution_count times"
