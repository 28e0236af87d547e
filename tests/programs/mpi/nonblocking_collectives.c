/* Conformance: non-blocking collective operations, and the sizes at which the algorithms change. */
#include "check.h"

#define WORLD MPI_COMM_WORLD

static void test_outstanding_operations(void) {
  enum { kRequestCount = 7 };
  MPI_Request requests[kRequestCount];
  MPI_Status statuses[kRequestCount];
  MPI_Comm copy;
  int first = rank, second = rank, sum, prefix, ranks[16], parts[16], blocking_sum;
  MPI_Comm_idup(WORLD, &copy, &requests[0]);
  MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
  for (int index = 0; index < size; ++index) parts[index] = rank;
  MPI_Ibcast(&first, 1, MPI_INT, 1, WORLD, &requests[0]);
  MPI_Ibcast(&second, 1, MPI_INT, 2, WORLD, &requests[1]);
  /* Operations on different communicators may start in any order. */
  if (rank % 2) MPI_Ibarrier(copy, &requests[2]);
  MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, WORLD, &requests[3]);
  MPI_Iscan(&rank, &prefix, 1, MPI_INT, MPI_SUM, WORLD, &requests[4]);
  MPI_Allreduce(&rank, &blocking_sum, 1, MPI_INT, MPI_SUM, WORLD);
  MPI_Igather(&rank, 1, MPI_INT, ranks, 1, MPI_INT, 0, WORLD, &requests[5]);
  MPI_Ialltoall(MPI_IN_PLACE, 1, MPI_INT, parts, 1, MPI_INT, WORLD, &requests[6]);
  if (rank % 2 == 0) MPI_Ibarrier(copy, &requests[2]);
  MPI_Comm_free(&copy);
  MPI_Wait(&requests[6], MPI_STATUS_IGNORE);
  MPI_Waitall(kRequestCount, requests, statuses);
  CHECK(first == 1 && second == 2 && sum == blocking_sum && prefix == rank * (rank + 1) / 2);
  for (int index = 0; index < size; ++index)
    CHECK(parts[index] == index && (rank != 0 || ranks[index] == index));
}

/* The barrier cannot end before rank 0 has joined it, and lets messages pass meanwhile. */
static void test_barrier_does_not_block(void) {
  MPI_Request request;
  int flag = 0, value;
  if (rank != 0) {
    MPI_Ibarrier(WORLD, &request);
    MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
    CHECK(!flag);
    MPI_Ssend(&rank, 1, MPI_INT, 0, 0, WORLD);
  } else {
    for (int index = 1; index < size; ++index)
      MPI_Recv(&value, 1, MPI_INT, index, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Ibarrier(WORLD, &request);
  }
  while (!flag) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
}

static void test_large_allreduce(int count) {
  long* values = malloc(count * sizeof *values);
  for (int index = 0; index < count; ++index) values[index] = index + rank;
  MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_LONG, MPI_SUM, WORLD);
  for (int index = 0; index < count; ++index)
    CHECK(values[index] == (long)index * size + size * (size - 1) / 2);
  free(values);
}

static void test_alltoall_of_mixed_sizes(void) {
  enum { kStride = 3000 };
  static int input[16 * kStride], output[16 * kStride];
  int counts[16], displacements[16];
  for (int peer = 0; peer < size; ++peer) {
    counts[peer] = (rank + peer) % 3 == 0 ? kStride : (rank + peer) % 3 - 1;
    displacements[peer] = peer * kStride;
    for (int index = 0; index < kStride; ++index)
      input[displacements[peer] + index] = 100 * index + 10 * rank + peer;
  }
  MPI_Alltoallv(input, counts, displacements, MPI_INT, output, counts, displacements, MPI_INT, WORLD);
  for (int peer = 0; peer < size; ++peer) {
    for (int index = 0; index < kStride; ++index) {
      CHECK(output[displacements[peer] + index] ==
            (index < counts[peer] ? 100 * index + 10 * peer + rank : 0));
    }
  }
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  for (int round = 0; round < 3; ++round) test_outstanding_operations();
  test_barrier_does_not_block();
  test_large_allreduce(100003);
  test_alltoall_of_mixed_sizes();
  return finish_test();
}
