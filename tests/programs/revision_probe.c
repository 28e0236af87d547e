/* Usage: revision_probe UNIT_COUNT ARGUMENT [ROUND_COUNT]
 * A result names everything that it was computed with: ARGUMENT, the macro VERSION, the library's version,
 * and the numbers in the files `shared_input`, `input` (plus the sum of the earlier rounds' `external`) and
 * `external`. With -DHAS_LIBRARY the library is linked, and with -DPLUGIN_PATH each unit loads it. Units from
 * the size of the file `hold` on wait. The master prints the sum of
 * `external` that it has handled. With -DREADS_CLOCK, `external` is the execution's Unix time in
 * microseconds. */
#include <dlfcn.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#ifndef VERSION
#define VERSION 1
#endif

#ifndef HOLD_PATH
#define HOLD_PATH "/proc/self/cwd/hold" /* The observer ignores paths below /proc. */
#endif

typedef struct {
  long argument, version, library, shared_input, input, external;
} unit_result;

static long argument, round_size, round_count = 1, handled_sum, planned_sum;

static long read_number(const char* path, long default_value) {
  char text[32];
  FILE* file = fopen(path, "r");
  if (file == NULL) return default_value;
  const long value = fgets(text, sizeof text, file) == NULL ? default_value : strtol(text, NULL, 10);
  fclose(file);
  return value;
}

#if defined(HAS_LIBRARY)
long get_library_version(void);
#elif defined(PLUGIN_PATH)
static long get_library_version(void) {
  long (*function)(void) = NULL;
  *(void**)&function = dlsym(dlopen(PLUGIN_PATH, RTLD_NOW), "get_library_version");
  return function();
}
#else
static long get_library_version(void) { return 1; }
#endif

static long read_external_value(void) {
#ifdef READS_CLOCK
  struct timeval now;
  gettimeofday(&now, NULL);
  return now.tv_sec * 1000000 + now.tv_usec;
#else
  return read_number("external", 1);
#endif
}

static int make_shared_input(void* input, void* context) {
  (void)context;
  *(long*)input = read_number("shared_input", 1);
  return 0;
}

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(long*)input = read_number((long)unit_id < round_size ? "input" : "later_input", 1) + planned_sum;
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  *(unit_result*)result = (unit_result){argument,
                                        VERSION,
                                        get_library_version(),
                                        *(const long*)mc_get_shared_input(),
                                        *(const long*)input,
                                        read_external_value()};
  for (struct stat hold; stat(HOLD_PATH, &hold) == 0 && (long)unit_id >= hold.st_size;) usleep(10000);
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  (void)unit_id, (void)context;
  if (status == MC_SUCCESS) handled_sum += ((const unit_result*)result)->external;
  return 0;
}

static int plan_next_round(uint64_t unit_count, uint64_t* added_count, void* context) {
  (void)context;
  planned_sum = handled_sum;
  *added_count = (long)unit_count < round_count * round_size ? (uint64_t)round_size : 0;
  return 0;
}

int main(int argument_count, char** arguments) {
  round_size = strtol(arguments[1], NULL, 10);
  argument = strtol(arguments[2], NULL, 10);
  if (argument_count > 3) round_count = strtol(arguments[3], NULL, 10);
  const mc_field fields[] = {{"argument", offsetof(unit_result, argument), MPI_LONG, 1},
                             {"version", offsetof(unit_result, version), MPI_LONG, 1},
                             {"library", offsetof(unit_result, library), MPI_LONG, 1},
                             {"shared_input", offsetof(unit_result, shared_input), MPI_LONG, 1},
                             {"input", offsetof(unit_result, input), MPI_LONG, 1},
                             {"external", offsetof(unit_result, external), MPI_LONG, 1}};
  mc_ensemble ensemble = {.unit_count = (uint64_t)round_size,
                          .input_type = MPI_LONG,
                          .shared_input_type = MPI_LONG,
                          .make_shared_input = make_shared_input,
                          .make_input = make_input,
                          .compute_result = compute_result,
                          .handle_result = handle_result,
                          .plan_next_round = round_count > 1 ? plan_next_round : NULL};
  mc_create_record_type(sizeof(unit_result), fields, 6, &ensemble.result_type);
  const int status = mc_run_ensemble(&ensemble);
  if (status == MC_SUCCESS) printf("handled sum: %ld\n", handled_sum);
  return status;
}
