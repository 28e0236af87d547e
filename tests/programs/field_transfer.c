/* Rank 1 sends a sparse field of argv[1] floats to rank 0, which checks every value and prints the seconds.
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static float compute_depth(int index) {
  const int distance = index % 700 - 350 + index / 700 % 90;
  return abs(distance) < 100 ? (float)(100 * 100 - distance * distance) / (float)(7000 + index / 700) : 0;
}

int main(int argc, char** argv) {
  const int count = (int)strtol(argv[1], NULL, 10);
  float* depths = calloc((size_t)count, sizeof *depths);
  int rank = 0, wrong_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 0; rank == 1 && index < count; ++index) depths[index] = compute_depth(index);
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  if (rank == 1) {
    MPI_Send(depths, count, MPI_FLOAT, 0, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(depths, count, MPI_FLOAT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%.2f s\n", MPI_Wtime() - start_time);
    for (int index = 0; index < count; ++index) wrong_count += depths[index] != compute_depth(index);
  }
  free(depths);
  return MPI_Finalize() != MPI_SUCCESS || wrong_count > 0;
}
