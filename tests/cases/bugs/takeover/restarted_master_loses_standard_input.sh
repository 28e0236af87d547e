#!/bin/bash
# A calibration reads its number of rounds from standard input on the master, as `metacomm run -- ./model <
# settings.txt`, and has a default of 3. The master is killed once in the second round.
# Expected: the job has the 8 rounds of its standard input, or ends with a nonzero status.
# CONTROL=1 does not kill the master. USES_RETRY=1 retries a unit instead.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/held_units.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int round_count = 3;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(250000);
  while (unit_id >= 40 && access(HOLD_PATH, F_OK) == 0) usleep(10000);
  *(int*)result = unit_id;
  return 0;
}
static int plan_next_round(uint64_t unit_count, uint64_t* added_count, void* context) {
  *added_count = unit_count < 16 * round_count ? 16 : 0;
  return 0;
}
int main(void) {
  mc_ensemble ensemble = {.unit_count = 16, .result_type = MPI_INT, .compute_result = compute_result, .plan_next_round = plan_next_round};
  if (scanf("%d", &round_count) != 1) round_count = 3;
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model "-DHOLD_PATH=\"$hold_path\""
hold_units
echo 8 > settings.txt
timeout -k 5 $hang_timeout metacomm run --quiet --workers 2 --output out -- ./model < settings.txt > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out 18
if [ -n "${USES_RETRY:-}" ]; then metacomm retry out --units 17 > /dev/null; elif [ -z "${CONTROL:-}" ]; then kill_master out; fi
release_units
wait $run_pid
exit_status=$?
summary="exit status $exit_status, with $(count_saved_rows out) of 128 units"
((exit_status != 0 || $(count_saved_rows out) == 128)) && report_pass "$summary"
report_failure "$summary"
