#!/bin/bash
# Two ranks start MPI_Iallreduce with a user operation and a derived datatype, free that datatype, and create another
# before they wait. The operation asks MPI_Type_size for the size of its datatype argument. No fault is injected.
# Expected: "2 4 6 8".
# CONTROL=1 frees the datatype after the wait.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void add_integers(void* input, void* output, int* count, MPI_Datatype* datatype) {
  int size;
  MPI_Type_size(*datatype, &size);
  for (int index = 0; index < *count * size / (int)sizeof(int); ++index) ((int*)output)[index] += ((int*)input)[index];
}
int main(int argc, char** argv) {
  int rank, values[4] = {1, 2, 3, 4}, sums[4] = {0};
  MPI_Datatype quadruple, pair;
  MPI_Op operation;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Op_create(add_integers, 1, &operation);
  MPI_Type_contiguous(4, MPI_INT, &quadruple);
  MPI_Type_commit(&quadruple);
  if (rank == 1) sleep(1);
  MPI_Iallreduce(values, sums, 1, quadruple, operation, MPI_COMM_WORLD, &request);
  if (!IS_CONTROL) MPI_Type_free(&quadruple);
  MPI_Type_contiguous(2, MPI_INT, &pair);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (IS_CONTROL) MPI_Type_free(&quadruple);
  if (rank == 0) printf("%d %d %d %d\n", sums[0], sums[1], sums[2], sums[3]);
  return MPI_Finalize();
}
C
compile_program model.c model -DIS_CONTROL="${CONTROL:-0}"
run_job $hang_timeout --workers 1 -- ./model
((exit_status == 0)) && [ "$(cat stdout)" = "2 4 6 8" ] && report_pass "the sums are 2 4 6 8"
report_failure "exit status $exit_status and the sums '$(cat stdout)'; expected 0 and '2 4 6 8'"
