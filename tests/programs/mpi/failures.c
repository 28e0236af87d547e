/* Process failures. The first argument selects the scenario. Needs at least 5 ranks. */
#include <signal.h>
#include <unistd.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

static int count_members(MPI_Group group) {
  int count;
  MPI_Group_size(group, &count);
  MPI_Group_free(&group);
  return count;
}

/* Every rank's agreement has returned before `victim` dies, so no earlier call sees the failure. */
static void kill_rank(int victim) {
  int flag = 1;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  CHECK(MPIX_Comm_agree(WORLD, &flag) == MPI_SUCCESS);
  if (rank == victim) raise(SIGKILL);
}

static void test_notification(void) {
  const int victim = size - 1;
  int value, flag, count;
  MPI_Group failed;
  MPI_Request request;
  MPI_Status status;
  MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 1, WORLD, &request);
  kill_rank(victim);
  CHECK(MPI_Wait(&request, &status) == MPIX_ERR_PROC_FAILED_PENDING && request != MPI_REQUEST_NULL);
  CHECK(MPI_Recv(&flag, 1, MPI_INT, MPI_ANY_SOURCE, 2, WORLD, &status) == MPIX_ERR_PROC_FAILED);
  CHECK(MPI_Iprobe(MPI_ANY_SOURCE, 2, WORLD, &flag, &status) == MPIX_ERR_PROC_FAILED);
  CHECK(MPI_Recv(&flag, 1, MPI_INT, victim, 2, WORLD, &status) == MPIX_ERR_PROC_FAILED);
  CHECK(MPI_Send(&flag, 1, MPI_INT, victim, 2, WORLD) == MPIX_ERR_PROC_FAILED);
  CHECK(MPI_Barrier(WORLD) == MPIX_ERR_PROC_FAILED);
  flag = rank == 1 ? 5 : 7;
  CHECK(MPIX_Comm_agree(WORLD, &flag) == MPIX_ERR_PROC_FAILED && flag == 5);

  MPIX_Comm_failure_get_acked(WORLD, &failed);
  CHECK(count_members(failed) == 0);
  MPIX_Comm_get_failed(WORLD, &failed);
  CHECK(count_members(failed) == 1);
  MPIX_Comm_ack_failed(WORLD, 0, &count);
  CHECK(count == 0);
  MPIX_Comm_failure_ack(WORLD);
  MPIX_Comm_failure_get_acked(WORLD, &failed);
  CHECK(count_members(failed) == 1);
  CHECK(MPIX_Comm_agree(WORLD, &flag) == MPI_SUCCESS);
  CHECK(MPI_Send(&rank, 1, MPI_INT, (rank + 1) % victim, 1, WORLD) == MPI_SUCCESS);
  CHECK(MPI_Wait(&request, &status) == MPI_SUCCESS && value == (rank + victim - 1) % victim);
}

/* Rank 1 sees the failure; the others wait for messages that never come, until it revokes. */
static void test_revocation(void) {
  int value, flag;
  MPI_Comm survivors;
  kill_rank(2);
  if (rank == 1) {
    CHECK(MPI_Ssend(&rank, 1, MPI_INT, 2, 0, WORLD) == MPIX_ERR_PROC_FAILED);
    MPIX_Comm_revoke(WORLD);
  } else if (rank == 3) {
    CHECK(MPI_Ssend(&rank, 1, MPI_INT, 0, 0, WORLD) == MPIX_ERR_REVOKED);
  } else {
    CHECK(MPI_Recv(&value, 1, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE) == MPIX_ERR_REVOKED);
  }
  MPIX_Comm_is_revoked(WORLD, &flag);
  CHECK(flag && MPI_Barrier(WORLD) == MPIX_ERR_REVOKED);
  CHECK(MPIX_Comm_shrink(WORLD, &survivors) == MPI_SUCCESS);
  CHECK(MPI_Allreduce(&rank, &value, 1, MPI_INT, MPI_SUM, survivors) == MPI_SUCCESS);
  CHECK(value == size * (size - 1) / 2 - 2);
}

