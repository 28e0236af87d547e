#!/bin/bash
# `make_input` takes 30 ms, and gives one saved unit another input on a resume, which is refused. The user restores the
# input, and repeats the command without `retry`, --recompute or --accept-changes.
# Expected: `handle_result` never gets two results for one unit.
# CONTROL=1 does not change the input.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/shm.h>
#include <unistd.h>
/* The inputs come from a source that is no file, such as a database server: here, a shared memory segment. */
static const int* changed_unit_id;
static int make_input(uint64_t unit_id, void* input, void* context) {
  usleep(30000);
  *(double*)input = unit_id + (*changed_unit_id == (int)unit_id ? 0.5 : 0);
  return 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  do usleep(100000); while (unit_id == 599 && access(BARRIER_PATH, F_OK) != 0);
  return getrandom(result, 4, 0) != 4;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  FILE* file = fopen("handled.csv", "a");
  if (result) fprintf(file, "%lu,%u\n", (unsigned long)unit_id, *(const uint32_t*)result);
  return fclose(file);
}
int main(int argc, char** argv) {
  int* segment = shmat(atoi(argv[1]), NULL, 0);
  if (argc > 2) return *segment = atoi(argv[2]), 0;
  changed_unit_id = segment;
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 600, .input_type = MPI_DOUBLE, .result_type = MPI_UINT32_T,
      .make_input = make_input, .compute_result = compute_result, .handle_result = handle_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
segment_id=$(ipcmk --shmem 4 --mode 0600 | grep -o '[0-9]*$') || report_setup_error "ipcmk failed"
release_resources() { ipcrm --shmem-id "$segment_id"; }
./model "$segment_id" -1
command=(--workers 4 -- ./model "$segment_id")
start_job "${command[@]}"
cancel_job_after 300
release_barrier
# The audit has a random order, and may find the unit before the first lease.
for changed_unit_id in 100 150 200 250; do
  is_control || ./model "$segment_id" $changed_unit_id
  handled_count=$(cut -d, -f1 handled.csv | sort -u | wc -l)
  resume_job $hang_timeout "${command[@]}"
  (($(cut -d, -f1 handled.csv | sort -u | wc -l) == handled_count)) || break
done
./model "$segment_id" -1
resume_job $hang_timeout "${command[@]}"
replaced_count=$(sort -u handled.csv | cut -d, -f1 | uniq -d | wc -l)
((replaced_count == 0)) || report_failure "exit status $exit_status; handle_result got two results for each of $replaced_count units"
require_success "the last resume"
report_pass "no result was replaced"
