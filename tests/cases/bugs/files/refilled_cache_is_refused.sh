#!/bin/bash
# Members share a cache outside ~/.cache. Every fifth refills it, by a rename, with the same value and a new comment.
# The others read it without a lock.
# Expected: status 0, and every member is saved.
# CONTROL=1 writes no comment.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
cat > model.sh <<SCRIPT
cd $PWD/project
[ \$((\$1 % 5)) != 1 ] || { echo "10 $(is_control || echo '# filled by member $1')" > new.\$1 && mv new.\$1 cache.txt; }
read -r scale comment < cache.txt
printf \$((scale * \$1))
SCRIPT
write_table 20
write_local_site 1 'order = "id"'
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh {x}
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == 10 * $3' "are wrong"
