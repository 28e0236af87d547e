#!/bin/bash
# Units load a library with dlopen. Their site is cut off during its first units, and computes 16. Then its workers are
# killed, as at the end of an allocation. The gateways stay up, but have got none of the results, since a worker holds
# them until the master admits the library.
# Expected: after the cut, the results are saved, and only each worker's latest units run again.
# CONTROL=1 loads the library before the first unit.
source "$(dirname "$0")/../../lib/library_cut.sh"

start_cut_off_job 1
wait_until $hang_timeout has_site_units 16 || report_setup_error "s1 does not compute during the cut"
head -n 10 finished > early_units
read -ra worker_pids < <(list_pids out "process['role'] == 'worker'")
kill -KILL "${worker_pids[@]}" || report_setup_error "s1 has no workers"
metacomm testbed heal out s1 > /dev/null || report_setup_error "the cut was not healed"
are_early_units_saved() {
  (($(metacomm export out 2> /dev/null | cut -d, -f1 | grep -cxFf <(cut -d' ' -f1 early_units)) == 10))
}
wait_until $hang_timeout are_early_units_saved || report_failure "the first 10 units of s1 are not saved after the cut"
repeated_count=$(($(grep -cxFf early_units finished) - 10))
((repeated_count == 0)) && report_pass "the first 10 results of the cut are saved"
report_failure "$repeated_count of the first 10 results of the cut were lost and computed again"
