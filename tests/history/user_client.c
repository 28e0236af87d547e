/* An ensemble whose results name what they were computed with, and when.
     user_client UNIT_COUNT ARGUMENT
   The master reads the files `shared_input` and `input` when it starts. VERSION is a macro. */
#include "client_support.h"

typedef struct {
  int argument, version, shared_input, input;
  double start_time;
} Result;

static int argument, input_value;

static int ReadNumber(const char* path) {
  char text[32] = "";
  FILE* file = fopen(path, "r");
  if (file == NULL || fgets(text, sizeof text, file) == NULL) abort();
  fclose(file);
  return (int)strtol(text, NULL, 10);
}

static int MakeSharedInput(void* buffer, void* context) {
  (void)context;
  *(int*)buffer = ReadNumber("shared_input");
  input_value = ReadNumber("input");
  return 0;
}

static int MakeInput(uint64_t unit_id, void* buffer, void* context) {
  (void)unit_id, (void)context;
  *(int*)buffer = input_value;
  return 0;
}

static int ComputeResult(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  *(Result*)result = (Result){argument, VERSION, *(const int*)mc_get_shared_input(), *(const int*)input,
                              (double)GetNanoseconds() / 1e9};
  usleep(MixBits(unit_id) % 100000);
  return 0;
}

static int HandleResult(uint64_t unit_id, int status, const void* result, void* context) {
  (void)context;
  if (status == MC_SUCCESS)
    RecordEvent("outcome", "\"unit\":%" PRIu64 ",\"start_time\":%.17g", unit_id,
                ((const Result*)result)->start_time);
  return 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  argument = (int)strtol(arguments[2], NULL, 10);
  const mc_field fields[] = {{"argument", offsetof(Result, argument), MPI_INT, 1},
                             {"version", offsetof(Result, version), MPI_INT, 1},
                             {"shared_input", offsetof(Result, shared_input), MPI_INT, 1},
                             {"input", offsetof(Result, input), MPI_INT, 1},
                             {"start_time", offsetof(Result, start_time), MPI_DOUBLE, 1}};
  /* Without handle_result, a retry needs no restart of the master. */
  mc_ensemble ensemble = {.unit_count = strtoull(arguments[1], NULL, 10),
                          .input_type = MPI_INT,
                          .shared_input_type = MPI_INT,
                          .make_shared_input = MakeSharedInput,
                          .make_input = MakeInput,
                          .compute_result = ComputeResult,
                          .handle_result = access("handles_results", F_OK) == 0 ? HandleResult : NULL};
  mc_create_record_type(sizeof(Result), fields, COUNT_OF(fields), &ensemble.result_type);
  return mc_run_ensemble(&ensemble);
}
