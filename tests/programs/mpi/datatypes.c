/* Conformance: predefined and derived datatypes, and packing. Each rank sends to the next in a ring. */
#include <complex.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <wchar.h>

#include "check.h"

static MPI_Status shift(const void* input, int input_count, MPI_Datatype input_type, void* output,
                        int output_count, MPI_Datatype output_type) {
  MPI_Status status;
  MPI_Sendrecv(input, input_count, input_type, (rank + 1) % size, 0, output, output_count, output_type,
               (rank + size - 1) % size, 0, MPI_COMM_WORLD, &status);
  return status;
}

#define CHECK_TYPE(c_type, datatype, value)                                   \
  do {                                                                        \
    const c_type input[2] = {0, value};                                       \
    c_type output[3] = {1, 0, 1};                                             \
    int type_size;                                                            \
    const MPI_Status status = shift(input, 2, datatype, output, 3, datatype); \
    MPI_Type_size(datatype, &type_size);                                      \
    CHECK(output[0] == 0 && output[1] == input[1] && output[2] == 1);         \
    CHECK(get_count(&status, datatype) == 2 && type_size == sizeof(c_type));  \
  } while (0)

static void test_predefined_types(void) {
  CHECK_TYPE(char, MPI_CHAR, 'x');
  CHECK_TYPE(signed char, MPI_SIGNED_CHAR, -128);
  CHECK_TYPE(unsigned char, MPI_UNSIGNED_CHAR, 255);
  CHECK_TYPE(unsigned char, MPI_BYTE, 200);
  CHECK_TYPE(wchar_t, MPI_WCHAR, 0x1f30a);
  CHECK_TYPE(short, MPI_SHORT, -32768);
  CHECK_TYPE(unsigned short, MPI_UNSIGNED_SHORT, 65535);
  CHECK_TYPE(int, MPI_INT, -2147483647);
  CHECK_TYPE(unsigned, MPI_UNSIGNED, 4000000000U);
  CHECK_TYPE(long, MPI_LONG, -2147483647L);
  CHECK_TYPE(unsigned long, MPI_UNSIGNED_LONG, 4000000000UL);
  CHECK_TYPE(long long, MPI_LONG_LONG_INT, INT64_MIN);
  CHECK_TYPE(unsigned long long, MPI_UNSIGNED_LONG_LONG, UINT64_MAX - 1);
  CHECK_TYPE(float, MPI_FLOAT, 0.1F);
  CHECK_TYPE(double, MPI_DOUBLE, -0.1);
  CHECK_TYPE(long double, MPI_LONG_DOUBLE, 1 + 0x1p-60L);
  CHECK_TYPE(bool, MPI_C_BOOL, true);
  CHECK_TYPE(int8_t, MPI_INT8_T, -3);
  CHECK_TYPE(int16_t, MPI_INT16_T, -300);
  CHECK_TYPE(int32_t, MPI_INT32_T, -70000);
  CHECK_TYPE(int64_t, MPI_INT64_T, INT64_MAX);
  CHECK_TYPE(uint8_t, MPI_UINT8_T, 250);
  CHECK_TYPE(uint16_t, MPI_UINT16_T, 65000);
  CHECK_TYPE(uint32_t, MPI_UINT32_T, UINT32_MAX - 1);
  CHECK_TYPE(uint64_t, MPI_UINT64_T, UINT64_MAX - 1);
  CHECK_TYPE(MPI_Aint, MPI_AINT, -5);
  CHECK_TYPE(MPI_Offset, MPI_OFFSET, 1LL << 40);
  CHECK_TYPE(MPI_Count, MPI_COUNT, 1LL << 41);
  CHECK_TYPE(float complex, MPI_C_FLOAT_COMPLEX, 1.5F - 2 * I);
  CHECK_TYPE(double complex, MPI_C_DOUBLE_COMPLEX, 0.1 + 3 * I);
  CHECK_TYPE(long double complex, MPI_C_LONG_DOUBLE_COMPLEX, 0.25L - I);
  CHECK_TYPE(int32_t, MPI_INTEGER, -9);
  CHECK_TYPE(int64_t, MPI_INTEGER8, INT64_MIN + 1);
  CHECK_TYPE(float, MPI_REAL, 2.5F);
  CHECK_TYPE(double, MPI_DOUBLE_PRECISION, 1e300);
}

/* Sends one value of `datatype` from an array in which each int is its index, receives the elements as plain
   ints, and does the reverse. Frees the type. */
