/* Prints, as JSON, the seconds from a common start until the last rank has left each collective operation.
   All ranks must share one monotonic clock. Every result is checked. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kRepeatCount = 3 };
/* Long enough for the start time to reach every rank. */
static const double kStartDelay = 0.9;

static int rank, size;

static double get_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

static double wait_for_common_start(void) {
  double start = get_time() + kStartDelay;
  MPI_Bcast(&start, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  const struct timespec until = {(time_t)start, (long)((start - (double)(time_t)start) * 1e9)};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL);
  return start;
}

/* Incompressible, and small enough that sums are exact. */
static long long get_value(int owner, int index) {
  const unsigned long long bits = (owner * 1000003ULL + index + 1) * 0x9e3779b97f4a7c15ULL;
  return (long long)(((bits ^ bits >> 29) * 0xbf58476d1ce4e5b9ULL) >> 8);
}

static int is_correct(const char* operation, const long long* input, const long long* output, int count) {
  for (int index = 0; index < count; ++index) {
    long long sum = 0;
    for (int owner = 0; owner < size; ++owner) {
      sum += get_value(owner, index);
      if (strcmp(operation, "gather") == 0 && rank == 0 &&
          output[owner * count + index] != get_value(owner, index))
        return 0;
    }
    if (strcmp(operation, "bcast") == 0 && input[index] != get_value(0, index)) return 0;
    if (strcmp(operation, "allreduce") == 0 && output[index] != sum) return 0;
  }
  return 1;
}

/* The result is valid on rank 0. */
static double time_operation(const char* operation, int count) {
  long long* input = malloc(count * sizeof *input);
  long long* output = calloc((size_t)count * size, sizeof *output);
  for (int index = 0; index < count; ++index) input[index] = get_value(rank, index);
  const double start = wait_for_common_start();
  if (strcmp(operation, "bcast") == 0) {
    MPI_Bcast(input, count, MPI_LONG_LONG, 0, MPI_COMM_WORLD);
  } else if (strcmp(operation, "allreduce") == 0) {
    MPI_Allreduce(input, output, count, MPI_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
  } else {
    MPI_Gather(input, count, MPI_LONG_LONG, output, count, MPI_LONG_LONG, 0, MPI_COMM_WORLD);
  }
  double seconds = get_time() - start, largest_seconds = 0;
  MPI_Reduce(&seconds, &largest_seconds, 1, MPI_DOUBLE, MPI_MAX, 0, MPI_COMM_WORLD);
  if (!is_correct(operation, input, output, count)) MPI_Abort(MPI_COMM_WORLD, 3);
  free(input);
  free(output);
  return largest_seconds;
}

/* The arguments are pairs of an operation and the bytes per rank. */
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int index = 1; index + 1 < argc; index += 2) {
    const int count = atoi(argv[index + 1]) / 8;
    time_operation(argv[index], count); /* Opens the connections. */
    for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
      const double seconds = time_operation(argv[index], count);
      if (rank == 0) printf("[\"%s\", %d, %.4f]\n", argv[index], 8 * count, seconds);
    }
  }
  MPI_Finalize();
  return 0;
}
