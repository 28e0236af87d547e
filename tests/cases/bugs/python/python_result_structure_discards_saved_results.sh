#!/bin/bash
# Unit 0 of `metacomm.map` is slow, and returns one more field than the others.
# Expected: a unit that `metacomm export` has shown as saved stays saved.
# CONTROL=1 returns the same fields from every unit.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > script.py <<'PYTHON'
import sys, time, metacomm

def simulate(x, has_extra_field):
    time.sleep(8 if x == 0 else 0.1)
    return {"peak": 2.0 * x, **({"spin_up": 1.0} if x == 0 and has_extra_field else {})}

metacomm.map(simulate, {"x": range(20)}, shared={"has_extra_field": sys.argv[1] != "1"}, output="out", workers=2, progress=False)
PYTHON
run_script "${CONTROL:-0}" &
script_pid=$!
: > saved_ids
list_saved_ids() { metacomm export out 2> /dev/null | awk -F, '$2 == "saved" { print $1 }'; }
while is_job_running $script_pid; do
  list_saved_ids >> saved_ids
  query_status out "status['saved_count']" >> saved_counts
  sleep 0.5
done
list_saved_ids > final_ids
[ -s final_ids ] || report_setup_error "no unit was saved: $(tail -n 1 stderr)"
lost_count=$(sort -u saved_ids | grep -cvxFf final_ids)
peak_count=$(sort -n saved_counts | tail -n 1)
((lost_count == 0 && peak_count <= $(wc -l < final_ids))) && report_pass "every saved unit has stayed saved"
report_failure "saved_count fell from $peak_count to $(wc -l < final_ids); $lost_count exported results are gone"
