/* The work that metacomm and every peer run. A specification is a comma-separated list of KEY=VALUE:

     kind            random (default), noisy, hydrograph32, hydrograph64, depth or mixed
     units           number of units
     size            bytes per result of kind random; a multiple of 8
     seconds, sigma  mean and lognormal sigma of the duration to which a unit is padded
     times           a CSV file of measured members: a header, and rows of parameters with the seconds last.
                     Each unit draws a row. Its input has the parameters, and its duration is the row's,
                     scaled so that the mean is `seconds`. Not for the kinds random and noisy.
     tail_fraction, tail_factor   that share of the units takes that many times longer
     seed, forcing, rainfall_sigma, trace   as the options of flood_ensemble
     traces_saves    1 makes metacomm's master add a line "saved" to the trace for each durable result
     round_size      metacomm's master plans the units in rounds of this size
     stall_unit, stall_seconds   once that unit is saved, the syncs of metacomm's master block for so long
     large_unit, large_size      that unit's result has so many more incompressible bytes, in metacomm

   The environment variable WORKLOAD_SLOWDOWN multiplies the durations in one process. */
#ifndef WORKLOAD_H
#define WORKLOAD_H

#include <stddef.h>

#include "member.h"
#include "member_times.h"

typedef enum {
  KIND_RANDOM,       /* Incompressible. */
  KIND_NOISY,        /* 5,000 float32 values of one hydrograph with noise: compressible, and cheap to make. */
  KIND_HYDROGRAPH32, /* 5,000 float32 discharges. */
  KIND_HYDROGRAPH64, /* 2,500 float64 discharges. */
  KIND_DEPTH,        /* 100 x 50 float32 depths. */
  KIND_MIXED,        /* member_result. */
} result_kind;

/* The input with `times`. It ends after the parameters that the file has. */
typedef struct {
  member_input member;
  double parameters[MAXIMUM_PARAMETER_COUNT];
} timed_input;

typedef struct {
  result_kind kind;
  uint64_t unit_count;
  size_t input_size; /* A uint64_t for KIND_RANDOM and KIND_NOISY; otherwise a member_input or timed_input. */
  size_t result_size;
  double mean_seconds, sigma, tail_fraction, tail_factor, slowdown;
  int traces_saves;
  uint64_t round_size, stall_unit, large_unit, large_size;
  double stall_seconds;
  member_times times; /* Has no rows without `times`. */
  basin_model basin;
  double base_hydrograph[MAXIMUM_DAY_COUNT];
} workload;

/* Exits with status 2 if `specification` is invalid. The result lives until the process exits. */
workload* create_workload(const char* specification);

/* Without the slowdown. */
double get_unit_seconds(const workload* work, uint64_t unit_id);

void make_unit_input(const workload* work, uint64_t unit_id, void* input);
/* Neither sleeps nor traces. */
void compute_unit_result(const workload* work, const void* input, void* result);
void execute_unit(const workload* work, uint64_t unit_id, const void* input, void* result);

/* Returns NULL if `result` is correct, and otherwise the name of a field that is not. */
const char* check_unit_result(const workload* work, uint64_t unit_id, const void* result);

#endif
