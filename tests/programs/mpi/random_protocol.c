// Usage: random_protocol SEED [kill]
// Rank 0 and its workers follow a random sequence of exchanges. A worker's state is a hash of all that it has
// received, and of each outcome that depends on timing. It reports both to rank 0, which checks that they
// continue its earlier reports, and prints the part that is the same in every run. With `kill`, rank 1 is
// killed once before each of its calls.
#include <signal.h>
#include <stdint.h>
#include <sys/stat.h>
#include <unistd.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

enum { kStepCount = 12, kLargeCount = 3000, kReportTag = 100 };
enum Form {
  kRecv,
  kProbe,
  kIprobe,
  kImprobe,
  kTest,
  kWaitany,
  kTestsome,
  kTestall,
  kCancel,
  kPersistent,
  kIbcast,
  kIallreduce,
  kAllreduce,
  kRing,
  kLarge,
  kFormCount
};

static int is_killed, point_count;
static uint32_t value_hash, timing_hash, outcome;

static uint32_t mix(uint32_t hash, uint32_t value) { return (hash ^ value) * 2654435761U + (hash >> 15) + 1; }

static void reach_point(void) {
  char marker[32];
  snprintf(marker, sizeof marker, "killed-%d", point_count++);
  if (is_killed && rank == 1 && mkdir(marker, 0700) == 0) raise(SIGKILL);
}

static void record_outcome(int value) { outcome = mix(outcome, value); }

static int count_failed_poll(int flag) {
  record_outcome(flag);
  if (!flag) usleep(100);
  return flag;
}

// Receives the messages with the tags 0 and 1 into `values`.
static void receive_pair(enum Form form, uint32_t* values) {
  MPI_Request requests[2];
  MPI_Status status;
  MPI_Message message;
  int flag, count, indices[2];
  if (form == kWaitany || form == kTestsome || form == kTestall) {
    for (int tag = 0; tag < 2; ++tag) MPI_Irecv(&values[tag], 1, MPI_UINT32_T, 0, tag, WORLD, &requests[tag]);
  }
  for (int index = 0; index < 2; ++index) {
    reach_point();
    if (form == kProbe) MPI_Probe(MPI_ANY_SOURCE, index, WORLD, &status);
    if (form == kIprobe) do
        MPI_Iprobe(0, index, WORLD, &flag, &status);
      while (!count_failed_poll(flag));
    if (form == kCancel) {
      MPI_Irecv(&values[index], 1, MPI_UINT32_T, 0, index, WORLD, &requests[0]);
      MPI_Cancel(&requests[0]);
      reach_point();
      MPI_Wait(&requests[0], &status);
      MPI_Test_cancelled(&status, &flag);
      record_outcome(flag);
      if (flag) MPI_Recv(&values[index], 1, MPI_UINT32_T, 0, index, WORLD, &status);
    } else if (form == kImprobe) {
      do MPI_Improbe(0, index, WORLD, &flag, &message, &status);
      while (!count_failed_poll(flag));
      reach_point();
      MPI_Mrecv(&values[index], 1, MPI_UINT32_T, &message, &status);
    } else if (form == kTest || form == kPersistent) {
      (form == kTest ? MPI_Irecv : MPI_Recv_init)(&values[index], 1, MPI_UINT32_T, 0, index, WORLD,
                                                  &requests[0]);
      if (form == kPersistent) MPI_Start(&requests[0]);
      do MPI_Test(&requests[0], &flag, &status);
      while (!count_failed_poll(flag));
      if (form == kPersistent) MPI_Request_free(&requests[0]);
    } else if (form == kWaitany) {
      MPI_Waitany(2, requests, &indices[0], &status);
      record_outcome(indices[0]);
    } else if (form == kTestsome) {
      do MPI_Testsome(2, requests, &count, indices, MPI_STATUSES_IGNORE);
      while (!count_failed_poll(count));
    } else if (form == kTestall) {
      do MPI_Testall(2, requests, &flag, MPI_STATUSES_IGNORE);
      while (!count_failed_poll(flag));
    } else {
      reach_point();
      MPI_Recv(&values[index], 1, MPI_UINT32_T, 0, form == kRecv ? MPI_ANY_TAG : index, WORLD, &status);
    }
  }
}

