/* Usage: checkpoint_client UNIT_COUNT. Its units take many steps, and save a checkpoint after each. The state
   and the result tell which unit, program version and first attempt they descend from.
   Units 0 and 1 do not end while the file `hold` exists. */
#include "client_support.h"

enum { kStepCount = 40, kStepMicroseconds = 15000, kCellCount = 20000 };

typedef struct {
  uint64_t unit, version, step, digest;
  int64_t origin_time; /* When the first of the attempts started. */
  uint64_t restart_count;
} Summary;

typedef struct {
  Summary summary;
  uint64_t cells[kCellCount];
} State;

static MPI_Datatype state_type;

static MPI_Datatype CreateSummaryType(void) {
  const mc_field fields[] = {{"unit", offsetof(Summary, unit), MPI_UINT64_T, 1},
                             {"version", offsetof(Summary, version), MPI_UINT64_T, 1},
                             {"step", offsetof(Summary, step), MPI_UINT64_T, 1},
                             {"digest", offsetof(Summary, digest), MPI_UINT64_T, 1},
                             {"origin_time", offsetof(Summary, origin_time), MPI_INT64_T, 1},
                             {"restarts", offsetof(Summary, restart_count), MPI_UINT64_T, 1}};
  MPI_Datatype type;
  if (mc_create_record_type(sizeof(Summary), fields, COUNT_OF(fields), &type) != MC_SUCCESS) abort();
  return type;
}

static int ComputeResult(uint64_t unit_id, const void* input, void* result, void* context) {
  static State state;
  Summary* summary = &state.summary;
  memset(&state, 0, sizeof state);
  *summary = (Summary){.unit = unit_id, .version = VERSION, .origin_time = GetNanoseconds()};
  if (mc_load_checkpoint(&state, state_type) == MC_SUCCESS) {
    ++summary->restart_count;
    RecordEvent("load",
                "\"unit\":%" PRIu64 ",\"version\":%d,\"state_unit\":%" PRIu64 ",\"state_version\":%" PRIu64
                ",\"origin_time\":%" PRId64,
                unit_id, VERSION, summary->unit, summary->version, summary->origin_time);
  } else {
    RecordEvent("start", "\"unit\":%" PRIu64 ",\"origin_time\":%" PRId64, unit_id, summary->origin_time);
  }
  while (summary->step < kStepCount) {
    usleep(kStepMicroseconds);
    ++summary->step;
    for (size_t index = 0; index < kCellCount; ++index) state.cells[index] += (unit_id + 1) * VERSION * index;
    if (mc_save_checkpoint(&state, state_type) != MC_SUCCESS) abort();
  }
  while (unit_id < 2 && access("hold", F_OK) == 0) {
    usleep(kStepMicroseconds);
    if (mc_save_checkpoint(&state, state_type) != MC_SUCCESS) abort();
  }
  for (size_t index = 0; index < kCellCount; ++index) summary->digest += state.cells[index];
  *(Summary*)result = *summary;
  return 0;
}

int main(int argument_count, char** arguments) {
  const MPI_Datatype summary_type = CreateSummaryType();
  const mc_field fields[] = {{"summary", offsetof(State, summary), summary_type, 1},
                             {"cells", offsetof(State, cells), MPI_UINT64_T, kCellCount}};
  if (argument_count != 2 || mc_create_record_type(sizeof(State), fields, 2, &state_type) != MC_SUCCESS)
    abort();
  const mc_ensemble ensemble = {.unit_count = strtoull(arguments[1], NULL, 10),
                                .result_type = summary_type,
                                .compute_result = ComputeResult};
  return mc_run_ensemble(&ensemble);
}