static void check_int_layout(MPI_Datatype datatype, int count, const int* indices, int lower_bound,
                             int extent) {
  int input[64], elements[64], output[64], type_size;
  MPI_Aint actual_bound, actual_extent;
  MPI_Type_commit(&datatype);
  MPI_Type_size(datatype, &type_size);
  MPI_Type_get_extent(datatype, &actual_bound, &actual_extent);
  CHECK(type_size == count * 4 && actual_bound == lower_bound * 4 && actual_extent == extent * 4);
  for (int index = 0; index < 64; ++index) input[index] = index - 16, output[index] = 99;
  const MPI_Status status = shift(input + 16, 1, datatype, elements, 64, MPI_INT);
  CHECK(get_count(&status, MPI_INT) == count && memcmp(elements, indices, count * sizeof(int)) == 0);
  shift(elements, count, MPI_INT, output + 16, 1, datatype);
  for (int index = 0; index < 64; ++index) count -= output[index] != 99;
  for (int index = 0; index < 64; ++index) CHECK(output[index] == 99 || output[index] == index - 16);
  MPI_Type_free(&datatype);
  CHECK(count == 0 && datatype == MPI_DATATYPE_NULL);
}

static void test_derived_layouts(void) {
  MPI_Datatype type, element;
  MPI_Type_contiguous(3, MPI_INT, &type);
  check_int_layout(type, 3, (int[]){0, 1, 2}, 0, 3);
  MPI_Type_contiguous(0, MPI_INT, &type);
  check_int_layout(type, 0, (int[]){0}, 0, 0);
  MPI_Type_vector(3, 2, 4, MPI_INT, &type);
  check_int_layout(type, 6, (int[]){0, 1, 4, 5, 8, 9}, 0, 10);
  MPI_Type_create_hvector(3, 1, -8, MPI_INT, &type);
  check_int_layout(type, 3, (int[]){0, -2, -4}, -4, 5);
  MPI_Type_indexed(3, (int[]){2, 0, 1}, (int[]){7, 20, 2}, MPI_INT, &type);
  check_int_layout(type, 3, (int[]){7, 8, 2}, 2, 7);
  MPI_Type_create_hindexed(2, (int[]){1, 2}, (MPI_Aint[]){-4, 12}, MPI_INT, &type);
  check_int_layout(type, 3, (int[]){-1, 3, 4}, -1, 6);
  MPI_Type_create_indexed_block(2, 2, (int[]){5, 1}, MPI_INT, &type);
  check_int_layout(type, 4, (int[]){5, 6, 1, 2}, 1, 6);
  MPI_Type_create_hindexed_block(2, 1, (MPI_Aint[]){8, 0}, MPI_INT, &type);
  check_int_layout(type, 2, (int[]){2, 0}, 0, 3);
  MPI_Type_create_subarray(2, (int[]){4, 5}, (int[]){2, 2}, (int[]){1, 3}, MPI_ORDER_C, MPI_INT, &type);
  check_int_layout(type, 4, (int[]){8, 9, 13, 14}, 0, 20);
  MPI_Type_create_subarray(2, (int[]){4, 5}, (int[]){2, 2}, (int[]){1, 3}, MPI_ORDER_FORTRAN, MPI_INT, &type);
  check_int_layout(type, 4, (int[]){13, 14, 17, 18}, 0, 20);
  MPI_Type_create_resized(MPI_INT, -4, 12, &element);
  MPI_Type_contiguous(3, element, &type);
  MPI_Type_free(&element);
  MPI_Type_dup(type, &element);
  check_int_layout(type, 3, (int[]){0, 3, 6}, -1, 9);
  MPI_Aint true_bound, true_extent;
  MPI_Type_get_true_extent(element, &true_bound, &true_extent);
  CHECK(true_bound == 0 && true_extent == 28);
  MPI_Type_free(&element);
}

struct Gauge {
  char code;
  long count;
  double levels[2];
  short flag;
};

static MPI_Datatype create_gauge_type(MPI_Aint base) {
  MPI_Datatype type;
  MPI_Aint offsets[] = {offsetof(struct Gauge, code), offsetof(struct Gauge, count),
                        offsetof(struct Gauge, levels), offsetof(struct Gauge, flag)};
  for (int index = 0; index < 4; ++index) offsets[index] = MPI_Aint_add(base, offsets[index]);
  MPI_Type_create_struct(4, (int[]){1, 1, 2, 1}, offsets,
                         (MPI_Datatype[]){MPI_CHAR, MPI_LONG, MPI_DOUBLE, MPI_SHORT}, &type);
  MPI_Type_commit(&type);
  return type;
}

static const struct Gauge gauges[2] = {{'a', -7, {0.1, 2}, 3}, {'b', 1 << 30, {-1, 1e-310}, -4}};

static int is_equal(const struct Gauge* left, const struct Gauge* right) {
  return left->code == right->code && left->count == right->count && left->levels[0] == right->levels[0] &&
         left->levels[1] == right->levels[1] && left->flag == right->flag;
}

