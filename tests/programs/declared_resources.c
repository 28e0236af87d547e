/* Each unit declares from 1 to 4 cores, the largest also a GPU, and returns the size of its OpenMP team. */
#include <metacomm.h>
#include <omp.h>
#include <stdlib.h>
#include <string.h>

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(int*)input = 0;
  if (unit_id % 4 == 3 && mc_set_gpus(1) != MC_SUCCESS) return 1;
  return mc_set_cores(1 + (int)(unit_id % 4)) || mc_set_memory(256 << 20) || mc_set_priority((int)unit_id);
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)input;
  (void)context;
  *(int*)result = omp_get_max_threads();
  return unit_id % 4 == 3 && strcmp(getenv("CUDA_VISIBLE_DEVICES"), "0") != 0;
}

int main(void) {
  const mc_ensemble ensemble = {.unit_count = 20,
                                .input_type = MPI_INT,
                                .result_type = MPI_INT,
                                .make_input = make_input,
                                .compute_result = compute_result};
  return mc_set_cores(1) != MC_ERR_INVALID_ARGUMENT || mc_run_ensemble(&ensemble);
}
