/* The short paths of small messages. The workers are 32-bit stand-ins at one site with shared memory. */
#include "check.h"

enum { kMessageSize = 512, kWindowMessageCount = (8 << 20) / (kMessageSize + 128) };
enum { kBulkTag, kMatchedTag, kCoveredTag, kCancelledTag, kSignalTag };

static MPI_Comm workers;

/* Such a send ends when it is matched, or when receives of earlier messages have reopened the window. */
static void test_sends_beyond_the_window(void) {
  static char bytes[kMessageSize];
  MPI_Request requests[kCancelledTag + 1];
  int flag, is_cancelled = 0;
  if (rank == 1) {
    for (int index = 0; index <= kWindowMessageCount; ++index) {
      MPI_Isend(bytes, kMessageSize, MPI_CHAR, 2, kBulkTag, MPI_COMM_WORLD, &requests[kBulkTag]);
      MPI_Request_free(&requests[kBulkTag]);
    }
    for (int tag = kMatchedTag; tag <= kCancelledTag; ++tag)
      MPI_Isend(bytes, kMessageSize, MPI_CHAR, 2, tag, MPI_COMM_WORLD, &requests[tag]);
    MPI_Wait(&requests[kMatchedTag], MPI_STATUS_IGNORE);
    MPI_Test(&requests[kCoveredTag], &flag, MPI_STATUS_IGNORE);
    CHECK(!flag);
    MPI_Status status;
    MPI_Cancel(&requests[kCancelledTag]);
    MPI_Wait(&requests[kCancelledTag], &status);
    MPI_Test_cancelled(&status, &is_cancelled);
    MPI_Send(&is_cancelled, 1, MPI_INT, 2, kSignalTag, MPI_COMM_WORLD);
    MPI_Wait(&requests[kCoveredTag], MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 2, kSignalTag, MPI_COMM_WORLD);
  } else if (rank == 2) {
    MPI_Recv(bytes, kMessageSize, MPI_CHAR, 1, kMatchedTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(&is_cancelled, 1, MPI_INT, 1, kSignalTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; index <= kWindowMessageCount; ++index)
      MPI_Recv(bytes, kMessageSize, MPI_CHAR, 1, kBulkTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(NULL, 0, MPI_INT, 1, kSignalTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(bytes, kMessageSize, MPI_CHAR, 1, kCoveredTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Iprobe(1, kCancelledTag, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
    CHECK(flag == !is_cancelled);
  }
}

static void test_broadcast_sizes(void) {
  enum { kCapacity = 100000 };
  static int values[kCapacity];
  const int counts[] = {0, 1, 1024, 1025, kCapacity};
  for (int root = 0; root < size - 1; ++root) {
    for (int index = 0; index < 5; ++index) {
      const int is_root = rank == root + 1, count = counts[index];
      for (int position = 0; position < kCapacity; ++position)
        values[position] = is_root ? position + root : -1;
      MPI_Bcast(values, is_root ? count : kCapacity, MPI_INT, root, workers);
      for (int position = 0; position < kCapacity && !is_root; ++position)
        CHECK(values[position] == (position < count ? position + root : -1));
    }
  }
}

/* Small and large operands take different paths. */
static void test_reduction_order(void) {
  enum { kLargeCount = 100 };
  double values[kLargeCount], expected[kLargeCount], result;
  for (int index = 0; index < kLargeCount; ++index)
    values[index] = (rank % 3 == 1 ? 1e15 : -1.0) / (rank + 2);
  MPI_Allreduce(values, expected, kLargeCount, MPI_DOUBLE, MPI_SUM, workers);
  MPI_Allreduce(values, &result, 1, MPI_DOUBLE, MPI_SUM, workers);
  CHECK(result == expected[0]);
  for (int root = 0; root < size - 1; ++root) {
    result = 0;
    MPI_Reduce(values, &result, 1, MPI_DOUBLE, MPI_SUM, root, workers);
    CHECK(rank != root + 1 || result == expected[0]);
  }
}

static void test_refusals_reach_every_rank(void) {
  for (int wide_rank = 1; wide_rank < size; ++wide_rank) {
    long value = rank == wide_rank ? (long)(1LL << 40) : rank, result = 0;
    CHECK(MPI_Allreduce(&value, &result, 1, MPI_LONG, MPI_MIN, workers) == MPI_ERR_CONVERSION && result == 0);
    const int error_code = MPI_Reduce(&value, &result, 1, MPI_LONG, MPI_MIN, 0, workers);
    CHECK(error_code == (rank == 1 || rank == wide_rank ? MPI_ERR_CONVERSION : MPI_SUCCESS));
    CHECK(MPI_Bcast(&value, 1, MPI_LONG, wide_rank - 1, workers) == MPI_ERR_CONVERSION);
    value = rank;
    MPI_Allreduce(&value, &result, 1, MPI_LONG, MPI_SUM, workers);
    CHECK(result == size * (size - 1) / 2);
  }
}

static void test_count_mismatch_is_no_conversion_error(void) {
  double values[2] = {1, 2}, results[2];
  const int error_code = MPI_Allreduce(values, results, rank == 1 ? 1 : 2, MPI_DOUBLE, MPI_SUM, workers);
  CHECK(size < 3 || error_code == MPI_ERR_COUNT || error_code == MPI_ERR_TRUNCATE);
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  test_sends_beyond_the_window();
  MPI_Comm_split(MPI_COMM_WORLD, rank == 0 ? MPI_UNDEFINED : 0, 0, &workers);
  if (rank != 0) {
    test_broadcast_sizes();
    test_reduction_order();
    test_refusals_reach_every_rank();
    test_count_mismatch_is_no_conversion_error();
  }
  return finish_test();
}
