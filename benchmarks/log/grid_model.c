/* Usage: grid_model UNIT_COUNT CELL_COUNT [INPUT_MICROSECONDS]. A result is the first
 * CELL_COUNT floats of base.raw, scaled and lowered by amounts that depend on the unit, and the second
 * amount. Without INPUT_MICROSECONDS, units have no input. If it is positive, each prints a line. */
#include <fcntl.h>
#include <metacomm.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static size_t cell_count;
static int input_microseconds, prints_lines;
static const float single_cell = 1;
static const float* base = &single_cell;

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(uint64_t*)input = unit_id;
  return input_microseconds > 0 ? usleep(input_microseconds) : 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)input, (void)context;
  float* depths = result;
  const float scale = 1 + (float)unit_id / 1024, offset = (float)(unit_id % 97) / 512;
  for (size_t index = 0; index < cell_count; ++index) {
    const float depth = base[index] * scale - offset;
    depths[index] = depth > 0 ? depth : 0;
  }
  depths[cell_count] = offset;
  return prints_lines && write(STDOUT_FILENO, "computed\n", 9) != 9;
}

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return 2;
  cell_count = strtoull(arguments[2], NULL, 10);
  /* An observed input file would dominate the time of trivial units. */
  if (cell_count > 1)
    base = mmap(NULL, cell_count * sizeof(float), PROT_READ, MAP_SHARED, open("base.raw", O_RDONLY), 0);
  const mc_field fields[] = {{"depth", 0, MPI_FLOAT, cell_count},
                             {"offset", cell_count * sizeof(float), MPI_FLOAT, 1}};
  mc_ensemble ensemble = {.unit_count = strtoull(arguments[1], NULL, 10), .compute_result = compute_result};
  mc_create_record_type((cell_count + 1) * sizeof(float), fields, 2, &ensemble.result_type);
  if (argument_count > 3) {
    input_microseconds = atoi(arguments[3]);
    ensemble.input_type = MPI_UINT64_T;
    ensemble.make_input = make_input;
  }
  prints_lines = input_microseconds > 0;
  return mc_run_ensemble(&ensemble);
}
