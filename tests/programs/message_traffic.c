// Numbered messages between all pairs of ranks, checked for gaps, duplicates, reordering and content.
//   message_traffic MAX_SIZE [BLOCKED_RANK BACKLOG_COUNT]
// It runs in rounds until the file `stop` exists, and rank 0 appends each round's end time to `rounds`.
// BLOCKED_RANK stays out, and receives nothing until then, while every other rank has BACKLOG_COUNT messages
// of 64 KiB queued for it.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kBurstSize = 4, kBacklogMessageSize = 64 << 10, kStopTag = 1 << 20 };

static int rank;
static int rank_count;
static size_t max_size;
static int backlog_count;

// Writes the message with this number between the two ranks, and returns its size.
static int GenerateMessage(int source, int destination, uint64_t number, unsigned char* buffer) {
  uint64_t state = (number * 1000003 + source) * 1000003 + destination;
  state = (state ^ state >> 17) * 0x9e3779b97f4a7c15U;
  const size_t size = 1 + ((state >> 32) % max_size >> (state >> 24) % 12);
  for (size_t offset = 0; offset < size; offset += 64) {
    state = state * 6364136223846793005U + 1;
    memset(buffer + offset, (int)(state >> 56), size - offset < 64 ? size - offset : 64);
  }
  return (int)size;
}

static void Require(int condition, int source, uint64_t number) {
  if (condition) return;
  fprintf(stderr, "rank %d: message %llu from rank %d is wrong\n", rank, (unsigned long long)number, source);
  MPI_Abort(MPI_COMM_WORLD, 9);
}

// Returns whether rank 0 has marked this round as the last.
static int ExchangeRound(uint64_t round, int blocked_rank, unsigned char* buffers) {
  int is_last = rank == 0 && access("stop", F_OK) == 0;
  MPI_Request requests[rank_count * kBurstSize];
  unsigned char* received = buffers + (size_t)rank_count * kBurstSize * max_size;
  unsigned char* expected = received + max_size;
  for (int index = 0; index < rank_count * kBurstSize; ++index) {
    const int peer = index / kBurstSize;
    const uint64_t number = round * kBurstSize + index % kBurstSize;
    unsigned char* buffer = buffers + index * max_size;
    MPI_Isend(buffer, GenerateMessage(rank, peer, number, buffer), MPI_BYTE,
              peer == blocked_rank ? MPI_PROC_NULL : peer, (int)(number % kStopTag) + is_last * kStopTag,
              MPI_COMM_WORLD, &requests[index]);
  }
  for (int index = 0; index < rank_count * kBurstSize; ++index) {
    const int peer = index / kBurstSize;
    const uint64_t number = round * kBurstSize + index % kBurstSize;
    if (peer == blocked_rank) continue;
    MPI_Status status;
    int size;
    MPI_Recv(received, (int)max_size, MPI_BYTE, peer, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    MPI_Get_count(&status, MPI_BYTE, &size);
    Require(status.MPI_TAG % kStopTag == (int)(number % kStopTag) &&
                size == GenerateMessage(peer, rank, number, expected) &&
                memcmp(received, expected, size) == 0,
            peer, number);
    is_last |= status.MPI_TAG >= kStopTag;
  }
  MPI_Waitall(rank_count * kBurstSize, requests, MPI_STATUSES_IGNORE);
  return is_last;
}

static void ExchangeRounds(int blocked_rank) {
  unsigned char* buffers = malloc(((size_t)rank_count * kBurstSize + 2) * max_size);
  FILE* log = rank == 0 ? fopen("rounds", "w") : NULL;
  for (uint64_t round = 0; !ExchangeRound(round, blocked_rank, buffers); ++round) {
    if (log == NULL) continue;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    fprintf(log, "%ld.%09ld\n", (long)now.tv_sec, now.tv_nsec);
    fflush(log);
  }
  free(buffers);
}

static void ReceiveBacklog(unsigned char* buffer) {
  while (access("stop", F_OK) != 0) usleep(10000);
  for (int peer = 0; peer < rank_count; ++peer) {
    for (int number = 0; peer != rank && number < backlog_count; ++number) {
      MPI_Status status;
      MPI_Recv(buffer, kBacklogMessageSize, MPI_BYTE, peer, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
      Require(status.MPI_TAG == number, peer, number);
    }
  }
}

int main(int argc, char** argv) {
  static unsigned char backlog_message[kBacklogMessageSize];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  max_size = strtoul(argv[1], NULL, 10);
  const int blocked_rank = argc > 3 ? atoi(argv[2]) : -1;
  backlog_count = argc > 3 ? atoi(argv[3]) : 0;
  MPI_Request backlog[backlog_count + 1];
  if (rank == blocked_rank) {
    ReceiveBacklog(backlog_message);
  } else {
    for (int number = 0; number < backlog_count; ++number) {
      MPI_Isend(backlog_message, kBacklogMessageSize, MPI_BYTE, blocked_rank, number, MPI_COMM_WORLD,
                &backlog[number]);
    }
    ExchangeRounds(blocked_rank);
    MPI_Waitall(backlog_count, backlog, MPI_STATUSES_IGNORE);
  }
  MPI_Finalize();
  return 0;
}