static void test_structs(void) {
  struct Gauge output[3] = {{0}};
  MPI_Datatype type = create_gauge_type(0), prefix;
  MPI_Aint lower_bound, extent, address;
  int element_count;
  MPI_Type_get_extent(type, &lower_bound, &extent);
  CHECK(extent == sizeof(struct Gauge));
  MPI_Status status = shift(gauges, 2, type, output, 3, type);
  MPI_Get_elements(&status, type, &element_count);
  CHECK(is_equal(&output[0], &gauges[0]) && is_equal(&output[1], &gauges[1]));
  CHECK(get_count(&status, type) == 2 && element_count == 10);

  MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, offsetof(struct Gauge, count)},
                         (MPI_Datatype[]){MPI_CHAR, MPI_LONG}, &prefix);
  MPI_Type_commit(&prefix);
  status = shift(&gauges[1], 1, prefix, output, 1, type);
  MPI_Get_elements(&status, type, &element_count);
  CHECK(get_count(&status, type) == MPI_UNDEFINED && element_count == 2);
  CHECK(output[0].count == gauges[1].count && output[0].flag == gauges[0].flag);

  MPI_Get_address(&output[2], &address);
  MPI_Datatype absolute = create_gauge_type(address);
  MPI_Request request;
  MPI_Irecv(MPI_BOTTOM, 1, absolute, (rank + size - 1) % size, 1, MPI_COMM_WORLD, &request);
  MPI_Type_free(&absolute);
  MPI_Send(gauges, 1, type, (rank + 1) % size, 1, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(is_equal(&output[2], &gauges[0]));
  MPI_Type_free(&type);
  MPI_Type_free(&prefix);
}

static void test_packing(void) {
  char packed[256], received[256];
  const long counts[3] = {-1, 2, 3};
  const long double volume = 1 + 0x1p-62L;
  long output_counts[3];
  long double output_volume;
  struct Gauge output[2];
  MPI_Datatype type = create_gauge_type(0);
  int position = 0, size_bound;
  MPI_Pack(gauges, 2, type, packed, sizeof packed, &position, MPI_COMM_WORLD);
  MPI_Pack_size(2, type, MPI_COMM_WORLD, &size_bound);
  CHECK(position <= size_bound);
  const int gauge_size = position;
  MPI_Pack(counts, 3, MPI_LONG, packed, sizeof packed, &position, MPI_COMM_WORLD);
  MPI_Pack(&volume, 1, MPI_LONG_DOUBLE, packed, sizeof packed, &position, MPI_COMM_WORLD);
  MPI_Status status = shift(packed, position, MPI_PACKED, received, sizeof received, MPI_PACKED);
  int received_size = get_count(&status, MPI_PACKED);
  position = 0;
  MPI_Unpack(received, received_size, &position, output, 2, type, MPI_COMM_WORLD);
  MPI_Unpack(received, received_size, &position, output_counts, 1, MPI_LONG, MPI_COMM_WORLD);
  MPI_Unpack(received, received_size, &position, output_counts + 1, 2, MPI_LONG, MPI_COMM_WORLD);
  MPI_Unpack(received, received_size, &position, &output_volume, 1, MPI_LONG_DOUBLE, MPI_COMM_WORLD);
  CHECK(position == received_size && is_equal(&output[1], &gauges[1]) && output_volume == volume);
  CHECK(memcmp(counts, output_counts, sizeof counts) == 0);

  /* MPI_PACKED matches any type, on either side. */
  memset(output, 0, sizeof output);
  status = shift(packed, gauge_size, MPI_PACKED, output, 2, type);
  CHECK(get_count(&status, type) == 2 && is_equal(&output[0], &gauges[0]) &&
        is_equal(&output[1], &gauges[1]));
  status = shift(&gauges[1], 1, type, received, sizeof received, MPI_PACKED);
  position = 0;
  MPI_Unpack(received, get_count(&status, MPI_PACKED), &position, output, 1, type, MPI_COMM_WORLD);
  CHECK(is_equal(&output[0], &gauges[1]));
  position = 0;
  MPI_Pack("z", 1, MPI_CHAR, packed, sizeof packed, &position, MPI_COMM_WORLD);
  MPI_Pack(counts, 1, MPI_LONG, packed, sizeof packed, &position, MPI_COMM_WORLD);
  shift(packed, position, MPI_PACKED, output, 1, type);
  CHECK(output[0].code == 'z' && output[0].count == -1 && output[0].flag == gauges[1].flag);
  MPI_Type_free(&type);
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  test_predefined_types();
  test_derived_layouts();
  test_structs();
  test_packing();
  return finish_test();
}
