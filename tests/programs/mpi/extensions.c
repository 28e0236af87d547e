/* What metacomm defines beyond the standard. The sites are x86 (with rank 0), legacy (ppc32) and arm. */
#include <limits.h>
#include <metacomm.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

static const long kWideValue = (1L << 32) + 5;
static int is_legacy, legacy_rank;

static int has_error_text(int error_code, const char* expected) {
  char text[MPI_MAX_ERROR_STRING];
  int length;
  MPI_Error_string(error_code, text, &length);
  return strstr(text, expected) != NULL;
}

static void test_refused_message_is_consumed(void) {
  long values[2] = {7, kWideValue};
  MPI_Status status;
  if (rank == 0) {
    MPI_Send(values, 2, MPI_LONG, legacy_rank, INT_MAX, WORLD);
    MPI_Send(values, 1, MPI_LONG, legacy_rank, 2, WORLD);
  } else if (rank == legacy_rank) {
    CHECK(MPI_Send(values, 2, MPI_LONG, 0, 0, WORLD) == MPI_ERR_CONVERSION);
    values[0] = values[1] = -1;
    CHECK(MPI_Recv(values, 2, MPI_LONG, 0, MPI_ANY_TAG, WORLD, &status) == MPI_ERR_CONVERSION);
    CHECK(status.MPI_TAG == INT_MAX && values[0] == -1 && values[1] == -1);
    CHECK(has_error_text(MPI_ERR_CONVERSION, "4294967301"));
    CHECK(MPI_Recv(values, 2, MPI_LONG, 0, MPI_ANY_TAG, WORLD, &status) == MPI_SUCCESS);
    CHECK(status.MPI_TAG == 2 && values[0] == 7 && get_count(&status, MPI_LONG) == 1);
  }
}

static void test_record_type(void) {
  struct Reading {
    char code;
    long counts[2];
  } reading = {'a', {1, kWideValue}};
  const mc_field fields[] = {{"code", offsetof(struct Reading, code), MPI_CHAR, 1},
                             {"counts", offsetof(struct Reading, counts), MPI_LONG, 2}};
  MPI_Datatype type;
  CHECK(mc_create_record_type(sizeof reading, fields, 2, &type) == MC_SUCCESS);
  if (rank != 0) reading.counts[1] = 0;
  const int error_code = MPI_Bcast(&reading, 1, type, 0, WORLD);
  CHECK(is_legacy ? has_error_text(error_code, "counts[1]") : reading.counts[1] == kWideValue);
  MPI_Type_free(&type);
}

static void test_mismatched_types(void) {
  double real = 1;
  int integer = 0;
  if (rank == 0) MPI_Send(&real, 1, MPI_DOUBLE, legacy_rank, 0, WORLD);
  if (rank == legacy_rank)
    CHECK(MPI_Recv(&integer, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE) == MPI_ERR_TYPE);
  /* Foreign bytes must not be read as if they were this host's. */
  if (rank == legacy_rank) MPI_Send(&real, 1, MPI_DOUBLE, 0, 0, WORLD);
  if (rank == 0)
    CHECK(MPI_Recv(&real, 8, MPI_BYTE, legacy_rank, 0, WORLD, MPI_STATUS_IGNORE) == MPI_ERR_CONVERSION);
}

static void test_refused_unpack(void) {
  char packed[64];
  long values[2] = {kWideValue, 3};
  int position = 0, size;
  MPI_Pack_size(2, MPI_LONG, WORLD, &size);
  if (rank == 0) MPI_Pack(values, 2, MPI_LONG, packed, size, &position, WORLD);
  MPI_Bcast(packed, size, MPI_PACKED, 0, WORLD);
  position = 0;
  values[0] = values[1] = 0;
  const int error_code = MPI_Unpack(packed, size, &position, &values[0], 1, MPI_LONG, WORLD);
  CHECK(is_legacy ? error_code == MPI_ERR_CONVERSION && values[0] == 0 : values[0] == kWideValue);
  CHECK(MPI_Unpack(packed, size, &position, &values[1], 1, MPI_LONG, WORLD) == MPI_SUCCESS);
  CHECK(values[1] == 3);
  CHECK(MPI_Unpack(packed, size, &position, &values[1], 1, MPI_LONG, WORLD) == MPI_ERR_TRUNCATE);
}

