#!/bin/bash
# With observe = false, every fifth member copies its output over latest.txt, which the script names by its absolute
# path. No member reads that file.
# Expected: status 0, and every member is saved.
# CONTROL=1 sets observe = true.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
echo 0 > project/latest.txt
cat > model.sh <<SCRIPT
sleep 0.1
printf \$1 | tee out.txt
[ \$((\$1 % 5)) != 0 ] || cp out.txt $PWD/project/latest.txt
SCRIPT
write_table 20
write_local_site 1 'order = "id"' "$(is_control || format_unobserved true)"
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh {x}
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == $3' "are wrong"
