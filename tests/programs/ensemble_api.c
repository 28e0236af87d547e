/* Exercises metacomm.h: variable-length fields, shared input, rounds, failures and the reader.
   Arguments: run | read DIRECTORY | large COUNT SIZE | read_large DIRECTORY COUNT SIZE | invalid
   With `run`, handle_result stops the job at the unit in the variable STOPPING_UNIT.
 */
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(condition)                                                                              \
  do {                                                                                                \
    if (!(condition)) {                                                                               \
      fprintf(stderr, "line %d: check failed: %s (%s)\n", __LINE__, #condition, mc_get_last_error()); \
      exit(9);                                                                                        \
    }                                                                                                 \
  } while (0)

enum { kRoundSize = 20, kUnitCount = 3 * kRoundSize, kFailingUnit = 7, kRainfallCount = 100000 };

typedef struct Reach {
  long id;
  double length;
} Reach;

typedef struct Input {
  long offset; /* The sum of the results of the earlier rounds. */
  mc_array weights;
} Input;

typedef struct Result {
  long total;
  float depth[2][3];
  mc_array reaches;
} Result;

static long totals[kUnitCount];
static int handled_counts[kUnitCount];
static uint64_t stopping_unit = UINT64_MAX;
static size_t large_size;

static long sum_earlier_rounds(uint64_t unit_id) {
  long sum = 0;
  for (uint64_t other = 0; other < unit_id / kRoundSize * kRoundSize; ++other) sum += totals[other];
  return sum;
}

static long get_expected_total(uint64_t unit_id) {
  const long count = (long)(unit_id % 4);
  return sum_earlier_rounds(unit_id) + count * (long)unit_id + kRainfallCount - 1;
}

static int make_shared_input(void* shared_input, void* context) {
  mc_array* rainfall = shared_input;
  *rainfall = (mc_array){mc_allocate(kRainfallCount * sizeof(int)), kRainfallCount};
  for (int index = 0; index < kRainfallCount; ++index) ((int*)rainfall->data)[index] = index;
  return context != totals;
}

static int make_input(uint64_t unit_id, void* buffer, void* context) {
  Input* input = buffer;
  CHECK(input->offset == 0 && input->weights.data == NULL && context == totals);
  input->offset = sum_earlier_rounds(unit_id);
  input->weights = (mc_array){mc_allocate(unit_id % 4 * sizeof(short)), unit_id % 4};
  for (size_t index = 0; index < input->weights.length; ++index)
    ((short*)input->weights.data)[index] = (short)unit_id;
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input_buffer, void* result_buffer, void* context) {
  const Input* input = input_buffer;
  const mc_array* rainfall = mc_get_shared_input();
  Result* result = result_buffer;
  CHECK(result->total == 0 && (uintptr_t)result % 64 == 0 && context == totals);
  if (unit_id == kFailingUnit) return mc_set_failure_message("the solver diverged");
  result->total = input->offset + ((const int*)rainfall->data)[rainfall->length - 1];
  for (size_t index = 0; index < input->weights.length; ++index)
    result->total += ((short*)input->weights.data)[index];
  result->depth[1][2] = (float)unit_id;
  result->reaches = (mc_array){mc_allocate(unit_id * sizeof(Reach)), unit_id};
  for (size_t index = 0; index < unit_id; ++index)
    ((Reach*)result->reaches.data)[index] = (Reach){-(long)index, index / 3.0};
  return 0;
}

static void check_result(uint64_t unit_id, const Result* result) {
  const Reach* reaches = result->reaches.data;
  CHECK(result->total == get_expected_total(unit_id) && result->depth[1][2] == (float)unit_id);
  CHECK(result->reaches.length == unit_id);
  for (size_t index = 0; index < unit_id; ++index)
    CHECK(reaches[index].id == -(long)index && reaches[index].length == index / 3.0);
  totals[unit_id] = result->total % 1000;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  CHECK(handled_counts[unit_id]++ == 0 && context == totals);
  if (unit_id == stopping_unit) return mc_set_failure_message("the archive is full");
  if (unit_id == kFailingUnit) {
    CHECK(status == MC_ERR_UNIT_FAILED && result == NULL &&
          strstr(mc_get_last_error(), "the solver diverged"));
  } else {
    CHECK(status == MC_SUCCESS);
    check_result(unit_id, result);
  }
  return 0;
}

static int plan_next_round(uint64_t unit_count, uint64_t* added_unit_count, void* context) {
  for (uint64_t unit_id = 0; unit_id < unit_count; ++unit_id) CHECK(handled_counts[unit_id] == 1);
  if (unit_count < kUnitCount) *added_unit_count = kRoundSize;
  return context != totals;
}

static MPI_Datatype create_array_record(const char* name, MPI_Datatype element_type) {
  MPI_Datatype type;
  const mc_field field = {name, 0, element_type, MC_VARIABLE_LENGTH};
  CHECK(mc_create_record_type(sizeof(mc_array), &field, 1, &type) == MC_SUCCESS);
  return type;
}

static mc_ensemble describe_ensemble(void) {
  MPI_Datatype reach_type;
  mc_ensemble ensemble = {.unit_count = kRoundSize,
                          .make_input = make_input,
                          .compute_result = compute_result,
                          .handle_result = handle_result,
                          .context = totals,
                          .shared_input_type = create_array_record("rainfall", MPI_INT),
                          .make_shared_input = make_shared_input,
                          .plan_next_round = plan_next_round};
  const mc_field reach_fields[] = {{"id", offsetof(Reach, id), MPI_LONG, 1},
                                   {"length", offsetof(Reach, length), MPI_DOUBLE, 1}};
  CHECK(mc_create_record_type(sizeof(Reach), reach_fields, 2, &reach_type) == MC_SUCCESS);
  const mc_field input_fields[] = {{"offset", offsetof(Input, offset), MPI_LONG, 1},
                                   {"weights", offsetof(Input, weights), MPI_SHORT, MC_VARIABLE_LENGTH}};
  const mc_field result_fields[] = {{"total", offsetof(Result, total), MPI_LONG, 1},
                                    {"depth", offsetof(Result, depth), MPI_FLOAT, 6},
                                    {"reaches", offsetof(Result, reaches), reach_type, MC_VARIABLE_LENGTH}};
  CHECK(mc_create_record_type(sizeof(Input), input_fields, 2, &ensemble.input_type) == MC_SUCCESS);
  CHECK(mc_create_record_type(sizeof(Result), result_fields, 3, &ensemble.result_type) == MC_SUCCESS);
  CHECK(mc_set_field_shape(ensemble.result_type, "depth", (size_t[]){2, 3}, 2) == MC_SUCCESS);
  CHECK(mc_set_field_units(ensemble.result_type, "depth", "m") == MC_SUCCESS);
  return ensemble;
}

static void read_results(const char* directory, MPI_Datatype result_type) {
  mc_results* results;
  mc_unit_counts counts;
  Result result;
  double length, row[3];
  short narrow = -1;
  CHECK(mc_open_results(directory, &results) == MC_SUCCESS &&
        mc_get_unit_counts(results, &counts) == MC_SUCCESS);
  CHECK(counts.unit_count == kUnitCount && counts.saved_count == kUnitCount - 1 && counts.failed_count == 1);
  for (uint64_t unit_id = 0; unit_id < kUnitCount; ++unit_id) {
    const int status = mc_read_result(results, unit_id, result_type, &result);
    CHECK(status == (unit_id == kFailingUnit ? MC_ERR_UNIT_FAILED : MC_SUCCESS));
    if (status == MC_SUCCESS) check_result(unit_id, &result);
    if (status != MC_SUCCESS) CHECK(strstr(mc_get_last_error(), "the solver diverged"));
  }
  CHECK(mc_read_result(results, kUnitCount, result_type, &result) == MC_ERR_NOT_FOUND);
  CHECK(mc_read_result(results, 3, MPI_DOUBLE, &length) == MC_ERR_INVALID_ARGUMENT);
  CHECK(mc_read_field(results, 9, "reaches[6].length", MPI_DOUBLE, 1, &length) == MC_SUCCESS && length == 2);
  CHECK(mc_read_field(results, 9, "depth[1]", MPI_DOUBLE, 3, row) == MC_SUCCESS && row[2] == 9);
  CHECK(mc_read_field(results, 9, "reaches[9].length", MPI_DOUBLE, 1, &length) == MC_ERR_NOT_FOUND);
  CHECK(mc_read_field(results, 9, "total", MPI_SHORT, 1, &narrow) == MC_ERR_CONVERSION && narrow == -1);
  CHECK(strstr(mc_get_last_error(), "unit 9, field total"));
  mc_close_results(results);
}

static int compute_large_result(uint64_t unit_id, const void* input, void* result, void* context) {
  uint32_t* values = mc_allocate(large_size);
  CHECK(input != NULL && context == NULL && values != NULL);
  for (size_t index = 0; index < large_size / 4; ++index)
    values[index] = (uint32_t)(index * 2654435761U + unit_id);
  *(mc_array*)result = (mc_array){values, large_size / 4};
  return 0;
}

static void read_large_results(const char* directory, uint64_t unit_count) {
  mc_results* results;
  mc_array array;
  CHECK(mc_open_results(directory, &results) == MC_SUCCESS);
  for (uint64_t unit_id = 0; unit_id < unit_count; ++unit_id) {
    CHECK(mc_read_field(results, unit_id, "values", MPI_UINT32_T, MC_VARIABLE_LENGTH, &array) == MC_SUCCESS);
    CHECK(array.length == large_size / 4);
    for (size_t index = 0; index < array.length; ++index)
      CHECK(((uint32_t*)array.data)[index] == (uint32_t)(index * 2654435761U + unit_id));
  }
  mc_close_results(results);
}

static int is_refused_field(mc_field field, const char* expected_text) {
  const mc_field fields[] = {{"first", 0, MPI_INT, 1}, field};
  MPI_Datatype type;
  return mc_create_record_type(16, fields, 2, &type) == MC_ERR_INVALID_ARGUMENT &&
         strstr(mc_get_last_error(), expected_text);
}

static void check_invalid_usage(mc_ensemble ensemble) {
  mc_results* results;
  CHECK(is_refused_field((mc_field){"outside", 12, MPI_DOUBLE, 1}, "outside"));
  CHECK(is_refused_field((mc_field){"overlapping", 2, MPI_INT, 1}, "overlapping"));
  CHECK(is_refused_field((mc_field){"first", 4, MPI_INT, 1}, "first"));
  CHECK(is_refused_field((mc_field){"untyped", 4, MPI_COMM_WORLD, 1}, "untyped"));
  CHECK(is_refused_field((mc_field){"empty", 4, MPI_INT, 0}, "count is 0"));
  CHECK(is_refused_field((mc_field){NULL, 4, MPI_INT, 1}, "fields[1].name"));
  CHECK(mc_set_field_shape(ensemble.result_type, "depth", (size_t[]){4, 2}, 2) == MC_ERR_INVALID_ARGUMENT);
  CHECK(mc_set_field_units(ensemble.result_type, "height", "m") == MC_ERR_NOT_FOUND);
  CHECK(mc_set_field_precision(ensemble.result_type, "depth", 0) == MC_ERR_INVALID_ARGUMENT);
  CHECK(mc_set_field_precision(ensemble.result_type, "total", 1) == MC_ERR_INVALID_ARGUMENT);
  CHECK(mc_open_results("missing", &results) == MC_ERR_NOT_FOUND && results == NULL);
  CHECK(mc_run_ensemble(&ensemble) == MC_ERR_INVALID_ARGUMENT && strstr(mc_get_last_error(), "metacomm run"));
  ensemble.compute_result = NULL;
  CHECK(mc_run_ensemble(&ensemble) == MC_ERR_INVALID_ARGUMENT &&
        strstr(mc_get_last_error(), "compute_result"));
}

int main(int argc, char** argv) {
  mc_ensemble ensemble = describe_ensemble();
  const char* mode = argv[1];
  large_size = strtoul(argv[argc - 1], NULL, 10);
  if (strcmp(mode, "read") == 0) {
    read_results(argv[2], ensemble.result_type);
  } else if (strcmp(mode, "read_large") == 0) {
    read_large_results(argv[2], strtoul(argv[3], NULL, 10));
  } else if (strcmp(mode, "invalid") == 0) {
    check_invalid_usage(ensemble);
  } else if (strcmp(mode, "large") == 0) {
    return mc_run_ensemble(&(mc_ensemble){.unit_count = strtoul(argv[2], NULL, 10),
                                          .result_type = create_array_record("values", MPI_UINT32_T),
                                          .compute_result = compute_large_result});
  } else {
    const char* stopping_text = getenv("STOPPING_UNIT");
    if (stopping_text != NULL) stopping_unit = strtoul(stopping_text, NULL, 10);
    const int status = mc_run_ensemble(&ensemble);
    CHECK(status == (stopping_unit < kUnitCount ? MC_ERR_STOPPED : MC_ERR_UNIT_FAILED));
    if (status == MC_ERR_UNIT_FAILED && handled_counts[kUnitCount - 1] == 1) puts("handled every round");
    return status;
  }
  return 0;
}
