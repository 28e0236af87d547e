// Every rank creates the file notices-RANK when it is ready, and appends the rank and the time of each death
// that interrupts its receive from MPI_ANY_SOURCE. The survivors then exchange a message.
//   death_notices DEATH_COUNT
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kMaxRankCount = 4096, kNeighborDistance = 6 };

static int rank;
static int rank_count;
static int is_dead[kMaxRankCount];

static void ExchangeWithSurvivors(int tag) {
  for (int peer = 0; peer < rank_count; ++peer) {
    int value = -1;
    if (is_dead[peer] || abs(peer - rank) > kNeighborDistance) continue;
    MPI_Sendrecv(&rank, 1, MPI_INT, peer, tag, &value, 1, MPI_INT, peer, tag, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    if (value != peer) MPI_Abort(MPI_COMM_WORLD, 9);
  }
}

// Returns the number of deaths so far.
static int WaitForDeaths(FILE* log) {
  int error_class;
  MPI_Error_class(MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
                  &error_class);
  if (error_class != MPIX_ERR_PROC_FAILED) MPI_Abort(MPI_COMM_WORLD, 9);
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  MPI_Group world;
  MPI_Group failed;
  int death_count;
  MPIX_Comm_failure_ack(MPI_COMM_WORLD);
  MPIX_Comm_failure_get_acked(MPI_COMM_WORLD, &failed);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_size(failed, &death_count);
  for (int index = 0; index < death_count; ++index) {
    int peer;
    MPI_Group_translate_ranks(failed, 1, &index, world, &peer);
    if (!is_dead[peer]) fprintf(log, "%d %ld.%09ld\n", peer, (long)now.tv_sec, now.tv_nsec);
    is_dead[peer] = 1;
  }
  fflush(log);
  return death_count;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  ExchangeWithSurvivors(0);
  char name[32];
  snprintf(name, sizeof name, "notices-%d", rank);
  FILE* log = fopen(name, "w");
  while (WaitForDeaths(log) < atoi(argv[1])) continue;
  ExchangeWithSurvivors(2);
  MPI_Finalize();
  return 0;
}
