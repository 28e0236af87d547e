/* An ensemble for scheduler tests. Arguments: UNIT_COUNT UNIT_MILLISECONDS WORD_COUNT. It appends
 * "unit rank site time" to the file `starts` at each execution, and the master checks every result.
 * A file in the working directory changes the behaviour: `hold-UNIT` and `hold-SITE` block those units while
 * it exists, `spin-UNIT` does so on the CPU, `broken-SITE` and `broken-RANK` fail every unit there, and
 * `crash-UNIT` aborts the worker that runs the unit. */
#include <fcntl.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static long unit_milliseconds;
static size_t word_count;
static int trace_descriptor;
static uint64_t handled_count;

static uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31);
}

/* The observer ignores paths below /proc. */
static int has_marker(const char* prefix, const char* name) {
  char path[128];
  snprintf(path, sizeof path, "/proc/self/cwd/%s-%s", prefix, name);
  return access(path, F_OK) == 0;
}

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(uint64_t*)input = mix_bits(unit_id + 1);
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  char unit_name[32];
  struct timespec now;
  snprintf(unit_name, sizeof unit_name, "%llu", (unsigned long long)unit_id);
  clock_gettime(CLOCK_REALTIME, &now);
  dprintf(trace_descriptor, "%s %s %s %lld.%09ld\n", unit_name, getenv("METACOMM_RANK"),
          getenv("METACOMM_SITE"), (long long)now.tv_sec, now.tv_nsec);
  if (has_marker("broken", getenv("METACOMM_SITE")) || has_marker("broken", getenv("METACOMM_RANK")))
    return mc_set_failure_message("the marker says so");
  while (has_marker("hold", getenv("METACOMM_SITE"))) usleep(10000);
  if (has_marker("crash", unit_name)) abort();
  while (has_marker("hold", unit_name)) usleep(10000);
  while (has_marker("spin", unit_name)) continue;
  if (access("/proc/self/cwd/slow", F_OK) == 0) usleep(200000);
  if (unit_milliseconds > 0) usleep(1000 * unit_milliseconds);
  for (size_t index = 0; index < word_count; ++index)
    ((uint64_t*)result)[index] = mix_bits(*(const uint64_t*)input + index);
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  (void)context;
  ++handled_count;
  for (size_t index = 0; status == MC_SUCCESS && index < word_count; ++index) {
    if (((const uint64_t*)result)[index] != mix_bits(mix_bits(unit_id + 1) + index)) return 1;
  }
  return 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  unit_milliseconds = strtol(arguments[2], NULL, 10);
  word_count = strtoul(arguments[3], NULL, 10);
  trace_descriptor = open("starts", O_WRONLY | O_APPEND | O_CREAT, 0644);
  const mc_field field = {"words", 0, MPI_UINT64_T, word_count};
  mc_ensemble ensemble = {.unit_count = strtoull(arguments[1], NULL, 10),
                          .input_type = MPI_UINT64_T,
                          .make_input = make_input,
                          .compute_result = compute_result,
                          .handle_result = handle_result};
  mc_create_record_type(word_count * sizeof(uint64_t), &field, 1, &ensemble.result_type);
  const int status = mc_run_ensemble(&ensemble);
  printf("handled %llu units\n", (unsigned long long)handled_count);
  return status == MC_SUCCESS ? 0 : 1;
}
