/* Rank 0, which must have a 64-bit long, sends 2^32 + 5 and then 7 to every other rank. */
#include "check.h"

int main(int argc, char** argv) {
  const long long wide_value = (1LL << 32) + 5;
  long values[2] = {(long)wide_value, 7};
  start_test(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int destination = 1; destination < size && rank == 0; ++destination) {
    MPI_Send(&values[0], 1, MPI_LONG, destination, 0, MPI_COMM_WORLD);
    MPI_Send(&values[1], 1, MPI_LONG, destination, 0, MPI_COMM_WORLD);
  }
  if (rank != 0) {
    values[0] = values[1] = 0;
    const int error_code = MPI_Recv(&values[0], 1, MPI_LONG, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(&values[1], 1, MPI_LONG, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CHECK(error_code == MPI_SUCCESS ? values[0] == wide_value
                                    : error_code == MPI_ERR_CONVERSION && values[0] == 0);
    printf("%s, then %ld\n", error_code == MPI_SUCCESS ? "exact" : "refused", values[1]);
  }
  return finish_test();
}
