/* Conformance: collective operations, on communicators whose ranks are in different orders. */
#include <complex.h>
#include <stdbool.h>

#include "check.h"

enum { kMaxSize = 64 };

static MPI_Comm comm;

static long get_value(int owner, int index) { return owner * 100000L + index; }

static long* make_values(int owner, int count) {
  long* values = malloc((count + 1) * sizeof(long));
  for (int index = 0; index < count; ++index) values[index] = get_value(owner, index);
  return values;
}

static void check_parts(long* values, int count) {
  for (int index = 0; index < size * count; ++index)
    CHECK(values[index] == get_value(index / count, index % count));
}

static void test_uniform_parts(int root, int count) {
  long* own = make_values(rank, count);
  long* all = make_values(-1, size * count);
  MPI_Gather(own, count, MPI_LONG, rank == root ? all : NULL, count, MPI_LONG, root, comm);
  if (rank == root) check_parts(all, count);
  memset(own, 0, count * sizeof(long));
  MPI_Scatter(rank == root ? all : NULL, count, MPI_LONG, own, count, MPI_LONG, root, comm);
  for (int index = 0; index < count; ++index) CHECK(own[index] == get_value(rank, index));
  MPI_Scatter(all, count, MPI_LONG, rank == root ? MPI_IN_PLACE : own, count, MPI_LONG, root, comm);
  MPI_Gather(rank == root ? MPI_IN_PLACE : own, count, MPI_LONG, all, count, MPI_LONG, root, comm);
  MPI_Bcast(all, size * count, MPI_LONG, root, comm);
  check_parts(all, count);
  memset(all, 0, size * count * sizeof(long));
  if (root == 0) memcpy(all + rank * count, own, count * sizeof(long));
  MPI_Allgather(root == 0 ? MPI_IN_PLACE : own, count, MPI_LONG, all, count, MPI_LONG, comm);
  check_parts(all, count);
  free(own);
  free(all);
}

static void test_varying_parts(int root) {
  int counts[kMaxSize], displacements[kMaxSize];
  long all[3 * kMaxSize], received[3];
  long* own = make_values(rank, 3);
  for (int other = 0; other < size; ++other)
    counts[other] = other % 3, displacements[other] = 3 * (size - 1 - other);
  for (int pass = 0; pass < 2; ++pass) {
    memset(all, 0xff, sizeof all);
    if (pass == 0) MPI_Gatherv(own, counts[rank], MPI_LONG, all, counts, displacements, MPI_LONG, root, comm);
    if (pass == 1) MPI_Allgatherv(own, counts[rank], MPI_LONG, all, counts, displacements, MPI_LONG, comm);
    for (int other = 0; other < size && (pass == 1 || rank == root); ++other) {
      for (int index = 0; index < 3; ++index) {
        CHECK(all[displacements[other] + index] == (index < counts[other] ? get_value(other, index) : -1));
      }
    }
  }
  MPI_Scatterv(all, counts, displacements, MPI_LONG, received, counts[rank], MPI_LONG, root, comm);
  CHECK(memcmp(received, own, counts[rank] * sizeof(long)) == 0);
  free(own);
}

static void test_alltoall(void) {
  int ones[kMaxSize], reversed[kMaxSize], byte_offsets[kMaxSize];
  MPI_Datatype types[kMaxSize];
  long received[kMaxSize];
  long* own = make_values(rank, size);
  for (int other = 0; other < size; ++other) {
    ones[other] = 1, reversed[other] = size - 1 - other;
    byte_offsets[other] = other * (int)sizeof(long), types[other] = MPI_LONG;
  }
  MPI_Alltoall(own, 1, MPI_LONG, received, 1, MPI_LONG, comm);
  for (int other = 0; other < size; ++other) CHECK(received[other] == get_value(other, rank));
  MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, received, 1, MPI_LONG, comm);
  CHECK(memcmp(received, own, size * sizeof(long)) == 0);
  MPI_Alltoallv(own, ones, reversed, MPI_LONG, received, ones, reversed, MPI_LONG, comm);
  for (int other = 0; other < size; ++other)
    CHECK(received[reversed[other]] == get_value(other, reversed[rank]));
  MPI_Alltoallw(own, ones, byte_offsets, types, received, ones, byte_offsets, types, comm);
  for (int other = 0; other < size; ++other) CHECK(received[other] == get_value(other, rank));
  free(own);
}

