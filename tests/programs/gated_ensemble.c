/* An ensemble whose units wait for the lock on the file GATE.
   Arguments: GATE UNIT_COUNT. The master reads factor.txt, and prints the sum of the results.
   BUILD_NAME makes the executables of two sites differ. With OFFSET_PATH, the sum begins with the number in
   that file. With LATE_OFFSET_PATH, the first make_input adds that number. */
#include <fcntl.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

#ifndef BUILD_NAME
#define BUILD_NAME "any site"
#endif

static char** arguments;
static long sum;

static int make_input(uint64_t unit_id, void* input, void* context) {
  static long factor;
  if (factor == 0) {
    FILE* file = fopen("factor.txt", "r");
    char text[32];
    if (file == NULL || fgets(text, sizeof text, file) == NULL)
      return mc_set_failure_message("no factor.txt");
    factor = strtol(text, NULL, 10);
    fclose(file);
#ifdef LATE_OFFSET_PATH
    long offset;
    if (fscanf(fopen(LATE_OFFSET_PATH, "r"), "%ld", &offset) != 1) return 1;
    sum += offset;
#endif
  }
  *(long*)input = factor * (long)unit_id;
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  usleep(100000);
  const int gate = open(arguments[1], O_RDONLY);
  flock(gate, LOCK_SH);
  close(gate);
  *(long*)result = *(const long*)input + 1;
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  if (status == MC_SUCCESS) sum += *(const long*)result;
  return status;
}

int main(int argument_count, char** argument_values) {
  if (argument_count != 3) return 2;
  arguments = argument_values;
#ifdef OFFSET_PATH
  if (atoi(getenv("METACOMM_RANK")) == 0 && fscanf(fopen(OFFSET_PATH, "r"), "%ld", &sum) != 1) return 2;
#endif
  const mc_ensemble ensemble = {.unit_count = strtoull(arguments[2], NULL, 10),
                                .input_type = MPI_LONG,
                                .result_type = MPI_LONG,
                                .make_input = make_input,
                                .compute_result = compute_result,
                                .handle_result = handle_result};
  const int status = mc_run_ensemble(&ensemble);
  printf("sum %ld on %s\n", sum, BUILD_NAME);
  return status;
}
