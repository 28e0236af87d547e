// Two threads of the worker answer tasks, each on its own tag, with the sum of that thread's tasks. The
// worker is killed once in each of the tasks 5 and 14. Rank 0 checks every answer.
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <sys/stat.h>

#include "check.h"

enum { kTaskCount = 20 };

static void* answer_tasks(void* argument) {
  const int tag = (int)(intptr_t)argument;
  for (int index = tag, task, sum = 0; index < kTaskCount; index += 2) {
    MPI_Recv(&task, 1, MPI_INT, 0, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if ((task == 5 || task == 14) && mkdir(task == 5 ? "killed-5" : "killed-14", 0700) == 0) raise(SIGKILL);
    sum += task;
    MPI_Send(&sum, 1, MPI_INT, 0, tag, MPI_COMM_WORLD);
  }
  return NULL;
}

int main(int argc, char** argv) {
  int level, sums[2] = {0, 0};
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  pthread_t threads[2];
  for (intptr_t tag = 0; tag < 2 && rank != 0; ++tag)
    pthread_create(&threads[tag], NULL, answer_tasks, (void*)tag);
  for (int tag = 0; tag < 2 && rank != 0; ++tag) pthread_join(threads[tag], NULL);
  for (int task = 0, sum; task < kTaskCount && rank == 0; ++task) {
    MPI_Sendrecv(&task, 1, MPI_INT, 1, task % 2, &sum, 1, MPI_INT, 1, task % 2, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    sums[task % 2] += task;
    CHECK(sum == sums[task % 2]);
  }
  return finish_test();
}
