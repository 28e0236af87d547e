/* One member of the flood ensemble: its input, its result and the model between them. */
#ifndef MEMBER_H
#define MEMBER_H

#include "inundation.h"
#include "runoff.h"

enum { MEMBER_DAY_COUNT = 2500, MEMBER_ROW_COUNT = 50 };

typedef struct {
  long member_id;
  runoff_parameters runoff;
  friction_parameters friction;
} member_input;

/* Its padding, `long` and `long double` differ between the architectures. */
typedef struct {
  signed char is_floodplain_wet;
  long member_id;
  short peak_day;
  long double total_volume; /* m3; at most 62 significant bits, which every long double format holds */
  long flooded_cell_count;
  double peak_discharge;                                /* m3/s */
  float hydrograph[MEMBER_DAY_COUNT];                   /* m3/s, daily */
  float maximum_depth[MEMBER_ROW_COUNT * COLUMN_COUNT]; /* m */
} member_result;

/* What all members share. */
typedef struct {
  uint64_t seed;
  double rainfall_sigma;
  weather_series weather;
  terrain_grid terrain;
} basin_model;

/* `forcing_path` may be NULL for stochastic weather. Returns 0, or -1 after printing the reason. */
int initialize_basin(uint64_t seed, const char* forcing_path, double rainfall_sigma, int day_count,
                     int row_count, basin_model* basin);

/* Draws the member's parameters from uniform ranges. */
void sample_member(const basin_model* basin, uint64_t member_id, member_input* input);

/* Writes `day_count` discharges in m3/s, and returns the day of the highest. */
int simulate_discharge(const basin_model* basin, const member_input* input, int day_count,
                       double* discharges);

void simulate_member(const basin_model* basin, const member_input* input, member_result* result);

/* Returns the name of the first field that differs in any bit, or NULL. */
const char* find_differing_field(const member_result* first, const member_result* second);

#endif
