/* The result of each odd unit is a long that needs more than 32 bits. */
#include <metacomm.h>
#include <stdio.h>

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)input, (void)context;
  *(long*)result = (long)(unit_id % 2 << 32) + 5;
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  (void)context;
  if (status == MC_ERR_CONVERSION && result == NULL) printf("refused: %s\n", mc_get_last_error());
  return status != (unit_id % 2 ? MC_ERR_CONVERSION : MC_SUCCESS);
}

int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 40,
                                        .result_type = MPI_LONG,
                                        .compute_result = compute_result,
                                        .handle_result = handle_result});
}