/* A send may cross a revocation. Its receiver then gets an error, as does each later call of the sender. */
static void test_crossing_send(void) {
  int value = 0;
  MPI_Comm comm;
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(WORLD, &comm);
  kill_rank(2);
  if (rank == 0) {
    MPIX_Comm_revoke(comm);
    CHECK(MPI_Sendrecv_replace(&value, 1, MPI_INT, 1, 0, 1, 0, WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    CHECK(MPI_Recv(&value, 1, MPI_INT, 1, 0, comm, MPI_STATUS_IGNORE) == MPIX_ERR_REVOKED && value == 0);
  } else if (rank == 1) {
    CHECK(MPI_Recv(&value, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    CHECK(MPI_Send(&rank, 1, MPI_INT, 0, 0, comm) == MPI_SUCCESS);
    CHECK(MPI_Send(&rank, 1, MPI_INT, 0, 0, comm) == MPIX_ERR_REVOKED);
    CHECK(MPI_Send(&value, 1, MPI_INT, 0, 0, WORLD) == MPI_SUCCESS);
  }
}

/* The lowest ranks, which coordinate the agreements, die one after another during collective operations. */
static void test_repeated_shrinking(void) {
  MPI_Comm comm = WORLD;
  int comm_size = size;
  kill_rank(-1);
  for (int round = 0; comm_size > size - 3; ++round) {
    int one = 1, sum = 0;
    if (rank < 3 && round == 2 * rank + 1) raise(SIGKILL);
    int is_successful = MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comm) == MPI_SUCCESS;
    CHECK(!is_successful || sum == comm_size);
    MPIX_Comm_agree(comm, &is_successful);
    if (is_successful) continue;
    MPIX_Comm_revoke(comm);
    CHECK(MPIX_Comm_shrink(comm, &comm) == MPI_SUCCESS);
    MPI_Comm_size(comm, &comm_size);
  }
  CHECK(comm_size == size - 3);
  MPI_Comm_rank(comm, &rank);
}

/* Returns whether every call succeeded. The sizes include eager messages and messages beyond the window. */
static int run_checked_round(MPI_Comm comm, int round) {
  enum { kMaxCount = 2200000 };
  static int values[kMaxCount];
  const int count = round % 7 == 6 ? kMaxCount : round % 3 * 30000 + 1;
  int comm_rank, comm_size, sum, ranks[64];
  MPI_Comm_rank(comm, &comm_rank);
  MPI_Comm_size(comm, &comm_size);
  const int previous = (comm_rank + comm_size - 1) % comm_size;
  values[count - 1] = comm_rank;
  if (MPI_Sendrecv_replace(values, count, MPI_INT, (comm_rank + 1) % comm_size, 0, MPI_ANY_SOURCE, 0, comm,
                           MPI_STATUS_IGNORE))
    return 0;
  CHECK(values[count - 1] == previous);
  values[count - 1] = comm_rank;
  if (MPI_Bcast(values, count, MPI_INT, round % comm_size, comm)) return 0;
  CHECK(values[count - 1] == round % comm_size);
  if (MPI_Allgather(&comm_rank, 1, MPI_INT, ranks, 1, MPI_INT, comm)) return 0;
  if (MPI_Scan(&comm_rank, &sum, 1, MPI_INT, MPI_SUM, comm)) return 0;
  CHECK(ranks[previous] == previous && sum == comm_rank * (comm_rank + 1) / 2);
  return 1;
}

/* A timer kills each even rank at an arbitrary point, also during the recovery from another death. */
static void test_asynchronous_deaths(void) {
  MPI_Comm comm = WORLD;
  int comm_size = size;
  kill_rank(-1);
  if (rank % 2 == 0) ualarm(1000 + getpid() * 7919U % 300000, 0);
  for (int round = 0; comm_size > size / 2; ++round) {
    int is_successful = run_checked_round(comm, round);
    if (!is_successful) MPIX_Comm_revoke(comm);
    MPIX_Comm_agree(comm, &is_successful);
    if (is_successful) continue;
    CHECK(MPIX_Comm_shrink(comm, &comm) == MPI_SUCCESS);
    MPI_Comm_size(comm, &comm_size);
  }
  MPI_Comm_rank(comm, &rank);
}

/* Only rank 0 handles errors. The other ranks never need the dead one, so they go on. */
static void test_tolerant_master(void) {
  int value = 0;
  if (rank == size - 1) MPI_Abort(MPI_COMM_SELF, 1);
  if (rank != 0) {
    MPI_Recv(&value, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    return;
  }
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  CHECK(MPI_Recv(&value, 1, MPI_INT, size - 1, 0, WORLD, MPI_STATUS_IGNORE) == MPIX_ERR_PROC_FAILED);
  sleep(5); /* Longer than ranks with fatal handlers take to end a job. */
  for (int worker = 1; worker < size - 1; ++worker)
    CHECK(MPI_Ssend(&value, 1, MPI_INT, worker, 0, WORLD) == MPI_SUCCESS);
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  const char* scenario = argv[1];
  if (strcmp(scenario, "notification") == 0) {
    test_notification();
  } else if (strcmp(scenario, "revocation") == 0) {
    test_revocation();
  } else if (strcmp(scenario, "crossing_send") == 0) {
    test_crossing_send();
  } else if (strcmp(scenario, "repeated_shrinking") == 0) {
    test_repeated_shrinking();
  } else if (strcmp(scenario, "asynchronous_deaths") == 0) {
    test_asynchronous_deaths();
  } else if (strcmp(scenario, "tolerant_master") == 0) {
    test_tolerant_master();
  } else if (rank == size - 1) {
    if (strcmp(scenario, "abort") == 0) MPI_Abort(WORLD, 42);
    raise(SIGKILL);
  } else if (strcmp(scenario, "fatal_barrier") == 0) {
    MPI_Barrier(WORLD);
  } else {
    for (;;) pause();
  }
  return finish_test();
}
