/* Each result has values once exact and once with a declared precision. */
#include <metacomm.h>
#include <stdio.h>

enum { kValueCount = 64 };

typedef struct {
  double exact[kValueCount], level[kValueCount];
  float depth[kValueCount];
} Result;

static int compute_result(uint64_t unit_id, const void* input, void* output, void* context) {
  Result* result = output;
  (void)input, (void)context;
  for (int index = 0; index < kValueCount; ++index) {
    /* Every other value is next to a tie. */
    result->exact[index] = result->level[index] = (index * 997 - 9000 + (int)unit_id) / 2000.0;
    result->depth[index] = (float)result->exact[index];
  }
  return 0;
}

int main(void) {
  mc_ensemble ensemble = {.compute_result = compute_result, .unit_count = 4};
  const mc_field fields[] = {{"exact", offsetof(Result, exact), MPI_DOUBLE, kValueCount},
                             {"level", offsetof(Result, level), MPI_DOUBLE, kValueCount},
                             {"depth", offsetof(Result, depth), MPI_FLOAT, kValueCount}};
  if (mc_create_record_type(sizeof(Result), fields, 3, &ensemble.result_type) != MC_SUCCESS ||
      mc_set_field_precision(ensemble.result_type, "level", 0.001) != MC_SUCCESS ||
      mc_set_field_precision(ensemble.result_type, "depth", 0.01) != MC_SUCCESS) {
    return 2;
  }
  const int status = mc_run_ensemble(&ensemble);
  if (status != MC_SUCCESS) fprintf(stderr, "%s\n", mc_get_last_error());
  return status;
}
