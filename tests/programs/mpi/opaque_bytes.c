/* MPI_BYTE data on the sites x86 (with rank 0), legacy (a ppc32 stand-in) and arm.
   With an argument, the job has portable_bytes. */
#include "check.h"

#define WORLD MPI_COMM_WORLD

struct Reading {
  int step;
  float depth;
};

static int is_like_rank_0, has_portable_bytes;

/* Checks the outcome of receiving rank 0's bytes. */
static void check_reading(int error_code, struct Reading reading) {
  if (is_like_rank_0 || has_portable_bytes) {
    CHECK(error_code == MPI_SUCCESS && reading.step == 1 && reading.depth == 2.5F);
  } else {
    CHECK(error_code == MPI_ERR_CONVERSION && reading.step == 0 && reading.depth == 0);
  }
}

static struct Reading make_reading(void) {
  return rank == 0 ? (struct Reading){1, 2.5F} : (struct Reading){0, 0};
}

static void test_broadcast(MPI_Datatype type, int count) {
  struct Reading reading = make_reading();
  const int error_code = MPI_Bcast(&reading, count, type, 0, WORLD);
  check_reading(error_code, reading);
}

static void test_collectives(void) {
  MPI_Datatype type;
  MPI_Type_contiguous(sizeof(struct Reading), MPI_BYTE, &type);
  MPI_Type_commit(&type);
  test_broadcast(MPI_BYTE, sizeof(struct Reading));
  test_broadcast(type, 1);
  /* Raw memory that was never packed. */
  test_broadcast(MPI_PACKED, sizeof(struct Reading));

  struct Reading readings[16], reading = {0, 0};
  for (int index = 0; index < size; ++index) readings[index] = make_reading();
  int error_code = MPI_Scatter(readings, 1, type, &reading, 1, type, 0, WORLD);
  check_reading(error_code, reading);
  const int expected_code = has_portable_bytes ? MPI_SUCCESS : MPI_ERR_CONVERSION;
  CHECK(MPI_Allgather(&reading, 1, type, readings, 1, type, WORLD) == expected_code);
  CHECK(MPI_Gather(&reading, 1, type, readings, 1, type, 0, WORLD) ==
        (rank == 0 ? expected_code : MPI_SUCCESS));
  CHECK(MPI_Allreduce(MPI_IN_PLACE, &reading, sizeof reading, MPI_BYTE, MPI_BOR, WORLD) == expected_code);
}

static void test_packed_bytes(void) {
  char packed[64];
  int position = 0, number = 7;
  struct Reading reading = make_reading();
  if (rank == 0) {
    MPI_Pack(&number, 1, MPI_INT, packed, sizeof packed, &position, WORLD);
    MPI_Pack(&reading, sizeof reading, MPI_BYTE, packed, sizeof packed, &position, WORLD);
  }
  CHECK(MPI_Bcast(packed, sizeof packed, MPI_PACKED, 0, WORLD) == MPI_SUCCESS);
  position = number = 0;
  CHECK(MPI_Unpack(packed, sizeof packed, &position, &number, 1, MPI_INT, WORLD) == MPI_SUCCESS &&
        number == 7);
  const int error_code =
      MPI_Unpack(packed, sizeof packed, &position, &reading, sizeof reading, MPI_BYTE, WORLD);
  check_reading(error_code, reading);

  /* The origin stays with a byte that is copied, beside bytes of this process. */
  char mixed[128];
  const int foreign_size = position;
  memcpy(mixed, packed, foreign_size);
  const char own_byte = 9;
  char unpacked_byte = 0;
  MPI_Pack(&own_byte, 1, MPI_BYTE, mixed, sizeof mixed, &position, WORLD);
  position = 0;
  reading = make_reading();
  MPI_Unpack(mixed, sizeof mixed, &position, &number, 1, MPI_INT, WORLD);
  const int copy_code = MPI_Unpack(mixed, sizeof mixed, &position, &reading, sizeof reading, MPI_BYTE, WORLD);
  check_reading(copy_code, reading);
  CHECK(MPI_Unpack(mixed, sizeof mixed, &position, &unpacked_byte, 1, MPI_BYTE, WORLD) == MPI_SUCCESS &&
        unpacked_byte == own_byte);
}

/* Within each site, and from rank 0 to the others. */
static void test_bytes_as_other_types(void) {
  MPI_Comm site;
  int site_rank;
  MPI_Comm_split_type(WORLD, MPIX_COMM_TYPE_SITE, 0, MPI_INFO_NULL, &site);
  MPI_Comm_rank(site, &site_rank);
  for (int is_sent_as_bytes = 0; is_sent_as_bytes < 2; ++is_sent_as_bytes) {
    long values[2] = {0, 0};
    if (site_rank == 0) values[0] = 42, values[1] = -3;
    const int uses_bytes = is_sent_as_bytes == (site_rank == 0);
    CHECK(MPI_Bcast(values, uses_bytes ? sizeof values : 2, uses_bytes ? MPI_BYTE : MPI_LONG, 0, site) ==
          MPI_SUCCESS);
    CHECK(values[0] == 42 && values[1] == -3);
  }
  int value = rank == 0 ? 42 : 0;
  const int error_code =
      MPI_Bcast(&value, rank == 0 ? sizeof value : 1, rank == 0 ? MPI_BYTE : MPI_INT, 0, WORLD);
  CHECK(is_like_rank_0 ? value == 42 : error_code == MPI_ERR_CONVERSION && value == 0);
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  const char* site = getenv("METACOMM_SITE");
  is_like_rank_0 = site != NULL && strcmp(site, "x86") == 0;
  has_portable_bytes = argc > 1;
  test_collectives();
  test_packed_bytes();
  test_bytes_as_other_types();
  return finish_test();
}
