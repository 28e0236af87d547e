/* Two rounds. The input of the second is the sum of the results of the first, and each result is its input.
 * Units 1 and 3 fail while the file `broken` exists. */
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>

static long first_round_sum;

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(long*)input = unit_id < 2 ? 1 : first_round_sum;
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  *(long*)result = *(const long*)input;
  return unit_id % 2 == 1 && access("/proc/self/cwd/broken", F_OK) == 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  (void)context;
  if (status != MC_SUCCESS) return 0;
  if (unit_id < 2) first_round_sum += *(const long*)result;
  if (unit_id >= 2)
    printf("unit %d: input %ld, result %ld\n", (int)unit_id, first_round_sum, *(const long*)result);
  return 0;
}

static int plan_next_round(uint64_t unit_count, uint64_t* added_count, void* context) {
  (void)context;
  *added_count = unit_count == 2 ? 2 : 0;
  return 0;
}

int main(void) {
  const mc_ensemble ensemble = {.unit_count = 2,
                                .input_type = MPI_LONG,
                                .result_type = MPI_LONG,
                                .make_input = make_input,
                                .compute_result = compute_result,
                                .handle_result = handle_result,
                                .plan_next_round = plan_next_round};
  return mc_run_ensemble(&ensemble);
}
