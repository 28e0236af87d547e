// Usage: accumulating_worker TASK_COUNT TASK_LENGTH [REPORT_TASK]
// Tasks count down to 0. The worker answers task 0 and REPORT_TASK with the sum of its tasks, and is killed
// once in task 3. Rank 0 prints the last answer.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

enum { TASK_TAG = 1, RESULT_TAG, MAX_TASK_LENGTH = 200000 };

static int values[MAX_TASK_LENGTH];

int main(int argc, char** argv) {
  const int task_length = (int)strtol(argv[2], NULL, 10);
  const long report_task = argc > 3 ? strtol(argv[3], NULL, 10) : 0;
  int rank, sum = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int task = (int)strtol(argv[1], NULL, 10); task >= 0; --task) {
    if (rank == 0) {
      values[task_length - 1] = task;
      MPI_Send(values, task_length, MPI_INT, 1, TASK_TAG, MPI_COMM_WORLD);
      MPI_Recv(&sum, 1, MPI_INT, 1, RESULT_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else {
      MPI_Recv(values, task_length, MPI_INT, 0, TASK_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      task = values[task_length - 1];
      if (task == 3 && open("has_died", O_CREAT | O_EXCL, 0600) >= 0) raise(SIGKILL);
      sum += task;
      MPI_Send(task == 0 || task == report_task ? &sum : &task, 1, MPI_INT, 0, RESULT_TAG, MPI_COMM_WORLD);
    }
  }
  if (rank == 0) printf("%d\n", sum);
  return MPI_Finalize();
}
