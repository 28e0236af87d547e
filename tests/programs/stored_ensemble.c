/* An ensemble whose grid stays at its site. With the argument DIRECTORY, reads unit 5 of that run instead. */
#include <math.h>
#include <metacomm.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>

enum { kCellCount = 100000 };

typedef struct {
  float depth[kCellCount];
  double peak;
} unit_result;

static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) {
  (void)input, (void)context;
  unit_result* result = output;
  for (int index = 0; index < kCellCount; ++index) result->depth[index] = (float)(unit_id + index);
  result->peak = 7.0 * (double)unit_id;
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* output, void* context) {
  (void)context;
  const unit_result* result = output;
  return status != MC_SUCCESS || result->peak != 7.0 * (double)unit_id || !isnan(result->depth[9]);
}

static int print_unit(const char* directory, MPI_Datatype type) {
  static unit_result result;
  mc_results* results = NULL;
  float cell = 0;
  if (mc_open_results(directory, &results) != MC_SUCCESS ||
      mc_read_field(results, 4, "depth[9]", MPI_FLOAT, 1, &cell) != MC_SUCCESS ||
      mc_read_result(results, 5, type, &result) != MC_SUCCESS) {
    puts(mc_get_last_error());
    return 1;
  }
  printf("%g %g %g\n", cell, result.depth[kCellCount - 1], result.peak);
  mc_close_results(results);
  return 0;
}

int main(int argument_count, char** arguments) {
  MPI_Datatype cell_type = getenv("HAS_INTEGER_DEPTH") != NULL ? MPI_INT : MPI_FLOAT;
  const mc_field fields[] = {{"depth", offsetof(unit_result, depth), cell_type, kCellCount},
                             {"peak", offsetof(unit_result, peak), MPI_DOUBLE, 1}};
  mc_ensemble ensemble = {.unit_count = 8, .compute_result = compute_result, .handle_result = handle_result};
  const char* store = getenv("DEPTH_STORE");
  if (mc_create_record_type(sizeof(unit_result), fields, 2, &ensemble.result_type) != MC_SUCCESS ||
      mc_set_field_store(ensemble.result_type, "peak", "site") == MC_SUCCESS ||
      mc_set_field_store(ensemble.result_type, "depth", store != NULL ? store : "site") != MC_SUCCESS)
    return 2;
  if (argument_count > 1) return print_unit(arguments[1], ensemble.result_type);
  return mc_run_ensemble(&ensemble) != MC_SUCCESS;
}
