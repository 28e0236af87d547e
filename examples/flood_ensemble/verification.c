#define _GNU_SOURCE
#include "verification.h"

#include <inttypes.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MAXIMUM_REPORT_COUNT = 3 /* per process */ };

/* Returns the number of correct results among units first_unit .. end_unit - 1. */
static uint64_t count_correct_results(mc_results* results, uint64_t first_unit, uint64_t end_unit,
                                      MPI_Datatype result_type, void* result, result_checker check_result,
                                      void* context) {
  uint64_t error_count = 0;
  for (uint64_t unit_id = first_unit; unit_id < end_unit; ++unit_id) {
    const char* field_name;
    if (mc_read_result(results, unit_id, result_type, result) != MC_SUCCESS) {
      if (error_count++ < MAXIMUM_REPORT_COUNT) fprintf(stderr, "%s\n", mc_get_last_error());
    } else if ((field_name = check_result(unit_id, result, context)) != NULL) {
      if (error_count++ < MAXIMUM_REPORT_COUNT) {
        fprintf(stderr, "unit %" PRIu64 ": field %s differs from the local computation\n", unit_id,
                field_name);
      }
    }
  }
  return end_unit - first_unit - error_count;
}

int verify_results(const char* output_directory, uint64_t unit_count, MPI_Datatype result_type,
                   size_t result_size, result_checker check_result, void* context) {
  mc_results* results;
  if (mc_open_results(output_directory, &results) != MC_SUCCESS) {
    fprintf(stderr, "%s\n", mc_get_last_error());
    return 1;
  }
  cpu_set_t cores;
  const int process_count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  uint64_t* correct_counts =
      mmap(NULL, process_count * sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  void* result = malloc(result_size);
  if (correct_counts == MAP_FAILED || result == NULL) {
    perror("cannot allocate memory");
    exit(1);
  }
  for (int index = 0; index < process_count; ++index) {
    const pid_t child = fork();
    if (child < 0) perror("fork");
    if (child != 0) continue;
    correct_counts[index] = count_correct_results(results, unit_count * index / process_count,
                                                  unit_count * (index + 1) / process_count, result_type,
                                                  result, check_result, context);
    _exit(0);
  }
  while (wait(NULL) > 0) continue;

  /* A child that crashed has counted nothing. */
  uint64_t correct_count = 0;
  for (int index = 0; index < process_count; ++index) correct_count += correct_counts[index];
  printf("verified %" PRIu64 " of %" PRIu64 " results against a local computation\n", correct_count,
         unit_count);
  free(result);
  munmap(correct_counts, process_count * sizeof(uint64_t));
  mc_close_results(results);
  return correct_count == unit_count ? 0 : 1;
}
