/* Rank 1 sends 300 MiB while rank 0 waits for rank 2, which sleeps. With an argument, rank 0 also waits in a
 * barrier that follows those sends. */
#include <sys/resource.h>
#include <unistd.h>

#include "check.h"

enum { kResultCount = 300, kResultSize = 1 << 20, kResultTag = 2 };

int main(int argc, char** argv) {
  static char result[kResultSize];
  start_test(&argc, &argv);
  if (rank == 2) sleep(3);
  if (rank == 2) MPI_Send(NULL, 0, MPI_CHAR, 0, kResultTag, MPI_COMM_WORLD);
  if (rank == 0) MPI_Recv(NULL, 0, MPI_CHAR, 2, kResultTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (argc > 1 && rank != 1) MPI_Barrier(MPI_COMM_WORLD);
  for (int index = 0; index < kResultCount; ++index) {
    if (rank == 1) MPI_Send(result, kResultSize, MPI_CHAR, 0, kResultTag, MPI_COMM_WORLD);
    if (rank == 0) MPI_Recv(result, kResultSize, MPI_CHAR, 1, kResultTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (argc > 1 && rank == 1) MPI_Barrier(MPI_COMM_WORLD);
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  CHECK(argc > 1 || usage.ru_maxrss < 200 << 10);
  return finish_test();
}
