#!/bin/bash
# The model reads its forcing file step by step, as a long model does. The user overwrites the file, and restores it
# before any member has ended.
# Expected: status 2, or the members are repeated and have the sum of the original file.
# CONTROL=1 does not restore the file.
source "$(dirname "$0")/../../lib/serial.sh"

yes 1 | head -n 50 | tee forcing.txt > original.txt
cat > run.sh <<SCRIPT
total=0
while read -r rain; do total=\$((total + rain)); echo >> $PWD/progress.log; sleep 0.1; done < $PWD/forcing.txt
echo \$total > total.txt
SCRIPT
write_table 2
timeout -k 5 $hang_timeout metacomm run --quiet --output out --workers 2 --table table.csv --output-column total=total.txt \
  --discard-stdout -- sh -e run.sh {x} 2> stderr &
run_pid=$!
has_progressed() { [ -e progress.log ] && (($(wc -l < progress.log) >= 20)); }
wait_until $hang_timeout has_progressed || report_setup_error "the members did not start"
tr 1 9 < original.txt > edited.txt
cp edited.txt forcing.txt
sleep 1
[ -n "${CONTROL:-}" ] || cp original.txt forcing.txt
wait $run_pid
exit_status=$?
# If the edit stays, a run without a saved result may use it throughout.
report_job_outcome '$4 == 50 || $4 == 450' "mix the original and the edited forcing"
