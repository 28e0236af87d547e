/* An MPI program for another implementation than metacomm's: rank 0 prints the host of each rank. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { NAME_SIZE = 64, MAX_RANK_COUNT = 64 };

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank = 0, rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  char name[NAME_SIZE] = {0}, names[MAX_RANK_COUNT][NAME_SIZE];
  snprintf(name, sizeof name, "%s", getenv("METACOMM_HOST"));
  MPI_Gather(name, NAME_SIZE, MPI_CHAR, names, NAME_SIZE, MPI_CHAR, 0, MPI_COMM_WORLD);
  for (int index = 0; rank == 0 && index < rank_count; ++index) printf("%s ", names[index]);
  MPI_Finalize();
  return 0;
}
