#!/bin/bash
# Under flock, a member rebuilds forcing.txt unless the previous member had the same scenario. It then records its own
# scenario in last_scenario.txt, and reads forcing.txt.
# Expected: status 0 with correct results, since units may share a file under their own lock.
# CONTROL=1 writes last_scenario.txt only after a rebuild.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
cat > model.sh <<SCRIPT
cd $PWD/project && exec 9> lock && flock 9
[ "\$(cat last_scenario.txt)" = \$1 ] || { echo \$1 > forcing.txt; $(is_control && echo "echo \$1 > last_scenario.txt;") }
$(is_control || echo "echo \$1 > last_scenario.txt")
printf %s \$(cat forcing.txt)
SCRIPT
printf '%s\n' x 1 2 3 3 1 2 2 2 3 1 > table.csv
write_local_site 1 'order = "id"'
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh '{x}'
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome "\$3 == \$4" "are those of another scenario"
