/* Messages whose receiver names other widths than their sender, as the builds of unlike sites do.
 * Rank 0 is at an x86-64 site, and rank 1 at a stand-in for ppc32. */
#include <math.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

static const long kWideValue = (1L << 32) + 5;

static int count_probed(int tag, MPI_Datatype datatype) {
  MPI_Status status;
  int is_cancelled;
  MPI_Probe(0, tag, WORLD, &status);
  MPI_Test_cancelled(&status, &is_cancelled);
  CHECK(!is_cancelled);
  return get_count(&status, datatype);
}

static void test_probe_counts(void) {
  char packed[256];
  int position = 0;
  if (rank == 0) {
    MPI_Send((float[]){1, 2, 3}, 3, MPI_FLOAT, 1, 1, WORLD);
    MPI_Send((short[]){1, 2, 3}, 3, MPI_SHORT, 1, 2, WORLD);
    MPI_Pack((long[]){4, 5, 6}, 3, MPI_LONG, packed, sizeof packed, &position, WORLD);
    MPI_Send(packed, position, MPI_PACKED, 1, 3, WORLD);
  } else if (rank == 1) {
    double reals[3];
    int integers[3];
    MPI_Status status;
    CHECK(count_probed(1, MPI_DOUBLE) == 3 && count_probed(1, MPI_LONG_DOUBLE) == 3);
    CHECK(MPI_Recv(reals, 3, MPI_DOUBLE, 0, 1, WORLD, &status) == MPI_SUCCESS && reals[2] == 3);
    CHECK(count_probed(2, MPI_LONG) == 3 && count_probed(2, MPI_2INT) == MPI_UNDEFINED);
    const int packed_size = count_probed(2, MPI_PACKED);
    CHECK(MPI_Recv(packed, packed_size, MPI_PACKED, 0, 2, WORLD, &status) == MPI_SUCCESS);
    CHECK(get_count(&status, MPI_PACKED) == packed_size);
    CHECK(MPI_Unpack(packed, packed_size, &position, integers, 3, MPI_INT, WORLD) == MPI_SUCCESS);
    CHECK(integers[2] == 3 && position == packed_size);
    CHECK(count_probed(3, MPI_INT) == 3);
    CHECK(MPI_Recv(integers, 3, MPI_INT, 0, 3, WORLD, &status) == MPI_SUCCESS && integers[2] == 6);
  }
}

static void test_unpack(void) {
  char packed[256];
  int position = 0;
  const unsigned signaling_nan = 0x7fa00001;
  if (rank == 0) {
    MPI_Pack((int[]){-7, -8}, 2, MPI_INT, packed, sizeof packed, &position, WORLD);
    MPI_Pack((double[]){0.5, 0.1}, 2, MPI_DOUBLE, packed, sizeof packed, &position, WORLD);
    MPI_Pack(&signaling_nan, 1, MPI_FLOAT, packed, sizeof packed, &position, WORLD);
    MPI_Pack((double[]){1}, 1, MPI_DOUBLE, packed, sizeof packed, &position, WORLD);
  }
  MPI_Bcast(packed, sizeof packed, MPI_PACKED, 0, WORLD);
  long long integer;
  unsigned long long natural;
  unsigned bits;
  float real;
  position = 0;
#define UNPACK(value, datatype) MPI_Unpack(packed, sizeof packed, &position, &(value), 1, datatype, WORLD)
  CHECK(UNPACK(integer, MPI_LONG_LONG) == MPI_SUCCESS && integer == -7);
  CHECK(UNPACK(natural, MPI_UNSIGNED_LONG_LONG) == MPI_ERR_CONVERSION);
  CHECK(UNPACK(real, MPI_FLOAT) == MPI_SUCCESS && real == 0.5);
  CHECK(UNPACK(real, MPI_FLOAT) == MPI_ERR_CONVERSION && real == 0.5);
  CHECK(UNPACK(bits, MPI_FLOAT) == MPI_SUCCESS && bits == signaling_nan);
  CHECK(UNPACK(integer, MPI_LONG_LONG) == MPI_ERR_TYPE);
}

static void test_refused_collectives_keep_their_output(void) {
  MPI_Datatype strided;
  MPI_Type_create_resized(MPI_LONG, 0, 2 * sizeof(long), &strided);
  MPI_Type_commit(&strided);
  long value = rank == 0 ? kWideValue : rank, values[64], original[64];
  for (int index = 0; index < 64; ++index) values[index] = original[index] = rank == 0 ? kWideValue : -index;
  CHECK(MPI_Gather(&value, 1, MPI_LONG, values, 1, strided, 1, WORLD) ==
        (rank == 1 ? MPI_ERR_CONVERSION : MPI_SUCCESS));
  CHECK(memcmp(values, original, sizeof values) == 0);
  const int error_code = MPI_Alltoall(MPI_IN_PLACE, 0, MPI_LONG, values, 1, MPI_LONG, WORLD);
  if (rank == 1) CHECK(error_code == MPI_ERR_CONVERSION && memcmp(values, original, sizeof values) == 0);
  MPI_Type_free(&strided);
}

static void test_refusal_on_intercommunicator(void) {
  MPI_Comm local, inter;
  const int is_first_group = rank == 1 || rank == 2;
  MPI_Comm_split(WORLD, is_first_group, rank, &local);
  MPI_Intercomm_create(local, 0, WORLD, is_first_group ? 0 : 1, 0, &inter);
  int local_size;
  MPI_Comm_size(local, &local_size);
  const int count = 2 * (size - 2), root = is_first_group ? 0 : rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
  for (long term = 1; term <= 2; ++term) {
    long values[64], sums[64] = {0};
    for (int index = 0; index < count; ++index) values[index] = term == 1 && rank == 1 ? kWideValue : term;
    const int expected_code = term == 1 && (rank == 1 || !is_first_group) ? MPI_ERR_CONVERSION : MPI_SUCCESS;
    CHECK(MPI_Reduce_scatter_block(values, sums, count / local_size, MPI_LONG, MPI_SUM, inter) ==
          expected_code);
    if (expected_code == MPI_SUCCESS) CHECK(sums[0] == term * (size - local_size));
    const int error_code = MPI_Reduce(values, sums, 1, MPI_LONG, MPI_SUM, root, inter);
    if (rank <= 1) CHECK(error_code == expected_code);
    if (rank == 0 && term == 2) CHECK(sums[0] == 4);
  }
}

static void test_computed_nan_has_one_sign(void) {
  double value = rank == 0 ? INFINITY : -INFINITY;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, WORLD);
  CHECK(isnan(value) && !signbit(value));
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  test_probe_counts();
  test_unpack();
  test_refused_collectives_keep_their_output();
  test_refusal_on_intercommunicator();
  test_computed_nan_has_one_sign();
  return finish_test();
}
