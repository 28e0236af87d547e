#define _GNU_SOURCE
#include "workload.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>

#include "execution.h"
#include "portable_math.h"

static void exit_with_invalid_value(const char* key, const char* value) {
  fprintf(stderr, "invalid workload specification: %s=%s\n", key, value);
  exit(2);
}

static double parse_number(const char* key, const char* value) {
  char* end;
  const double number = strtod(value, &end);
  if (end == value || *end != '\0' || !(number >= 0 && number < 0x1p53)) exit_with_invalid_value(key, value);
  return number;
}

static result_kind parse_kind(const char* value) {
  static const char* const kNames[] = {"random", "noisy", "hydrograph32", "hydrograph64", "depth", "mixed"};
  result_kind kind = KIND_RANDOM;
  while (strcmp(kNames[kind], value) != 0) {
    if (kind++ == KIND_MIXED) exit_with_invalid_value("kind", value);
  }
  return kind;
}

workload* create_workload(const char* specification) {
  workload* work = calloc(1, sizeof *work);
  work->result_size = sizeof(uint64_t);
  uint64_t seed = 1;
  double rainfall_sigma = 0;
  const char* forcing_path = NULL;
  char* const text = strdup(specification);
  for (char *remainder = text, *value; (value = strsep(&remainder, ",")) != NULL;) {
    const char* key = strsep(&value, "=");
    if (value == NULL) {
      exit_with_invalid_value(key, "");
    } else if (strcmp(key, "kind") == 0) {
      work->kind = parse_kind(value);
    } else if (strcmp(key, "units") == 0) {
      work->unit_count = (uint64_t)parse_number(key, value);
    } else if (strcmp(key, "size") == 0) {
      work->result_size = (size_t)parse_number(key, value);
      if (work->result_size == 0 || work->result_size % 8 != 0) exit_with_invalid_value(key, value);
    } else if (strcmp(key, "seconds") == 0) {
      work->mean_seconds = parse_number(key, value);
    } else if (strcmp(key, "sigma") == 0) {
      work->sigma = parse_number(key, value);
    } else if (strcmp(key, "times") == 0) {
      if (read_member_times(value, &work->times) != 0) exit_with_invalid_value(key, value);
    } else if (strcmp(key, "tail_fraction") == 0) {
      work->tail_fraction = parse_number(key, value);
    } else if (strcmp(key, "tail_factor") == 0) {
      work->tail_factor = parse_number(key, value);
    } else if (strcmp(key, "traces_saves") == 0) {
      work->traces_saves = parse_number(key, value) != 0;
    } else if (strcmp(key, "round_size") == 0) {
      work->round_size = (uint64_t)parse_number(key, value);
    } else if (strcmp(key, "stall_unit") == 0) {
      work->stall_unit = (uint64_t)parse_number(key, value);
    } else if (strcmp(key, "stall_seconds") == 0) {
      work->stall_seconds = parse_number(key, value);
    } else if (strcmp(key, "large_unit") == 0) {
      work->large_unit = (uint64_t)parse_number(key, value);
    } else if (strcmp(key, "large_size") == 0) {
      work->large_size = (uint64_t)parse_number(key, value);
    } else if (strcmp(key, "seed") == 0) {
      seed = (uint64_t)parse_number(key, value);
    } else if (strcmp(key, "rainfall_sigma") == 0) {
      rainfall_sigma = parse_number(key, value);
    } else if (strcmp(key, "forcing") == 0) {
      forcing_path = value;
    } else if (strcmp(key, "trace") != 0 || open_execution_trace(value) != 0) {
      exit_with_invalid_value(key, value);
    }
  }
  const char* slowdown = getenv("WORKLOAD_SLOWDOWN");
  work->slowdown = slowdown != NULL ? parse_number("WORKLOAD_SLOWDOWN", slowdown) : 1;
  prctl(PR_SET_TIMERSLACK, 1); /* The default would add 50 us to each unit. */

  work->input_size = work->kind <= KIND_NOISY ? sizeof(uint64_t) : sizeof(member_input);
  if (work->kind <= KIND_NOISY && work->times.row_count > 0) exit_with_invalid_value("kind", "random|noisy");
  work->input_size += work->times.parameter_count * sizeof(double);
  work->basin.seed = seed << 40;
  if (work->kind != KIND_RANDOM) {
    work->result_size = work->kind == KIND_MIXED ? sizeof(member_result) : MAXIMUM_DAY_COUNT * sizeof(float);
    const int row_count = work->kind == KIND_DEPTH ? MAXIMUM_ROW_COUNT : MEMBER_ROW_COUNT;
    if (initialize_basin(seed, forcing_path, rainfall_sigma, MAXIMUM_DAY_COUNT, row_count, &work->basin) != 0)
      exit(2);
  }
  if (work->kind == KIND_NOISY) {
    member_input member;
    sample_member(&work->basin, 0, &member);
    simulate_discharge(&work->basin, &member, MAXIMUM_DAY_COUNT, work->base_hydrograph);
  }
  free(text);
  return work;
}

