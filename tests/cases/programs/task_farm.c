/* A master-worker MPI program with 300 tasks of 0.1 s. It prints "started" after 30 answers, and at last
 * "sum=44850". */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, size, task, next_task = 0, sum = 0;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == 0) {
    for (int worker = 1; worker < size; ++worker, ++next_task)
      MPI_Send(&next_task, 1, MPI_INT, worker, 1, MPI_COMM_WORLD);
    for (int count = 0; count < 300; ++count, ++next_task) {
      MPI_Recv(&task, 1, MPI_INT, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &status);
      sum += task;
      MPI_Send(&next_task, 1, MPI_INT, status.MPI_SOURCE, next_task < 300 ? 1 : 9, MPI_COMM_WORLD);
      if (count == 30) puts("started"), fflush(stdout);
    }
    printf("sum=%d\n", sum);
  } else
    while (MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status), status.MPI_TAG == 1) {
      usleep(100000);
      MPI_Send(&task, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  return MPI_Finalize();
}
