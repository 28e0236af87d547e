/* An asynchronous optimizer: each outcome adds a unit, whose input is a digest of the order of all outcomes
   so far. Each result names its execution and its input. The last unit waits while the file `hold` exists.
   addition_client UNIT_COUNT CONCURRENT_COUNT */
#include "client_support.h"

typedef struct {
  uint64_t execution_id, input;
} Result;

static uint64_t *inputs, unit_count, final_count, digest;

static int MakeInput(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(uint64_t*)input = inputs[unit_id];
  return 0;
}

static int ComputeResult(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  *(Result*)result = (Result){GetNanoseconds(), *(const uint64_t*)input};
  usleep(MixBits(unit_id) % 40000);
  while (unit_id + 1 == final_count && access("hold", F_OK) == 0) usleep(10000);
  return 0;
}

static int HandleResult(uint64_t unit_id, int status, const void* buffer, void* context) {
  (void)context;
  const Result* result = buffer;
  if (status != MC_SUCCESS) return 1;
  RecordEvent("outcome", "\"unit\":%" PRIu64 ",\"execution\":%" PRIu64 ",\"has_own_input\":%d", unit_id,
              result->execution_id, result->input == inputs[unit_id]);
  digest = MixBits(digest + unit_id);
  if (unit_count == final_count) return 0;
  inputs[unit_count++] = digest;
  return mc_add_units(1);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  final_count = strtoull(arguments[1], NULL, 10);
  unit_count = strtoull(arguments[2], NULL, 10);
  inputs = calloc(final_count, sizeof *inputs);
  const mc_field fields[] = {{"execution_id", offsetof(Result, execution_id), MPI_UINT64_T, 1},
                             {"input", offsetof(Result, input), MPI_UINT64_T, 1}};
  mc_ensemble ensemble = {.unit_count = unit_count,
                          .input_type = MPI_UINT64_T,
                          .make_input = MakeInput,
                          .compute_result = ComputeResult,
                          .handle_result = HandleResult};
  mc_create_record_type(sizeof(Result), fields, COUNT_OF(fields), &ensemble.result_type);
  return mc_run_ensemble(&ensemble);
}