static void test_gather_into_columns(void) {
  const int row[2] = {rank, -rank};
  int matrix[2][kMaxSize];
  MPI_Datatype vector, column;
  MPI_Type_vector(2, 1, kMaxSize, MPI_INT, &vector);
  MPI_Type_create_resized(vector, 0, sizeof(int), &column);
  MPI_Type_commit(&column);
  MPI_Gather(row, 2, MPI_INT, matrix, 1, column, 0, comm);
  for (int other = 0; other < size && rank == 0; ++other)
    CHECK(matrix[0][other] == other && matrix[1][other] == -other);
  MPI_Type_free(&vector);
  MPI_Type_free(&column);
}

#define CHECK_ALLREDUCE(c_type, datatype, op, value, expected) \
  do {                                                         \
    c_type input = value, output;                              \
    MPI_Allreduce(&input, &output, 1, datatype, op, comm);     \
    CHECK(output == (c_type)(expected));                       \
  } while (0)

static void test_predefined_operations(void) {
  const int sum = size * (size - 1) / 2;
  CHECK_ALLREDUCE(int, MPI_INT, MPI_SUM, -rank, -sum);
  CHECK_ALLREDUCE(long, MPI_LONG, MPI_MIN, 1 - rank, 2 - size);
  CHECK_ALLREDUCE(unsigned long, MPI_UNSIGNED_LONG, MPI_MAX, rank, size - 1);
  CHECK_ALLREDUCE(unsigned char, MPI_UNSIGNED_CHAR, MPI_SUM, 200, 200 * size);
  CHECK_ALLREDUCE(short, MPI_SHORT, MPI_PROD, -1, size % 2 ? -1 : 1);
  CHECK_ALLREDUCE(long long, MPI_LONG_LONG, MPI_BOR, 1LL << rank, (1LL << size) - 1);
  CHECK_ALLREDUCE(unsigned, MPI_UNSIGNED, MPI_BAND, rank == 0 ? 6 : 7, 6);
  CHECK_ALLREDUCE(unsigned char, MPI_BYTE, MPI_BXOR, 0x81, size % 2 ? 0x81 : 0);
  CHECK_ALLREDUCE(int, MPI_INT, MPI_LAND, rank, 0);
  CHECK_ALLREDUCE(int, MPI_INT, MPI_LOR, rank * 256, size > 1);
  CHECK_ALLREDUCE(bool, MPI_C_BOOL, MPI_LXOR, true, size % 2);
  CHECK_ALLREDUCE(float, MPI_FLOAT, MPI_MAX, rank * 0.5F, (size - 1) * 0.5F);
  CHECK_ALLREDUCE(double, MPI_DOUBLE, MPI_PROD, 2, 1LL << size);
  CHECK_ALLREDUCE(long double, MPI_LONG_DOUBLE, MPI_SUM, rank * 0.25L, sum * 0.25L);
  CHECK_ALLREDUCE(double complex, MPI_C_DOUBLE_COMPLEX, MPI_SUM, rank + I, sum + size * I);

  struct {
    double value;
    int index;
  } peak = {rank % 2, rank};
  struct {
    long value;
    int index;
  } low = {-(rank / 2), rank};
  MPI_Allreduce(MPI_IN_PLACE, &peak, 1, MPI_DOUBLE_INT, MPI_MAXLOC, comm);
  MPI_Allreduce(MPI_IN_PLACE, &low, 1, MPI_LONG_INT, MPI_MINLOC, comm);
  CHECK(peak.value == (size > 1) && peak.index == (size > 1) && low.index == (size - 1) / 2 * 2);
}

static void test_array_reductions(int root) {
  const int count = 3000;
  const long sum = get_value(size * (size - 1) / 2, 0);
  int counts[kMaxSize];
  long *own = make_values(rank, count), *result = make_values(rank, count);
  /* MPICH 4.0 crashes on MPI_IN_PLACE at a root other than 0. */
  MPI_Reduce(rank == root && root == 0 ? MPI_IN_PLACE : own, result, count, MPI_LONG, MPI_SUM, root, comm);
  for (int index = 0; index < count && rank == root; ++index) CHECK(result[index] == sum + index * size);
  MPI_Reduce_scatter_block(own, result, 2, MPI_LONG, MPI_SUM, comm);
  CHECK(result[1] == sum + (2 * rank + 1) * size);
  for (int other = 0; other < size; ++other) counts[other] = other;
  MPI_Reduce_scatter(own, result, counts, MPI_LONG, MPI_SUM, comm);
  CHECK(rank == 0 || result[0] == sum + rank * (rank - 1) / 2 * size);
  MPI_Scan(own, result, count, MPI_LONG, MPI_MAX, comm);
  MPI_Reduce_local(own, result, count, MPI_LONG, MPI_SUM);
  CHECK(result[count - 1] == 2 * own[count - 1]);
  MPI_Allreduce(own, result, 0, MPI_LONG, MPI_SUM, comm);
  free(own);
  free(result);
}

