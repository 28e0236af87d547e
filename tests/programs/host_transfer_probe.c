/* Usage: host_transfer_probe UNIT_COUNT SHARED_SIZE CHECKPOINT_SIZE DIRECTORY. Each unit checks the shared
   input, appends its id, its host and the step that it has loaded to DIRECTORY/trace, and saves checkpoints
   while DIRECTORY/hold or DIRECTORY/hold-UNIT exists. Its result is that step, or -1. */
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static size_t shared_size, checkpoint_size;
static char trace_path[4096], hold_path[4096];
static MPI_Datatype bytes_type;

static unsigned char ComputeByte(size_t index, uint64_t seed) { return (index * 2654435761U >> 13) + seed; }

static void FillBytes(mc_array* bytes, uint64_t seed) {
  for (size_t index = 0; index < bytes->length; ++index)
    ((unsigned char*)bytes->data)[index] = ComputeByte(index, seed);
}

static int HasBytes(const mc_array* bytes, size_t first_index, size_t size, uint64_t seed) {
  for (size_t index = first_index; index < bytes->length; ++index) {
    if (((const unsigned char*)bytes->data)[index] != ComputeByte(index, seed)) return 0;
  }
  return bytes->length == size;
}

static int MakeSharedInput(void* input, void* context) {
  *(mc_array*)input = (mc_array){mc_allocate(shared_size), shared_size};
  FillBytes(input, 0);
  return 0;
}

static int ComputeResult(uint64_t unit_id, const void* input, void* result, void* context) {
  long step = -1;
  mc_array state = {0};
  if (!HasBytes(mc_get_shared_input(), 0, shared_size, 0)) return 1;
  if (mc_load_checkpoint(&state, bytes_type) == MC_SUCCESS) {
    if (!HasBytes(&state, sizeof step, checkpoint_size, unit_id)) return 1;
    memcpy(&step, state.data, sizeof step);
  }
  FILE* trace = fopen(trace_path, "a");
  fprintf(trace, "%d %s %ld\n", (int)unit_id, getenv("METACOMM_HOST"), step);
  fclose(trace);
  *(long*)result = step;
  state = (mc_array){malloc(checkpoint_size), checkpoint_size};
  FillBytes(&state, unit_id);
  char own_hold_path[4200];
  snprintf(own_hold_path, sizeof own_hold_path, "%s-%d", hold_path, (int)unit_id);
  while (access(hold_path, F_OK) == 0 || access(own_hold_path, F_OK) == 0) {
    usleep(20000);
    ++step;
    memcpy(state.data, &step, sizeof step);
    mc_save_checkpoint(&state, bytes_type);
  }
  free(state.data);
  return 0;
}

int main(int argument_count, char** arguments) {
  const mc_field field = {"bytes", 0, MPI_UINT8_T, MC_VARIABLE_LENGTH};
  mc_create_record_type(sizeof(mc_array), &field, 1, &bytes_type);
  shared_size = strtoul(arguments[2], NULL, 10);
  checkpoint_size = strtoul(arguments[3], NULL, 10);
  snprintf(trace_path, sizeof trace_path, "%s/trace", arguments[4]);
  snprintf(hold_path, sizeof hold_path, "%s/hold", arguments[4]);
  const mc_ensemble ensemble = {.unit_count = strtoul(arguments[1], NULL, 10),
                                .shared_input_type = bytes_type,
                                .make_shared_input = MakeSharedInput,
                                .result_type = MPI_LONG,
                                .compute_result = ComputeResult};
  return mc_run_ensemble(&ensemble);
}
