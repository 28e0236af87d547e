/* An asynchronous optimizer: each outcome adds a unit, whose input depends on all outcomes so far, in their
 * order. Usage: steady_state UNIT_COUNT. Units from the size of the file `hold` on wait, and those that the
 * file `fail` names fail. It prints the digest of the order in which it has handled the outcomes. */
#include <inttypes.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { INITIAL_COUNT = 8, MAX_COUNT = 100000 };

static uint64_t inputs[MAX_COUNT], unit_count = INITIAL_COUNT, final_count, digest;

static uint64_t read_number(const char* path) {
  char text[32];
  FILE* file = fopen(path, "r");
  if (file == NULL) return UINT64_MAX;
  const uint64_t value = fgets(text, sizeof text, file) == NULL ? UINT64_MAX : strtoull(text, NULL, 10);
  fclose(file);
  return value;
}

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(uint64_t*)input = inputs[unit_id];
  return mc_add_units(1) != MC_ERR_INVALID_ARGUMENT;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  *(uint64_t*)result = *(const uint64_t*)input + 1;
  usleep(unit_id * 7919 % 5000);
  /* The observer ignores paths below /proc. */
  for (struct stat hold; stat("/proc/self/cwd/hold", &hold) == 0 && unit_id >= (uint64_t)hold.st_size;)
    usleep(10000);
  return unit_id == read_number("/proc/self/cwd/fail");
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  (void)context;
  if (status == MC_SUCCESS && *(const uint64_t*)result != inputs[unit_id] + 1)
    return mc_set_failure_message("the result belongs to another input");
  digest = (digest * 31 + unit_id + (status == MC_SUCCESS)) % 1000000007;
  if (unit_count >= final_count) return 0;
  inputs[unit_count++] = digest;
  return mc_add_units(1);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || (final_count = strtoull(arguments[1], NULL, 10)) > MAX_COUNT) return 2;
  const int status = mc_run_ensemble(&(mc_ensemble){.unit_count = INITIAL_COUNT,
                                                    .input_type = MPI_UINT64_T,
                                                    .result_type = MPI_UINT64_T,
                                                    .make_input = make_input,
                                                    .compute_result = compute_result,
                                                    .handle_result = handle_result});
  printf("digest: %" PRIu64 "\n", digest);
  return status;
}
