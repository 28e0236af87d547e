#!/bin/bash
# Promise (docs/revisions.md): in a calibration, a retry also discards the later units. That is no fault.
# Trigger: a unit of the first round is retried while results of the second are on their way.
# Expected: exit status 0, and no message about a wrong checksum.
# Likely cause: MasterNode::HandleResults (master_node.cc) compares a batch's units with the reduced unit count before it
# tests the batch's generation, and logs one line for each such batch, also with --quiet.
# CONTROL=1 retries a unit of the second round.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(unit_id == 0 ? 2000000 : 10000);
  *(double*)result = unit_id;
  return 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) { return 0; }
static int plan_next_round(uint64_t unit_count, uint64_t* added_unit_count, void* context) {
  *added_unit_count = unit_count == 10 ? 4000 : 0;
  return 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 10, .result_type = MPI_DOUBLE, .compute_result = compute_result,
                                        .handle_result = handle_result, .plan_next_round = plan_next_round});
}
C
compile_program model.c model
printf '[[site]]\nname = "home"\nworkers = 8\n' > sites.toml
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./model 2> stderr &
job_pid=$!
wait_for_saved_count out 200
metacomm retry out --yes --units "$([ -n "${CONTROL:-}" ] && echo 10 || echo 0)" > /dev/null || report_setup_error "retry has failed"
wait $job_pid || report_setup_error "exit status $?: $(tail -n 1 stderr)"
message_count=$(grep -c 'wrong checksum' stderr)
((message_count == 0)) && report_pass "no message about a wrong checksum"
report_failure "$message_count messages: $(grep -m 1 -o 'discarding.*' stderr)"
