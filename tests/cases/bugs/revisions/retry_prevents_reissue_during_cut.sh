#!/bin/bash
# A long unit runs at the remote site s1 when another, saved unit is retried. Later s1 is cut off, and the long unit's
# worker is killed. reissue_timeout is 4 s.
# Expected: the unit starts again at s1, ahead of its queue.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  FILE* file = fopen("starts", "a");
  fprintf(file, "%d %s %d\n", (int)unit_id, getenv("METACOMM_SITE"), getpid());
  fclose(file);
  /* The first unit of rank 3, at s1, is long. */
  static int execution_count;
  usleep(execution_count++ == 0 && strcmp(getenv("METACOMM_RANK"), "3") == 0 ? 1000000000 : 500000);
  return 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 5000, .result_type = MPI_INT, .compute_result = compute_result});
}
SOURCE
compile_program model.c model
write_three_sites 2 3 2
sed -i '1i reissue_timeout = "4s"' sites.toml
touch starts
metacomm run --quiet --config sites.toml --output out -- ./model 2> stderr &
wait_for_saved_count out 40
has_started_at_site() { (($(awk '$2 == "s1" { print $3 }' starts | sort -u | wc -l) == 3)); }
wait_until $hang_timeout has_started_at_site || report_setup_error "a worker of s1 has started no unit"
worker_pid=$(list_pids out "process['role'] == 'worker' and process['rank'] == 3")
unit_id=$(awk -v pid="$worker_pid" '$3 == pid && $2 == "s1" { print $1 }' starts)
[[ $unit_id =~ ^[0-9]+$ ]] || report_setup_error "rank 3 does not run one long unit at s1"
saved_unit_id=$(metacomm export out 2> /dev/null | awk -F, '$2 == "saved" { print $1; exit }')
((${CONTROL:-0})) || metacomm retry out --units "$saved_unit_id" > /dev/null || report_setup_error "retry has failed"
sleep 8
metacomm testbed cut out s1 > /dev/null || report_setup_error "the cut has failed"
sleep 1
initial_count=$(grep -c ' s1 ' starts)
kill -KILL "$worker_pid"
has_second_attempt() { (($(grep -c "^$unit_id " starts) >= 2)); }
wait_until 25 has_second_attempt && report_pass "unit $unit_id started again during the cut"
report_failure "unit $unit_id did not start again within 25 s; s1 started $(($(grep -c ' s1 ' starts) - initial_count)) others"
