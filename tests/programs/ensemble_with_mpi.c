/* An ensemble between MPI_Init and MPI_Finalize. The first worker to run unit 5 creates a file and dies.
   With the argument "barrier" or "duplicate", it communicates first. */
#include <fcntl.h>
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)input, (void)context;
  if (unit_id == 5 && open("crashed", O_CREAT | O_EXCL, 0600) >= 0) raise(SIGKILL);
  return MPI_Comm_rank(MPI_COMM_WORLD, result);
}

int main(int argc, char** argv) {
  const mc_ensemble ensemble = {.unit_count = 20, .result_type = MPI_INT, .compute_result = compute_result};
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm comm = MPI_COMM_WORLD;
  if (argc > 1 && strcmp(argv[1], "duplicate") == 0) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  if (argc > 1) MPI_Barrier(comm);
  const int status = mc_run_ensemble(&ensemble);
  if (status == MC_SUCCESS && MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS) puts("the barrier was refused");
  MPI_Finalize();
  return status;
}