static void test_collectives_never_narrow(void) {
  long value = rank == 0 ? kWideValue : 0, result = 0;
  const int expected_code = is_legacy ? MPI_ERR_CONVERSION : MPI_SUCCESS;
  CHECK(MPI_Bcast(&value, 1, MPI_LONG, 0, WORLD) == expected_code && value == (is_legacy ? 0 : kWideValue));

  /* Each operand fits 32 bits, but the legacy site's partial sum does not. */
  value = INT_MAX;
  CHECK(MPI_Reduce(&value, &result, 1, MPI_LONG, MPI_SUM, 0, WORLD) == MPI_SUCCESS);
  CHECK(rank != 0 || result == (long)INT_MAX * size);
  CHECK(MPI_Allreduce(&value, &result, 1, MPI_LONG, MPI_SUM, WORLD) == expected_code);
  CHECK(result == (is_legacy ? 0 : (long)INT_MAX * size));

  /* Only the result has to fit. */
  value = is_legacy ? 1 : kWideValue;
  CHECK(MPI_Allreduce(&value, &result, 1, MPI_LONG, MPI_MIN, WORLD) == MPI_SUCCESS && result == 1);

  /* An operand that its own site cannot hold fails the operation everywhere, without a hang. */
  value = rank == legacy_rank ? kWideValue : 0;
  CHECK(MPI_Allreduce(&value, &result, 1, MPI_LONG, MPI_MAX, WORLD) == MPI_ERR_CONVERSION);
}

static void test_reduction_order_is_fixed(void) {
  const double value = (rank % 2 ? -1e16 : 1e16) + 0.7 * rank + (rank % 3) * 1e-3;
  double expected, result;
  MPI_Allreduce(&value, &expected, 1, MPI_DOUBLE, MPI_SUM, WORLD);
  for (int root = 0; root < size; ++root) {
    MPI_Reduce(&value, &result, 1, MPI_DOUBLE, MPI_SUM, root, WORLD);
    CHECK(rank != root || result == expected);
  }
}

static void test_cancelled_send(void) {
  MPI_Request request;
  MPI_Status status;
  int flag;
  MPI_Issend(&rank, 1, MPI_INT, (rank + 1) % size, 4, WORLD, &request);
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &flag);
  CHECK(flag);
  MPI_Barrier(WORLD);
  MPI_Iprobe(MPI_ANY_SOURCE, 4, WORLD, &flag, &status);
  CHECK(!flag);
}

