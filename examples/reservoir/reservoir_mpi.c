/* A master-worker program in plain MPI. A message's tag is the member's index. */
#include <mpi.h>

#include "reservoir.h"

enum { kStopTag = kMemberCount, kResultLength = 1 + kHourCount };

/* Sends the next member to `worker`, or tells it to stop. */
static void send_work(int worker, int* next_member) {
  const double recession_rate = get_recession_rate(*next_member);
  const int tag = *next_member < kMemberCount ? (*next_member)++ : kStopTag;
  MPI_Send(&recession_rate, 1, MPI_DOUBLE, worker, tag, MPI_COMM_WORLD);
}

static void run_master(int worker_count) {
  highest_peak highest = {0, 0};
  int next_member = 0;
  for (int worker = 1; worker <= worker_count; ++worker) send_work(worker, &next_member);
  for (int result_count = 0; result_count < kMemberCount; ++result_count) {
    hydrograph result;
    MPI_Status status;
    MPI_Recv(&result, kResultLength, MPI_DOUBLE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    record_peak(&highest, status.MPI_TAG, result.peak);
    send_work(status.MPI_SOURCE, &next_member);
  }
  print_peak(&highest);
}

static void run_worker(void) {
  for (;;) {
    double recession_rate;
    hydrograph result;
    MPI_Status status;
    MPI_Recv(&recession_rate, 1, MPI_DOUBLE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (status.MPI_TAG == kStopTag) return;
    route_storm(recession_rate, &result);
    MPI_Send(&result, kResultLength, MPI_DOUBLE, 0, status.MPI_TAG, MPI_COMM_WORLD);
  }
}

int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (size < 2) {
    fputs("reservoir_mpi needs at least 2 ranks\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  if (rank == 0) {
    run_master(size - 1);
  } else {
    run_worker();
  }
  MPI_Finalize();
  return 0;
}
