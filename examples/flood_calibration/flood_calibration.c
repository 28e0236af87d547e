/* Calibrates GR4J against a synthetic hydrograph, by steady-state differential evolution: each result
 * starts the next trial at once, so no worker waits for a slow one. It needs no checkpoint code, since a
 * restarted master gets the results in the same order.
 *
 * Usage: metacomm run --output DIR -- flood_calibration [TRIAL_COUNT [CONCURRENT_COUNT [MEAN_SECONDS]]]
 * CONCURRENT_COUNT should be at least the number of workers. MEAN_SECONDS pads the trials to skewed
 * durations.
 */
#include <math.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>

#include "execution.h"
#include "member.h"
#include "portable_math.h"

enum { PARAMETER_COUNT = 4, POPULATION_SIZE = 32 };

static const double kMinimum[PARAMETER_COUNT] = {100, -5, 20, 1.1};
static const double kMaximum[PARAMETER_COUNT] = {1200, 3, 300, 2.9};
static const double kTrueParameters[PARAMETER_COUNT] = {350, 0.8, 90, 1.7};

typedef struct {
  double parameters[PARAMETER_COUNT];
} trial;

typedef struct {
  basin_model basin;
  double observed[MEMBER_DAY_COUNT]; /* m3/s */
  double mean_seconds;
  /* The rest is the master's. Trial i competes for index i % POPULATION_SIZE of the population. */
  trial* trials;
  uint64_t trial_count, final_count, random_state;
  trial population[POPULATION_SIZE];
  double errors[POPULATION_SIZE];
} calibration;

static void simulate_trial(const basin_model* basin, const double* parameters, double* discharges) {
  const member_input input = {.runoff = {parameters[0], parameters[1], parameters[2], parameters[3]}};
  simulate_discharge(basin, &input, MEMBER_DAY_COUNT, discharges);
}

static void add_trial(calibration* state) {
  const uint64_t index = state->trial_count % POPULATION_SIZE;
  const trial* donors[3];
  for (int donor = 0; donor < 3; ++donor)
    donors[donor] = &state->population[draw_bits(&state->random_state) % POPULATION_SIZE];
  double* values = state->trials[state->trial_count++].parameters;
  for (int parameter = 0; parameter < PARAMETER_COUNT; ++parameter) {
    const double value = donors[0]->parameters[parameter] +
                         0.6 * (donors[1]->parameters[parameter] - donors[2]->parameters[parameter]);
    values[parameter] =
        isinf(state->errors[index]) || value < kMinimum[parameter] || value > kMaximum[parameter]
            ? draw_uniform(&state->random_state, kMinimum[parameter], kMaximum[parameter])
            : value;
  }
}

static int make_input(uint64_t unit_id, void* input, void* context) {
  *(trial*)input = ((const calibration*)context)->trials[unit_id];
  return 0;
}

/* The result is the root mean square error in m3/s. */
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  const calibration* state = context;
  const double start_time = begin_execution(unit_id);
  double discharges[MEMBER_DAY_COUNT], sum = 0;
  simulate_trial(&state->basin, ((const trial*)input)->parameters, discharges);
  for (int day = 0; day < MEMBER_DAY_COUNT; ++day)
    sum += (discharges[day] - state->observed[day]) * (discharges[day] - state->observed[day]);
  *(double*)result = sqrt(sum / MEMBER_DAY_COUNT);
  end_execution(unit_id, start_time, draw_unit_seconds(unit_id, state->mean_seconds, 1));
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  calibration* state = context;
  const uint64_t index = unit_id % POPULATION_SIZE;
  if (status == MC_SUCCESS && *(const double*)result < state->errors[index]) {
    state->errors[index] = *(const double*)result;
    state->population[index] = state->trials[unit_id];
  }
  if (state->trial_count == state->final_count) return 0;
  add_trial(state);
  return mc_add_units(1);
}

static void print_best_trial(const calibration* state) {
  int best = 0;
  for (int index = 1; index < POPULATION_SIZE; ++index) {
    if (state->errors[index] < state->errors[best]) best = index;
  }
  const double* values = state->population[best].parameters;
  printf("x1 = %.1f mm, x2 = %.2f mm/day, x3 = %.1f mm, x4 = %.2f days; error %.6f m3/s\n", values[0],
         values[1], values[2], values[3], state->errors[best]);
}

int main(int argument_count, char** arguments) {
  static calibration state = {.random_state = 1};
  state.final_count = argument_count > 1 ? strtoull(arguments[1], NULL, 10) : 3000;
  const uint64_t concurrent_count = argument_count > 2 ? strtoull(arguments[2], NULL, 10) : POPULATION_SIZE;
  state.mean_seconds = argument_count > 3 ? strtod(arguments[3], NULL) : 0;
  if (concurrent_count == 0 || concurrent_count > state.final_count || state.final_count > INT32_MAX) {
    fprintf(stderr, "expected 0 < CONCURRENT_COUNT <= TRIAL_COUNT < 2^31\n");
    return 2;
  }
  if (initialize_basin(1, NULL, 0, MEMBER_DAY_COUNT, MEMBER_ROW_COUNT, &state.basin) != 0) return 2;
  simulate_trial(&state.basin, kTrueParameters, state.observed);
  if ((state.trials = calloc(state.final_count, sizeof(trial))) == NULL) return 3;
  for (int index = 0; index < POPULATION_SIZE; ++index) state.errors[index] = INFINITY;
  while (state.trial_count < concurrent_count) add_trial(&state);

  mc_ensemble ensemble = {.unit_count = concurrent_count,
                          .result_type = MPI_DOUBLE,
                          .make_input = make_input,
                          .compute_result = compute_result,
                          .handle_result = handle_result,
                          .context = &state};
  const mc_field field = {"parameters", 0, MPI_DOUBLE, PARAMETER_COUNT};
  int status = mc_create_record_type(sizeof(trial), &field, 1, &ensemble.input_type);
  if (status == MC_SUCCESS) status = mc_run_ensemble(&ensemble);
  if (status == MC_SUCCESS) {
    print_best_trial(&state);
  } else {
    fprintf(stderr, "flood_calibration: %s\n", mc_get_last_error());
  }
  free(state.trials);
  return status;
}