static void test_unmatched_bytes_are_bounded(void) {
  enum { kMessageCount = 24, kMessageSize = 1 << 20 };
  static char data[kMessageSize];
  MPI_Request requests[kMessageCount];
  int flag;
  for (int tag = 0; tag < kMessageCount && rank == 1; ++tag) {
    MPI_Isend(data, kMessageSize, MPI_CHAR, 0, tag, WORLD, &requests[tag]);
  }
  if (rank == 0) MPI_Probe(1, kMessageCount - 1, WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(WORLD);
  if (rank == 1) {
    MPI_Test(&requests[kMessageCount - 1], &flag, MPI_STATUS_IGNORE);
    CHECK(!flag);
  }
  MPI_Barrier(WORLD);
  for (int tag = kMessageCount - 1; tag >= 0 && rank == 0; --tag) {
    CHECK(MPI_Recv(data, kMessageSize, MPI_CHAR, 1, tag, WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  }
  if (rank == 1) CHECK(MPI_Waitall(kMessageCount, requests, MPI_STATUSES_IGNORE) == MPI_SUCCESS);
}

/* More types than a sender keeps announced to one peer. */
static void test_many_types(void) {
  static short values[5000];
  for (int count = 2; count < 5000 && rank < 2; ++count) {
    MPI_Datatype type;
    MPI_Status status;
    MPI_Type_contiguous(count, MPI_SHORT, &type);
    MPI_Type_commit(&type);
    if (rank == 0) MPI_Send(values, 1, type, 1, 0, WORLD);
    if (rank == 1) MPI_Recv(values, 5000, MPI_SHORT, 0, 0, WORLD, &status);
    CHECK(rank == 0 || get_count(&status, MPI_SHORT) == count);
    MPI_Type_free(&type);
  }
}

static void test_split_by_site(void) {
  MPI_Comm site;
  int legacy_count, site_size;
  MPI_Comm_split_type(WORLD, MPIX_COMM_TYPE_SITE, 0, MPI_INFO_NULL, &site);
  MPI_Comm_size(site, &site_size);
  MPI_Allreduce(&is_legacy, &legacy_count, 1, MPI_INT, MPI_SUM, site);
  CHECK(site_size > 1 && legacy_count == is_legacy * site_size);
  MPI_Comm_free(&site);
}

/* The parts are below the size limit of a bundle as int, and above it as long. */
static void test_gather_and_scatter_between_widths(void) {
  enum { PART_COUNT = 600 };
  int* narrow = calloc((size_t)size * PART_COUNT, sizeof(int));
  long* wide = calloc((size_t)size * PART_COUNT, sizeof(long));
  for (int index = 0; index < PART_COUNT; ++index) narrow[index] = rank * PART_COUNT + index;
  CHECK(MPI_Gather(narrow, PART_COUNT, MPI_INT, wide, PART_COUNT, MPI_LONG, 0, MPI_COMM_WORLD) ==
        MPI_SUCCESS);
  memset(narrow, 0, PART_COUNT * sizeof(int));
  CHECK(MPI_Scatter(wide, PART_COUNT, MPI_LONG, narrow, PART_COUNT, MPI_INT, 0, MPI_COMM_WORLD) ==
        MPI_SUCCESS);
  for (int index = 0; index < PART_COUNT; ++index) CHECK(narrow[index] == rank * PART_COUNT + index);
  for (int index = 0; index < PART_COUNT; ++index) wide[index] = -narrow[index];
  CHECK(MPI_Gather(wide, PART_COUNT, MPI_LONG, narrow, PART_COUNT, MPI_INT, 0, MPI_COMM_WORLD) ==
        MPI_SUCCESS);
  memset(wide, 0, PART_COUNT * sizeof(long));
  CHECK(MPI_Scatter(narrow, PART_COUNT, MPI_INT, wide, PART_COUNT, MPI_LONG, 0, MPI_COMM_WORLD) ==
        MPI_SUCCESS);
  for (int index = 0; index < PART_COUNT; ++index) CHECK(wide[index] == -(rank * PART_COUNT + index));
  free(narrow);
  free(wide);
}

/* The standard forbids this, and other libraries accept it. */
static void test_gather_of_unequal_counts(void) {
  enum { kCapacity = 2000 };
  int* values = calloc((size_t)(size + 1) * kCapacity, sizeof(int));
  int* own_values = values + (ptrdiff_t)size * kCapacity;
  own_values[0] = rank;
  CHECK(MPI_Gather(own_values, rank % 2 ? 1 : kCapacity, MPI_INT, values, kCapacity, MPI_INT, 0, WORLD) ==
        MPI_SUCCESS);
  for (ptrdiff_t index = 0; index < size && rank == 0; ++index) CHECK(values[index * kCapacity] == index);
  free(values);
}

static void test_cancel_after_the_receiver_has_freed_the_communicator(void) {
  MPI_Comm comm;
  MPI_Request request;
  MPI_Status status;
  int is_cancelled = 0;
  MPI_Comm_dup(WORLD, &comm);
  if (rank == 0) MPI_Issend(&rank, 1, MPI_INT, 1, 0, comm, &request);
  if (rank == 1) MPI_Probe(0, 0, comm, &status);
  if (rank != 0) MPI_Comm_free(&comm);
  MPI_Barrier(WORLD);
  if (rank != 0) return;
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &is_cancelled);
  CHECK(is_cancelled);
  MPI_Comm_free(&comm);
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  const char* site = getenv("METACOMM_SITE");
  is_legacy = site != NULL && strcmp(site, "legacy") == 0;
  legacy_rank = is_legacy ? rank : 0;
  MPI_Allreduce(MPI_IN_PLACE, &legacy_rank, 1, MPI_INT, MPI_MAX, WORLD);
  test_refused_message_is_consumed();
  test_record_type();
  test_mismatched_types();
  test_refused_unpack();
  test_collectives_never_narrow();
  test_reduction_order_is_fixed();
  test_cancelled_send();
  test_unmatched_bytes_are_bounded();
  test_many_types();
  test_split_by_site();
  test_gather_and_scatter_between_widths();
  test_gather_of_unequal_counts();
  test_cancel_after_the_receiver_has_freed_the_communicator();
  return finish_test();
}
