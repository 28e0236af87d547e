// Measures messaging inside one site with any MPI, checks every message, and prints one JSON object.
//   message_rates pair    two ranks: 8-byte latency, 1 MiB ping-pong and 1 MiB streaming bandwidth
//   message_rates host    the microseconds of collective operations and, with two ranks, of small sends
//   message_rates ring    any number of ranks: the time for a token to visit all of them
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kLargeSize = 1 << 20, kWindowSize = 16, kRequestCount = 100000, kSampleCount = 21 };
static const double kSampleSeconds = 0.02;

static int rank;
static int rank_count;
static uint64_t* send_buffer;
static uint64_t* receive_buffer;
static uint64_t sequence;

static void StampMessage(size_t size) { send_buffer[0] = send_buffer[size / 8 - 1] = sequence; }

static void CheckMessage(size_t size) {
  if (receive_buffer[0] == sequence && receive_buffer[size / 8 - 1] == sequence) return;
  fprintf(stderr, "rank %d: message %llu is wrong\n", rank, (unsigned long long)sequence);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

// With two ranks this is a ping-pong.
static void PassAroundRing(size_t size) {
  const int next = (rank + 1) % rank_count;
  const int previous = (rank + rank_count - 1) % rank_count;
  ++sequence;
  StampMessage(size);
  if (rank == 0) MPI_Send(send_buffer, (int)size, MPI_BYTE, next, 0, MPI_COMM_WORLD);
  MPI_Recv(receive_buffer, (int)size, MPI_BYTE, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank != 0) MPI_Send(send_buffer, (int)size, MPI_BYTE, next, 0, MPI_COMM_WORLD);
  CheckMessage(size);
}

// Like osu_bw, it uses one buffer for the whole window.
static void StreamWindow(size_t size) {
  MPI_Request requests[kWindowSize];
  ++sequence;
  StampMessage(size);
  for (int index = 0; index < kWindowSize; ++index) {
    if (rank == 0) {
      MPI_Isend(send_buffer, (int)size, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[index]);
    } else {
      MPI_Irecv(receive_buffer, (int)size, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[index]);
    }
  }
  MPI_Waitall(kWindowSize, requests, MPI_STATUSES_IGNORE);
  if (rank == 0) {
    MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    CheckMessage(size);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  }
}

static void WaitForManySends(size_t size) {
  static MPI_Request requests[kRequestCount];
  ++sequence;
  StampMessage(size);
  for (int index = 0; index < kRequestCount && rank == 1; ++index) {
    MPI_Isend(send_buffer, (int)size, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[index]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) MPI_Waitall(kRequestCount, requests, MPI_STATUSES_IGNORE);
  for (int index = 0; index < kRequestCount && rank == 0; ++index) {
    MPI_Recv(receive_buffer, (int)size, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CheckMessage(size);
  }
}

static void RunBarrier(size_t size) {
  (void)size;
  MPI_Barrier(MPI_COMM_WORLD);
}

static void RunNonblockingBarrier(size_t size) {
  (void)size;
  MPI_Request request;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// The root changes, so that no rank can run ahead.
static void RunBroadcast(size_t size) {
  const int root = (int)(++sequence % rank_count);
  StampMessage(size);
  MPI_Bcast(rank == root ? send_buffer : receive_buffer, (int)size / 8, MPI_UINT64_T, root, MPI_COMM_WORLD);
  if (rank != root) CheckMessage(size);
}

static void RunAllreduce(size_t size) {
  ++sequence;
  StampMessage(size);
  MPI_Allreduce(send_buffer, receive_buffer, (int)size / 8, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  receive_buffer[0] /= rank_count;
  if (size > 8) receive_buffer[size / 8 - 1] /= rank_count;
  CheckMessage(size);
}

static void RunReduce(size_t size) {
  const int root = (int)(++sequence % rank_count);
  StampMessage(size);
  MPI_Reduce(send_buffer, receive_buffer, (int)size / 8, MPI_UINT64_T, MPI_MAX, root, MPI_COMM_WORLD);
  if (rank == root) CheckMessage(size);
}

static void RunGather(size_t size) {
  const int root = (int)(++sequence % rank_count), count = (int)size / 8;
  StampMessage(size);
  MPI_Gather(send_buffer, count, MPI_UINT64_T, receive_buffer, count, MPI_UINT64_T, root, MPI_COMM_WORLD);
  if (rank == root) CheckMessage(size * rank_count);
}

static void RunScatter(size_t size) {
  const int root = (int)(++sequence % rank_count), count = (int)size / 8;
  for (int peer = 1; peer <= rank_count; ++peer) StampMessage(size * peer);
  MPI_Scatter(send_buffer, count, MPI_UINT64_T, receive_buffer, count, MPI_UINT64_T, root, MPI_COMM_WORLD);
  CheckMessage(size);
}

static void RunAllgather(size_t size) {
  ++sequence;
  StampMessage(size);
  MPI_Allgather(send_buffer, (int)size / 8, MPI_UINT64_T, receive_buffer, (int)size / 8, MPI_UINT64_T,
                MPI_COMM_WORLD);
  CheckMessage(size * rank_count);
}

static void RunAlltoall(size_t size) {
  ++sequence;
  for (int peer = 1; peer <= rank_count; ++peer) StampMessage(size * peer);
  MPI_Alltoall(send_buffer, (int)size / 8, MPI_UINT64_T, receive_buffer, (int)size / 8, MPI_UINT64_T,
               MPI_COMM_WORLD);
  CheckMessage(size * rank_count);
}

static int CompareDoubles(const void* left, const void* right) {
  return (*(const double*)left > *(const double*)right) - (*(const double*)left < *(const double*)right);
}

static double TimeCalls(void (*function)(size_t), size_t size, int call_count) {
  const double start_time = MPI_Wtime();
  for (int call = 0; call < call_count; ++call) function(size);
  double seconds = MPI_Wtime() - start_time;
  MPI_Bcast(&seconds, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  return seconds;
}

// Returns the median over the samples of the mean seconds per call.
static double MeasureCall(void (*function)(size_t), size_t size) {
  TimeCalls(function, size, 4);
  int call_count = 1;
  while (TimeCalls(function, size, call_count) < kSampleSeconds) call_count *= 2;
  double samples[kSampleCount];
  for (int index = 0; index < kSampleCount; ++index) samples[index] = TimeCalls(function, size, call_count);
  qsort(samples, kSampleCount, sizeof samples[0], CompareDoubles);
  return samples[kSampleCount / 2] / call_count;
}

static void MeasureHost(void) {
  const struct {
    const char* name;
    void (*function)(size_t);
    size_t size;
    int needs_pair;
  } cases[] = {{"barrier", RunBarrier, 0, 0},
               {"ibarrier", RunNonblockingBarrier, 0, 0},
               {"bcast_8", RunBroadcast, 8, 0},
               {"bcast_1m", RunBroadcast, kLargeSize, 0},
               {"allreduce_8", RunAllreduce, 8, 0},
               {"allreduce_1m", RunAllreduce, kLargeSize, 0},
               {"reduce_8", RunReduce, 8, 0},
               {"gather_8", RunGather, 8, 0},
               {"scatter_8", RunScatter, 8, 0},
               {"allgather_8", RunAllgather, 8, 0},
               {"alltoall_8", RunAlltoall, 8, 0},
               {"stream_16x4k", StreamWindow, 4096, 1},
               {"waitall_100000", WaitForManySends, 8, 1}};
  for (size_t index = 0; index < sizeof cases / sizeof cases[0]; ++index) {
    if (cases[index].needs_pair && rank_count != 2) continue;
    const double seconds = MeasureCall(cases[index].function, cases[index].size);
    if (rank == 0) printf("%s\"%s_us\": %.3f", index == 0 ? "{" : ", ", cases[index].name, seconds * 1e6);
  }
  if (rank == 0) puts("}");
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  send_buffer = memset(aligned_alloc(4096, kLargeSize), 1, kLargeSize);
  receive_buffer = memset(aligned_alloc(4096, kLargeSize), 2, kLargeSize);
  const double round_microseconds = MeasureCall(PassAroundRing, 8) * 1e6;
  if (argc == 2 && strcmp(argv[1], "pair") == 0 && rank_count == 2) {
    const double ping_pong_rate = 2e-6 * kLargeSize / MeasureCall(PassAroundRing, kLargeSize);
    const double stream_rate = 1e-6 * kWindowSize * kLargeSize / MeasureCall(StreamWindow, kLargeSize);
    if (rank == 0) {
      printf("{\"latency_us\": %.3f, \"ping_pong_mb_s\": %.0f, \"stream_mb_s\": %.0f}\n",
             round_microseconds / 2, ping_pong_rate, stream_rate);
    }
  } else if (argc == 2 && strcmp(argv[1], "host") == 0) {
    MeasureHost();
  } else if (rank == 0) {
    printf("{\"oversubscribed_hop_us\": %.3f}\n", round_microseconds / rank_count);
  }
  MPI_Finalize();
  return 0;
}
