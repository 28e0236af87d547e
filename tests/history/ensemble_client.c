/* An ensemble that records each input, execution and outcome. Each result names its execution, so that a
   replaced result is visible.
     ensemble_client run SEED UNIT_COUNT ROUND_COUNT UNIT_MICROSECONDS HAS_WIDE_INPUTS HAS_FAILURES
     ensemble_client read OUTPUT_DIRECTORY */
#include <sys/resource.h>

#include "client_support.h"

typedef enum { kNormal, kCrashesOnce, kAlwaysCrashes, kAlwaysFails } Behavior;

typedef struct {
  uint64_t unit_id;
  Values values;
} Input;

typedef struct {
  uint64_t execution_id;
  Values values;
  mc_array words;
} Result;

static uint64_t seed, total_unit_count, round_unit_count, unit_microseconds;
static int has_wide_inputs, has_failures;

static uint64_t HashUnit(uint64_t unit_id, uint64_t purpose) {
  return MixBits(MixBits(seed * 16 + purpose) + unit_id);
}

/* Returns true for about `expected_count` units of the ensemble. */
static int IsSelected(uint64_t unit_id, uint64_t purpose, uint64_t expected_count) {
  return HashUnit(unit_id, purpose) % total_unit_count < expected_count;
}

static Behavior GetBehavior(uint64_t unit_id) {
  if (!has_failures || !IsSelected(unit_id, 0, 9)) return kNormal;
  return (Behavior)(1 + HashUnit(unit_id, 1) % 3);
}

static int MakeInput(uint64_t unit_id, void* buffer, void* context) {
  (void)context;
  Input* input = buffer;
  input->unit_id = unit_id;
  MakeValues(HashUnit(unit_id, 2), has_wide_inputs && IsSelected(unit_id, 3, 40), &input->values);
  RecordEvent("input", "\"unit\":%" PRIu64 ",\"round\":%" PRIu64 ",\"is_poison\":%d,\"values\":%s", unit_id,
              unit_id / round_unit_count, GetBehavior(unit_id) >= kAlwaysCrashes,
              FormatValues(&input->values).text);
  return 0;
}

static int IsFirstCrash(uint64_t unit_id) {
  char path[64];
  snprintf(path, sizeof path, "crashed-%" PRIu64, unit_id);
  return open(path, O_WRONLY | O_CREAT | O_EXCL, 0644) >= 0;
}

static void RecordResult(const char* kind, uint64_t unit_id, int status, const Result* result) {
  if (status != MC_SUCCESS) {
    RecordEvent(kind, "\"unit\":%" PRIu64 ",\"status\":%d", unit_id, status);
    return;
  }
  RecordEvent(kind,
              "\"unit\":%" PRIu64 ",\"status\":0,\"execution\":%" PRIu64 ",\"digest\":%" PRIu64
              ",\"values\":%s",
              unit_id, result->execution_id, ExtendDigest(1, result->words.data, result->words.length * 8),
              FormatValues(&result->values).text);
}

static int ComputeResult(uint64_t unit_id, const void* input_buffer, void* result_buffer, void* context) {
  (void)context;
  const Input* input = input_buffer;
  Result* result = result_buffer;
  uint64_t state = result->execution_id = MixBits(GetNanoseconds()) + getpid();
  RecordEvent("start",
              "\"unit\":%" PRIu64 ",\"input_unit\":%" PRIu64 ",\"execution\":%" PRIu64 ",\"values\":%s",
              unit_id, input->unit_id, result->execution_id, FormatValues(&input->values).text);
  const Behavior behavior = GetBehavior(unit_id);
  const int crashes = behavior == kAlwaysCrashes || (behavior == kCrashesOnce && IsFirstCrash(unit_id));
  if (crashes || behavior == kAlwaysFails) {
    RecordEvent(crashes ? "crash" : "error", "\"unit\":%" PRIu64 ",\"execution\":%" PRIu64, unit_id,
                result->execution_id);
    if (crashes) abort();
    return 1;
  }
  usleep(IsSelected(unit_id, 4, 6) ? 50 * unit_microseconds : HashUnit(unit_id, 5) % (2 * unit_microseconds));
  MakeValues(HashUnit(unit_id, 6), IsSelected(unit_id, 7, 40), &result->values);
  /* A few results exceed 1 MiB, and so travel as fragments. */
  const size_t word_count = IsSelected(unit_id, 8, 4) ? 300000 : HashUnit(unit_id, 9) % 400;
  uint64_t* words = mc_allocate(word_count * sizeof *words);
  for (size_t index = 0; index < word_count; ++index) words[index] = DrawBelow(&state, UINT64_C(1) << 40);
  result->words = (mc_array){words, word_count};
  RecordResult("end", unit_id, MC_SUCCESS, result);
  return 0;
}

