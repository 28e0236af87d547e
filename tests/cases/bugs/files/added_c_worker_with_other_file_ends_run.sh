#!/bin/bash
# A C model reads rain.txt. The user adds a worker with `metacomm worker`, from a directory with an outdated copy of it.
# Nothing that the job started with has changed.
# Expected: the added worker is turned away, and every unit is saved.
# CONTROL=1 gives the added worker an equal copy.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  FILE* file = fopen("rain.txt", "r");
  usleep(access(BARRIER_PATH, F_OK) == 0 ? 10000 : 1000000);
  return !file || fscanf(file, "%d", (int*)result) != 1 || fclose(file) != 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 60, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
mkdir outdated
echo 5 > rain.txt
echo $(is_control && echo 5 || echo 7) > outdated/rain.txt
start_job --workers 1 -- ./model
wait_for_saved_count out 2
(cd outdated && exec metacomm worker --job ../out --count 1 -- ../model) 2> worker.log &
has_ended_or_saved_by_two_ranks() {
  ! is_job_running $job_pid || metacomm export out --provenance 2> /dev/null | "$python" -c 'import csv, sys
sys.exit(len({row["rank"] for row in csv.DictReader(sys.stdin) if row["status"] == "saved"}) < 2)'
}
wait_until 30 has_ended_or_saved_by_two_ranks
release_barrier
wait_for_job
correct_count=$(count_saved_rows out '$3 == 5')
((correct_count == 60)) && report_pass "exit status $exit_status, and all 60 results are correct"
report_failure "exit status $exit_status with $correct_count of 60 results: $(grep -m 1 -o 'this run differs.*)' stderr)"
