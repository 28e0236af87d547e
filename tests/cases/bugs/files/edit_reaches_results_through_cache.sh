#!/bin/bash
# Members share a cache that the first of them derives from forcing.txt and installs by a rename, as files.md allows. A
# member fills it again if it is older than forcing.txt. The user edits forcing.txt during the run, gets status 2,
# restores the file as the message says, and resumes.
# Expected: every result has the original forcing, or the resume is refused.
# CONTROL=1 lets each member read forcing.txt itself.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir cache
echo 1 > forcing.txt
cat > run.sh <<SCRIPT
cache=$PWD/cache/forcing.bin source=$PWD/forcing.txt
(
  flock 9
  [ \$cache -nt \$source ] || { sleep 0.1; cp \$source \$cache.\$\$; mv \$cache.\$\$ \$cache; touch filled; }
) 9> \$cache.lock
echo \$((\$1 * \$(cat $([ -n "${CONTROL:-}" ] && echo '$source' || echo '$cache')))) > flow.txt
# The member that fills the cache is a long one.
if [ -e filled ]; then sleep 3; else sleep 0.3; fi
SCRIPT
write_table 90
run_arguments=(--workers 3 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh {x})
timeout -k 5 $hang_timeout metacomm run --quiet --output out "${run_arguments[@]}" 2> stderr &
run_pid=$!
wait_for_saved_count out 30
echo 2 > forcing.txt
wait $run_pid
first_exit_status=$?
echo 1 > forcing.txt
resume_job $hang_timeout "${run_arguments[@]}"
report_job_outcome '$4 == $3' "have the edited forcing (the first run had exit status $first_exit_status)"
