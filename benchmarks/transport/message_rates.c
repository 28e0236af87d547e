// Measures messaging inside one site with any MPI, checks every message, and prints one JSON object.
//   message_rates pair    two ranks: 8-byte latency, 1 MiB ping-pong and 1 MiB streaming bandwidth
//   message_rates ring    any number of ranks: the time for a token to visit all of them
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kLargeSize = 1 << 20, kWindowSize = 16, kSampleCount = 21 };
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
  } else if (rank == 0) {
    printf("{\"oversubscribed_hop_us\": %.3f}\n", round_microseconds / rank_count);
  }
  MPI_Finalize();
  return 0;
}
