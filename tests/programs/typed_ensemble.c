/* An ensemble whose result has every kind of field. Arguments: UNIT_COUNT UNIT_MILLISECONDS [CRASHING_UNIT].
   The input of every fifth unit needs a 64-bit long, and that of every seventh a 64-bit significand. */
#include <complex.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

typedef struct {
  long key;
  long double volume;
} unit_input;

typedef struct {
  short code;
  double length;
  char label[4];
  mc_array samples;
} reach;

typedef struct {
  long key;
  long double volume;
  uint64_t hash;
  float depth[2][3];
  char name[16];
  double complex phase;
  reach reaches[2];
  mc_array flow;
} unit_result;

static long unit_milliseconds;
static uint64_t crashing_unit = UINT64_MAX;

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(unit_input*)input = (unit_input){.key = (unit_id % 5 == 0 ? 1L << 32 : 0) - (long)unit_id,
                                     .volume = unit_id + (unit_id % 7 == 0 ? 0x1p-54L : 0.5L)};
  return 0;
}

static int compute_result(uint64_t unit_id, const void* packed_input, void* output, void* context) {
  (void)context;
  const unit_input* input = packed_input;
  unit_result* result = output;
  if (unit_id == crashing_unit) abort();
  usleep(1000 * unit_milliseconds);
  result->key = input->key;
  result->volume = input->volume;
  result->hash = UINT64_MAX - unit_id;
  for (int index = 0; index < 6; ++index) result->depth[index / 3][index % 3] = (float)(unit_id + index) / 3;
  snprintf(result->name, sizeof result->name, "=m,\"%d\"", (int)unit_id);
  result->phase = unit_id / 7.0 - I;
  for (int index = 0; index < 2; ++index) {
    int* samples = mc_allocate((index + 1) * sizeof(int));
    for (int sample = 0; sample <= index; ++sample) samples[sample] = (int)unit_id + sample;
    result->reaches[index] = (reach){(short)(index - 1), unit_id * 0.1, "ab", {samples, index + 1}};
  }
  double* flow = mc_allocate((unit_id % 4) * sizeof(double));
  for (size_t index = 0; index < unit_id % 4; ++index) flow[index] = unit_id / (index + 3.0);
  result->flow = (mc_array){flow, unit_id % 4};
  return 0;
}

#define FIELD(record, member, type, count) {#member, offsetof(record, member), type, count}

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return 2;
  unit_milliseconds = strtol(arguments[2], NULL, 10);
  if (argument_count > 3) crashing_unit = strtoull(arguments[3], NULL, 10);
  mc_ensemble ensemble = {.unit_count = strtoull(arguments[1], NULL, 10),
                          .make_input = make_input,
                          .compute_result = compute_result};

  MPI_Datatype reach_type;
  const mc_field input_fields[] = {FIELD(unit_input, key, MPI_LONG, 1),
                                   FIELD(unit_input, volume, MPI_LONG_DOUBLE, 1)};
  const mc_field reach_fields[] = {FIELD(reach, code, MPI_SHORT, 1), FIELD(reach, length, MPI_DOUBLE, 1),
                                   FIELD(reach, label, MPI_CHAR, 4),
                                   FIELD(reach, samples, MPI_INT, MC_VARIABLE_LENGTH)};
  mc_create_record_type(sizeof(unit_input), input_fields, 2, &ensemble.input_type);
  mc_create_record_type(sizeof(reach), reach_fields, 4, &reach_type);
  const mc_field result_fields[] = {
      FIELD(unit_result, key, MPI_LONG, 1),       FIELD(unit_result, volume, MPI_LONG_DOUBLE, 1),
      FIELD(unit_result, hash, MPI_UINT64_T, 1),  FIELD(unit_result, depth, MPI_FLOAT, 6),
      FIELD(unit_result, name, MPI_CHAR, 16),     FIELD(unit_result, phase, MPI_C_DOUBLE_COMPLEX, 1),
      FIELD(unit_result, reaches, reach_type, 2), FIELD(unit_result, flow, MPI_DOUBLE, MC_VARIABLE_LENGTH)};
  mc_create_record_type(sizeof(unit_result), result_fields, 8, &ensemble.result_type);
  mc_set_field_shape(ensemble.result_type, "depth", (const size_t[]){2, 3}, 2);
  mc_set_field_units(ensemble.result_type, "flow", "m3 s-1");
  const int status = mc_run_ensemble(&ensemble);
  if (status != MC_SUCCESS) fprintf(stderr, "%s\n", mc_get_last_error());
  return status;
}
