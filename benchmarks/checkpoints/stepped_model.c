/* Usage: stepped_model UNIT_COUNT MIN_SECONDS MAX_SECONDS CHECKPOINT_SIZE [TRACE_PATH]
   Each unit sleeps in steps of a 600th of MAX_SECONDS, and saves a checkpoint after each unless
   CHECKPOINT_SIZE is 0. The trace gets a line per step. The master checks each result, and prints how long it
   was in transit. */
#include <fcntl.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kMaxStepCount = 600, kValueCount = 2500 };

typedef struct {
  uint64_t step, digest;
  mc_array padding;
} State;

typedef struct {
  uint64_t digest;
  double end_time;
  uint64_t values[kValueCount];
} Result;

static double min_seconds, max_seconds;
static size_t checkpoint_size;
static void* padding;
static int trace = -1;
static MPI_Datatype state_type;

static double GetUnixTime(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
}

static uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9U + 1;
  return value ^ (value >> 27);
}

static uint64_t CountSteps(uint64_t unit_id) {
  const double fraction = (double)(MixBits(MixBits(unit_id + 1)) % 1000) / 1000;
  return (uint64_t)(kMaxStepCount * (min_seconds + fraction * (max_seconds - min_seconds)) / max_seconds);
}

static int ComputeResult(uint64_t unit_id, const void* input, void* output, void* context) {
  State state = {.digest = unit_id};
  if (checkpoint_size > 0) mc_load_checkpoint(&state, state_type);
  state.padding = (mc_array){padding, checkpoint_size};
  for (double time = GetUnixTime(); state.step < CountSteps(unit_id);) {
    time += max_seconds / kMaxStepCount;
    const double delay = time - GetUnixTime();
    if (delay > 0) usleep((useconds_t)(1e6 * delay));
    state.digest = MixBits(state.digest + ++state.step);
    if (trace >= 0) dprintf(trace, "%lu %lu %d %.4f\n", unit_id, state.step, getpid(), GetUnixTime());
    if (checkpoint_size > 0 && mc_save_checkpoint(&state, state_type) != MC_SUCCESS) return 1;
  }
  Result* result = output;
  result->digest = state.digest;
  for (size_t index = 0; index < kValueCount; ++index) result->values[index] = MixBits(state.digest + index);
  result->end_time = GetUnixTime();
  return 0;
}

static int HandleResult(uint64_t unit_id, int status, const void* output, void* context) {
  const Result* result = output;
  uint64_t digest = unit_id;
  for (uint64_t step = 1; step <= CountSteps(unit_id); ++step) digest = MixBits(digest + step);
  if (status != MC_SUCCESS || result->digest != digest) return mc_set_failure_message("a result is wrong");
  printf("transit %.4f %.4f\n", GetUnixTime(), GetUnixTime() - result->end_time);
  return fflush(stdout);
}

int main(int argument_count, char** arguments) {
  if (argument_count < 5) return 2;
  min_seconds = strtod(arguments[2], NULL);
  max_seconds = strtod(arguments[3], NULL);
  checkpoint_size = strtoull(arguments[4], NULL, 10);
  padding = calloc(checkpoint_size + 1, 1);
  if (argument_count > 5) trace = open(arguments[5], O_WRONLY | O_APPEND | O_CREAT, 0644);
  const mc_field state_fields[] = {{"step", offsetof(State, step), MPI_UINT64_T, 1},
                                   {"digest", offsetof(State, digest), MPI_UINT64_T, 1},
                                   {"padding", offsetof(State, padding), MPI_BYTE, MC_VARIABLE_LENGTH}};
  const mc_field result_fields[] = {{"digest", offsetof(Result, digest), MPI_UINT64_T, 1},
                                    {"end_time", offsetof(Result, end_time), MPI_DOUBLE, 1},
                                    {"values", offsetof(Result, values), MPI_UINT64_T, kValueCount}};
  mc_ensemble ensemble = {.unit_count = strtoull(arguments[1], NULL, 10),
                          .compute_result = ComputeResult,
                          .handle_result = HandleResult};
  mc_create_record_type(sizeof(State), state_fields, 3, &state_type);
  mc_create_record_type(sizeof(Result), result_fields, 3, &ensemble.result_type);
  return mc_run_ensemble(&ensemble);
}
