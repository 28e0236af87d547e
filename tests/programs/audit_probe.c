/* A job of 2,000 units whose results equal their inputs. The variable MODE selects what else happens:
 *   hold     Unit 0 saves checkpoints for ever.
 *   slow     The same, and make_input takes 100 ms from unit 1,000 on.
 *   changed  The first call of make_input takes 2.1 s, and the input of unit 1,500 differs. */
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int has_mode(const char* mode) { return getenv("MODE") != NULL && strcmp(getenv("MODE"), mode) == 0; }

static int make_input(uint64_t unit_id, void* input, void* context) {
  static int call_count;
  (void)context;
  if (has_mode("slow") && unit_id >= 1000) usleep(100000);
  if (has_mode("changed") && call_count++ == 0) usleep(2100000);
  *(long*)input = has_mode("changed") && unit_id == 1500 ? -1 : (long)unit_id;
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  *(long*)result = *(const long*)input;
  if (unit_id != 0) return 0;
  long step = 0;
  printf("mode %s: %s checkpoint\n", getenv("MODE"),
         mc_load_checkpoint(&step, MPI_LONG) == MC_SUCCESS ? "loaded a" : "no");
  fflush(stdout);
  for (; has_mode("hold") || has_mode("slow"); ++step) {
    if (mc_save_checkpoint(&step, MPI_LONG) != MC_SUCCESS) return 1;
    usleep(10000);
  }
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  (void)result, (void)context;
  if (unit_id == 1500) puts("handled unit 1500");
  return status != MC_SUCCESS || fflush(stdout) != 0;
}

int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 2000,
                                        .input_type = MPI_LONG,
                                        .result_type = MPI_LONG,
                                        .make_input = make_input,
                                        .compute_result = compute_result,
                                        .handle_result = handle_result});
}