static const measured_member* draw_measured_member(const workload* work, uint64_t unit_id) {
  uint64_t state = ~(work->basin.seed + unit_id);
  return &work->times.rows[draw_bits(&state) % work->times.row_count];
}

double get_unit_seconds(const workload* work, uint64_t unit_id) {
  if (work->times.row_count > 0) {
    return work->mean_seconds * draw_measured_member(work, unit_id)->seconds / work->times.mean_seconds;
  }
  uint64_t state = ~unit_id;
  const double factor = draw_uniform(&state, 0, 1) < work->tail_fraction ? work->tail_factor : 1;
  return factor * draw_unit_seconds(unit_id, work->mean_seconds, work->sigma);
}

void make_unit_input(const workload* work, uint64_t unit_id, void* input) {
  if (work->kind <= KIND_NOISY) {
    const uint64_t seed = work->basin.seed + unit_id;
    memcpy(input, &seed, sizeof seed);
  } else {
    sample_member(&work->basin, unit_id, input);
  }
  if (work->times.row_count > 0) {
    memcpy((char*)input + offsetof(timed_input, parameters), draw_measured_member(work, unit_id)->parameters,
           work->times.parameter_count * sizeof(double));
  }
}

void compute_unit_result(const workload* work, const void* input, void* result) {
  uint64_t state;
  memcpy(&state, input, sizeof state);
  if (work->kind == KIND_RANDOM) {
    for (size_t index = 0; index < work->result_size / 8; ++index)
      ((uint64_t*)result)[index] = draw_bits(&state);
  } else if (work->kind == KIND_NOISY) {
    const double factor = draw_uniform(&state, 0.5, 2);
    for (int day = 0; day < MAXIMUM_DAY_COUNT; ++day) {
      ((float*)result)[day] = (float)(work->base_hydrograph[day] * factor * draw_uniform(&state, 1, 1.0001));
    }
  } else if (work->kind == KIND_HYDROGRAPH32) {
    double discharges[MAXIMUM_DAY_COUNT];
    simulate_discharge(&work->basin, input, MAXIMUM_DAY_COUNT, discharges);
    for (int day = 0; day < MAXIMUM_DAY_COUNT; ++day) ((float*)result)[day] = (float)discharges[day];
  } else if (work->kind == KIND_HYDROGRAPH64) {
    simulate_discharge(&work->basin, input, MEMBER_DAY_COUNT, result);
  } else if (work->kind == KIND_DEPTH) {
    double discharges[MEMBER_DAY_COUNT];
    const int peak_day = simulate_discharge(&work->basin, input, MEMBER_DAY_COUNT, discharges);
    simulate_inundation(&work->basin.terrain, &((const member_input*)input)->friction, discharges[peak_day],
                        result);
  } else {
    simulate_member(&work->basin, input, result);
  }
}

void execute_unit(const workload* work, uint64_t unit_id, const void* input, void* result) {
  if (work->mean_seconds == 0) {
    compute_unit_result(work, input, result);
    return;
  }
  const double start_time = begin_execution(unit_id);
  compute_unit_result(work, input, result);
  end_execution(unit_id, start_time, work->slowdown * get_unit_seconds(work, unit_id));
}

const char* check_unit_result(const workload* work, uint64_t unit_id, const void* result) {
  timed_input input;
  void* expected = malloc(work->result_size);
  make_unit_input(work, unit_id, &input);
  compute_unit_result(work, &input, expected);
  const char* field_name = work->kind == KIND_MIXED ? find_differing_field(result, expected)
                           : memcmp(result, expected, work->result_size) != 0 ? "values"
                                                                              : NULL;
  free(expected);
  return field_name;
}
