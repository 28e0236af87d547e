/* Flooding of a river reach: normal depth in each cross-section, followed by a two-dimensional local inertial
   solver (Bates, Horritt and Fewtrell, 2010) with Chezy friction. */
#ifndef INUNDATION_H
#define INUNDATION_H

#include <stdint.h>

/* A row is one cross-section; the river flows from the first row to the last. Cells are 50 m wide. */
enum { COLUMN_COUNT = 50, MAXIMUM_ROW_COUNT = 100 };

typedef struct {
  int row_count;
  float elevation[MAXIMUM_ROW_COUNT * COLUMN_COUNT];        /* m */
  float channel_fraction[MAXIMUM_ROW_COUNT * COLUMN_COUNT]; /* 1 in the channel, 0 on the floodplain */
} terrain_grid;

/* Chezy coefficients in m^0.5/s. */
typedef struct {
  double channel;
  double floodplain;
} friction_parameters;

/* A meandering valley with random relief. */
void generate_terrain(uint64_t seed, int row_count, terrain_grid* terrain);

/* Writes the maximum depth in m of each cell for a discharge in m3/s. */
void simulate_inundation(const terrain_grid* terrain, const friction_parameters* friction, double discharge,
                         float* maximum_depths);

#endif
