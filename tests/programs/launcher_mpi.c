/* An MPI program for launcher tests. Its argument selects what happens after every rank has printed a line:
 * `echo`: rank 0 copies its input to its output; `fail`: the last rank returns 5; `abort`: the last rank
 * aborts with 7 while the others compute; `wait`: the ranks wait for a message that never comes. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  int rank = 0;
  int size = 0;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const char* action = argument_count > 1 ? arguments[1] : "";
  int sum = 0;
  if (rank > 0) MPI_Recv(&sum, 1, MPI_INT, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  sum += rank;
  printf("rank %d of %d at %s has %d\n", rank, size, getenv("METACOMM_SITE"), sum);
  fflush(stdout);
  fprintf(stderr, "diagnostic of rank %d\n", rank);
  if (rank + 1 < size) MPI_Send(&sum, 1, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);

  if (strcmp(action, "echo") == 0) {
    for (int character = 0; (character = getchar()) != EOF;) putchar(character);
  } else if (strcmp(action, "abort") == 0) {
    if (rank + 1 == size) MPI_Abort(MPI_COMM_WORLD, 7);
    pause();
  } else if (strcmp(action, "wait") == 0) {
    MPI_Recv(&sum, 1, MPI_INT, (rank + 1) % size, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
  return strcmp(action, "fail") == 0 && rank + 1 == size ? 5 : 0;
}
