/* Usage: shape_workload UNIT_FILE UNIT_COUNT ROUND_COUNT SHARED_SIZE SLOWDOWN...
 * UNIT_FILE has three doubles for each unit: its seconds, and the sizes of its input and result. The site
 * `sN` takes SLOWDOWN number N. All values are incompressible, and their receiver checks them. */
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

typedef struct {
  double seconds, input_size, result_size;
} Unit;

static Unit* units;
static uint64_t unit_count, round_size, shared_size;
static double slowdown;

static uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31);
}

static mc_array MakeWords(double size, uint64_t seed) {
  const size_t count = (size_t)size / 8;
  uint64_t* words = mc_allocate(8 * count);
  for (size_t index = 0; index < count; ++index) words[index] = MixBits((seed << 32) + index);
  return (mc_array){words, count};
}

static int HasWords(const mc_array* array, double size, uint64_t seed) {
  int is_equal = array->length == (size_t)size / 8;
  for (size_t index = 0; index < array->length; ++index)
    is_equal &= ((const uint64_t*)array->data)[index] == MixBits((seed << 32) + index);
  return is_equal;
}

static double GetSeconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

static int MakeSharedInput(void* input, void* context) {
  (void)context;
  *(mc_array*)input = MakeWords((double)shared_size, 1);
  return 0;
}

static int MakeInput(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(mc_array*)input = MakeWords(units[unit_id].input_size, 2 * unit_id + 2);
  return 0;
}

static int ComputeResult(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  /* A sleep ends late, which the next unit makes up for. */
  static double excess_seconds;
  const double end = GetSeconds() + units[unit_id].seconds * slowdown - excess_seconds;
  if (!HasWords(input, units[unit_id].input_size, 2 * unit_id + 2)) return 1;
  *(mc_array*)result = MakeWords(units[unit_id].result_size, 2 * unit_id + 3);
  const struct timespec deadline = {(time_t)end, (long)(1e9 * (end - (double)(time_t)end))};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) != 0) continue;
  excess_seconds = GetSeconds() - end;
  if (excess_seconds > 1e-3) excess_seconds = 1e-3;
  return 0;
}

static int HandleResult(uint64_t unit_id, int status, const void* result, void* context) {
  (void)context;
  return status != MC_SUCCESS || !HasWords(result, units[unit_id].result_size, 2 * unit_id + 3);
}

static int PlanNextRound(uint64_t planned_count, uint64_t* added_count, void* context) {
  (void)context;
  *added_count = planned_count < unit_count ? round_size : 0;
  return 0;
}

int main(int argument_count, char** arguments) {
  const char* site = getenv("METACOMM_SITE");
  const long slowdown_index = site ? 5 + strtol(site + 1, NULL, 10) : argument_count;
  if (slowdown_index >= argument_count) return 2;
  slowdown = strtod(arguments[slowdown_index], NULL);
  unit_count = strtoull(arguments[2], NULL, 10);
  round_size = unit_count / strtoull(arguments[3], NULL, 10);
  shared_size = strtoull(arguments[4], NULL, 10);
  units = calloc(unit_count, sizeof *units);
  FILE* file = fopen(arguments[1], "rb");
  if (!file || fread(units, sizeof *units, unit_count, file) != unit_count) return 2;
  fclose(file);

  const mc_field field = {"words", 0, MPI_UINT64_T, MC_VARIABLE_LENGTH};
  MPI_Datatype type;
  mc_create_record_type(sizeof(mc_array), &field, 1, &type);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = round_size,
                                        .input_type = type,
                                        .shared_input_type = type,
                                        .result_type = type,
                                        .make_shared_input = MakeSharedInput,
                                        .make_input = MakeInput,
                                        .compute_result = ComputeResult,
                                        .handle_result = HandleResult,
                                        .plan_next_round = PlanNextRound});
}
