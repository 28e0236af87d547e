# Preamble of the cases with large inputs. compile_sized_model builds ./model:
#   ./model UNIT_COUNT FIRST_LARGE_UNIT LARGE_COUNT LARGE_SIZE MICROSECONDS
# LARGE_COUNT units have inputs of LARGE_SIZE bytes, and the others of 8. Each unit sleeps, and saves its input's size.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

compile_sized_model() {
  cat > model.c <<'C'
#include <metacomm.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static uint64_t first_large_unit, large_count, large_size, microseconds;
static size_t get_input_size(uint64_t unit_id) { return unit_id - first_large_unit < large_count ? large_size : 8; }
static int make_input(uint64_t unit_id, void* input, void* context) {
  const size_t size = get_input_size(unit_id);
  *(mc_array*)input = (mc_array){memset(mc_allocate(size), (int)unit_id, size), size};
  return 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) {
  usleep(microseconds);
  *(uint64_t*)output = ((const mc_array*)input)->length;
  return *(uint64_t*)output != get_input_size(unit_id);
}
int main(int argc, char** argv) {
  first_large_unit = atol(argv[2]), large_count = atol(argv[3]), large_size = atol(argv[4]), microseconds = atol(argv[5]);
  const mc_field field = {"bytes", 0, MPI_BYTE, MC_VARIABLE_LENGTH};
  mc_ensemble ensemble = {.unit_count = atol(argv[1]), .result_type = MPI_UINT64_T, .make_input = make_input,
                          .compute_result = compute_result};
  mc_create_record_type(sizeof(mc_array), &field, 1, &ensemble.input_type);
  return mc_run_ensemble(&ensemble);
}
C
  compile_program model.c model
}
