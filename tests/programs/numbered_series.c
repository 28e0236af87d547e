/* An ensemble of UNIT_COUNT units, the only argument. The result of each is the series {unit id, 1}. */
#include <metacomm.h>
#include <stdlib.h>

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)input;
  (void)context;
  double* flow = result;
  flow[0] = (double)unit_id;
  flow[1] = 1;
  return 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const mc_field field = {"flow", 0, MPI_DOUBLE, 2};
  mc_ensemble ensemble = {.unit_count = strtoull(arguments[1], NULL, 10), .compute_result = compute_result};
  mc_create_record_type(2 * sizeof(double), &field, 1, &ensemble.result_type);
  return mc_run_ensemble(&ensemble) == MC_SUCCESS ? 0 : 1;
}
