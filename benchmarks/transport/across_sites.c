// Prints the measurements of one mode as JSON; across_sites.py has the sites of each.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kMessageSize = 200000000, kTasksPerWorker = 30, kTaskMicroseconds = 100000, kResultCount = 250 };
enum { kStopTag, kTaskTag, kResultTag };

static int rank;
static int rank_count;

static void Require(int condition) {
  if (!condition) MPI_Abort(MPI_COMM_WORLD, 1);
}

static double StartTogether(void) {
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Wtime();
}

// Returns the seconds of the slowest rank.
static double TimeAlltoall(void) {
  int input[rank_count], output[rank_count];
  for (int peer = 0; peer < rank_count; ++peer) input[peer] = rank * rank_count + peer;
  const double start_time = StartTogether();
  MPI_Alltoall(input, 1, MPI_INT, output, 1, MPI_INT, MPI_COMM_WORLD);
  double seconds = MPI_Wtime() - start_time;
  for (int peer = 0; peer < rank_count; ++peer) Require(output[peer] == peer * rank_count + rank);
  MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return seconds;
}

static uint64_t AdvanceRandom(uint64_t* state) {
  *state ^= *state << 13;
  *state ^= *state >> 7;
  return *state ^= *state << 17;
}

static double TimeLargeMessage(void) {
  enum { kCount = kMessageSize / sizeof(uint64_t) };
  static uint64_t values[kCount];
  uint64_t state = 1;
  for (int index = 0; index < kCount; ++index) values[index] = rank == 1 ? AdvanceRandom(&state) : 0;
  const double start_time = StartTogether();
  if (rank == 1) MPI_Send(values, kCount, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) MPI_Recv(values, kCount, MPI_UINT64_T, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  const double seconds = MPI_Wtime() - start_time;
  for (int index = 0; index < kCount && rank == 0; ++index) Require(values[index] == AdvanceRandom(&state));
  return seconds;
}

static double TimeTasks(void) {
  static int result[kResultCount];
  const int task_count = kTasksPerWorker * (rank_count - 1);
  const double start_time = StartTogether();
  MPI_Status status;
  while (rank != 0) {
    MPI_Recv(result, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (status.MPI_TAG == kStopTag) return 0;
    usleep(kTaskMicroseconds);
    MPI_Send(result, kResultCount, MPI_INT, 0, kResultTag, MPI_COMM_WORLD);
  }
  int64_t sum = 0;
  for (int task = 0; task < task_count + rank_count - 1; ++task) {
    status.MPI_SOURCE = task + 1;
    if (task >= rank_count - 1) {
      MPI_Recv(result, kResultCount, MPI_INT, MPI_ANY_SOURCE, kResultTag, MPI_COMM_WORLD, &status);
      sum += result[0];
    }
    MPI_Send(&task, 1, MPI_INT, status.MPI_SOURCE, task < task_count ? kTaskTag : kStopTag, MPI_COMM_WORLD);
  }
  Require(sum == (int64_t)task_count * (task_count - 1) / 2);
  return MPI_Wtime() - start_time;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  Require(argc == 2);
  if (strcmp(argv[1], "tasks") == 0) {
    const double seconds = TimeTasks();
    if (rank == 0) printf("{\"seconds\": %.3f}\n", seconds);
  } else {
    double (*const measure)(void) = strcmp(argv[1], "alltoall") == 0 ? TimeAlltoall : TimeLargeMessage;
    const double first_seconds = measure();
    const double second_seconds = measure();
    if (rank == 0)
      printf("{\"first_seconds\": %.3f, \"second_seconds\": %.3f}\n", first_seconds, second_seconds);
  }
  return MPI_Finalize();
}