static int HandleResult(uint64_t unit_id, int status, const void* result, void* context) {
  (void)context;
  RecordResult("outcome", unit_id, status, result);
  return 0;
}

static int PlanNextRound(uint64_t unit_count, uint64_t* added_unit_count, void* context) {
  (void)context;
  *added_unit_count = unit_count < total_unit_count ? round_unit_count : 0;
  return 0;
}

static int ReadResults(const char* output_directory, MPI_Datatype result_type) {
  mc_results* results;
  mc_unit_counts counts;
  RecordEvent("read_start", "\"status\":0");
  int status = mc_open_results(output_directory, &results);
  if (status == MC_SUCCESS) status = mc_get_unit_counts(results, &counts);
  for (uint64_t unit_id = 0; status == MC_SUCCESS && unit_id < counts.unit_count; ++unit_id) {
    Result result;
    const int unit_status = mc_read_result(results, unit_id, result_type, &result);
    if (unit_status != MC_ERR_NOT_FOUND) RecordResult("read", unit_id, unit_status, &result);
  }
  if (status != MC_SUCCESS) fprintf(stderr, "%s\n", mc_get_last_error());
  RecordEvent("read_end", "\"status\":%d", status);
  return 0;
}

int main(int argument_count, char** arguments) {
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
  const MPI_Datatype values_type = CreateValuesType();
  const mc_field input_fields[] = {{"unit_id", offsetof(Input, unit_id), MPI_UINT64_T, 1},
                                   {"values", offsetof(Input, values), values_type, 1}};
  const mc_field result_fields[] = {{"execution_id", offsetof(Result, execution_id), MPI_UINT64_T, 1},
                                    {"values", offsetof(Result, values), values_type, 1},
                                    {"words", offsetof(Result, words), MPI_UINT64_T, MC_VARIABLE_LENGTH}};
  mc_ensemble ensemble = {.make_input = MakeInput,
                          .compute_result = ComputeResult,
                          .handle_result = HandleResult,
                          .plan_next_round = PlanNextRound};
  mc_create_record_type(sizeof(Input), input_fields, COUNT_OF(input_fields), &ensemble.input_type);
  mc_create_record_type(sizeof(Result), result_fields, COUNT_OF(result_fields), &ensemble.result_type);
  if (argument_count == 3) return ReadResults(arguments[2], ensemble.result_type);
  if (argument_count != 8) return 2;
  seed = strtoull(arguments[2], NULL, 10);
  total_unit_count = strtoull(arguments[3], NULL, 10);
  ensemble.unit_count = round_unit_count = total_unit_count / strtoull(arguments[4], NULL, 10);
  unit_microseconds = strtoull(arguments[5], NULL, 10);
  has_wide_inputs = atoi(arguments[6]);
  has_failures = atoi(arguments[7]);
  if (atoi(getenv("METACOMM_RANK")) == 0) RecordEvent("master_start", "\"status\":0");
  const int status = mc_run_ensemble(&ensemble);
  RecordEvent("master_end", "\"status\":%d", status);
  return status;
}