/* A range of ranks. The unused member gives its type a gap. */
struct Range {
  int first, unused, last;
};

/* Associative but not commutative: the result is valid only if `left` ends just before `right`. */
static void join_ranges(void* left_values, void* right_values, int* count, MPI_Datatype* datatype) {
  const struct Range* left = left_values;
  struct Range* right = right_values;
  CHECK(*datatype != MPI_DATATYPE_NULL);
  for (int index = 0; index < *count; ++index) {
    CHECK(left[index].last + 1 == right[index].first);
    right[index].first = left[index].first;
  }
}

static void test_user_operation(int root) {
  const struct Range own[2] = {{rank, 0, rank}, {rank + 5, 0, rank + 5}};
  struct Range result[2] = {{-1, 7, -1}, {-1, 7, -1}};
  MPI_Datatype type;
  MPI_Op op;
  MPI_Type_vector(2, 1, 2, MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_Op_create(join_ranges, 0, &op);
  MPI_Reduce(own, result, 2, type, op, root, comm);
  CHECK(rank != root || (result[1].first == 5 && result[1].last == size + 4));
  MPI_Scan(own, result, 2, type, op, comm);
  CHECK(result[0].first == 0 && result[0].last == rank);
  MPI_Exscan(own, result, 2, type, op, comm);
  CHECK(rank == 0 || (result[0].first == 0 && result[0].last == rank - 1));
  MPI_Allreduce(own, result, 2, type, op, comm);
  CHECK(result[0].first == 0 && result[0].last == size - 1 && result[0].unused == 7);
  MPI_Op_free(&op);
  MPI_Type_free(&type);
}

typedef struct {
  double value;
  char omitted_text[4096];
} padded_value;

static void copy_larger_struct(void* left, void* right, int* count, MPI_Datatype* datatype) {
  (void)count, (void)datatype;
  const padded_value* input = left;
  padded_value* output = right;
  if (input->value > output->value) *output = *input;
}

static void test_user_operation_copies_whole_extent(void) {
  padded_value input = {-rank, ""}, output;
  MPI_Datatype datatype;
  MPI_Op op;
  MPI_Type_create_resized(MPI_DOUBLE, 0, sizeof(padded_value), &datatype);
  MPI_Type_commit(&datatype);
  MPI_Op_create(copy_larger_struct, 1, &op);
  MPI_Allreduce(&input, &output, 1, datatype, op, comm);
  CHECK(output.value == 0);
  MPI_Op_free(&op);
  MPI_Type_free(&datatype);
}

static void test_barrier(void) {
  int flag;
  MPI_Request request = MPI_REQUEST_NULL;
  /* Rank 0 may leave the barrier only after the last rank's synchronous send has matched. */
  if (rank == 0) MPI_Irecv(NULL, 0, MPI_INT, size - 1, 0, comm, &request);
  if (rank == size - 1) MPI_Ssend(NULL, 0, MPI_INT, 0, 0, comm);
  MPI_Barrier(comm);
  MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
  CHECK(flag);
}

static void test_communicator(MPI_Comm communicator) {
  comm = communicator;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  const int roots[] = {0, size / 2, size - 1};
  for (int index = 0; index < 3; ++index) {
    test_uniform_parts(roots[index], index);
    test_uniform_parts(roots[index], 2000);
    test_varying_parts(roots[index]);
    test_array_reductions(roots[index]);
    test_user_operation(roots[index]);
  }
  test_alltoall();
  test_gather_into_columns();
  test_predefined_operations();
  test_user_operation_copies_whole_extent();
  test_barrier();
}

int main(int argc, char** argv) {
  MPI_Comm interleaved;
  start_test(&argc, &argv);
  MPI_Comm_split(MPI_COMM_WORLD, 0, rank % 2, &interleaved);
  test_communicator(interleaved);
  test_communicator(MPI_COMM_SELF);
  test_communicator(MPI_COMM_WORLD);
  MPI_Comm_free(&interleaved);
  return finish_test();
}