// Every rank takes part in these.
static void exchange_values(enum Form form, uint32_t* values) {
  static uint32_t large_values[kLargeCount];
  MPI_Request request = MPI_REQUEST_NULL;
  reach_point();
  if (rank != 0) values[0] = value_hash;
  if (form == kIbcast) MPI_Ibcast(values, 2, MPI_UINT32_T, 0, WORLD, &request);
  if (form == kIallreduce) MPI_Iallreduce(MPI_IN_PLACE, values, 2, MPI_UINT32_T, MPI_BXOR, WORLD, &request);
  if (form == kAllreduce) MPI_Allreduce(MPI_IN_PLACE, values, 2, MPI_UINT32_T, MPI_SUM, WORLD);
  if (form == kRing) {
    MPI_Sendrecv_replace(values, 2, MPI_UINT32_T, (rank + 1) % size, 2, (rank + size - 1) % size, 2, WORLD,
                         MPI_STATUS_IGNORE);
  }
  if (form == kLarge) {
    for (int index = 0; index < kLargeCount; ++index) large_values[index] = mix(values[0], index);
    MPI_Allreduce(MPI_IN_PLACE, large_values, kLargeCount, MPI_UINT32_T, MPI_BXOR, WORLD);
    values[0] = large_values[kLargeCount - 1];
  }
  reach_point();
  for (int flag = 0; !flag; count_failed_poll(flag)) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
}

static void send_report(int is_synchronous) {
  timing_hash = mix(timing_hash, outcome);
  const uint32_t report[] = {value_hash, timing_hash, outcome};
  MPI_Request request;
  reach_point();
  (is_synchronous ? MPI_Issend : MPI_Isend)(report, 3, MPI_UINT32_T, 0, kReportTag, WORLD, &request);
  reach_point();
  for (int flag = 0; !flag; count_failed_poll(flag)) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
}

static void check_reports(void) {
  static uint32_t timing_hashes[16];
  for (int worker = 1; worker < size; ++worker) {
    uint32_t report[3];
    MPI_Recv(report, 3, MPI_UINT32_T, worker, kReportTag, WORLD, MPI_STATUS_IGNORE);
    CHECK(report[1] == mix(timing_hashes[worker], report[2]));
    timing_hashes[worker] = report[1];
    printf("%d %u\n", worker, report[0]);
  }
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  uint32_t random_state = strtoul(argv[1], NULL, 10);
  is_killed = argc > 2;
  for (int step = 0; step < kStepCount; ++step) {
    random_state = mix(random_state, step);
    const uint32_t choice = random_state >> 8;
    const enum Form form = choice % kFormCount;
    uint32_t values[] = {mix(random_state, 1), mix(random_state, 2)};
    if (form >= kIbcast) {
      exchange_values(form, values);
    } else if (rank != 0) {
      values[0] = values[1] = 0;
      receive_pair(form, values);
    }
    for (int index = 0; index < 2 * (size - 1) && form < kIbcast && rank == 0; ++index) {
      const int tag = (index ^ choice >> 8) % 2;
      usleep(choice >> 10 & 0x3ff);
      MPI_Send(&values[tag], 1, MPI_UINT32_T, 1 + index / 2, tag, WORLD);
    }
    value_hash = mix(mix(value_hash, values[0]), values[1]);
    if ((choice >> 20) % 3 == 0 && step + 1 < kStepCount) continue;
    rank == 0 ? check_reports() : send_report(choice >> 9 & 1);
  }
  reach_point();
  return MPI_Finalize();
}
