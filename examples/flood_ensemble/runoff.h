/* Daily weather and the GR4J rainfall-runoff model (Perrin, Michel and Andreassian, 2003). */
#ifndef RUNOFF_H
#define RUNOFF_H

#include <stdint.h>

enum { WARM_UP_DAY_COUNT = 365, MAXIMUM_DAY_COUNT = 5000 };

/* In mm/day, starting with the warm-up. */
typedef struct {
  double precipitation[WARM_UP_DAY_COUNT + MAXIMUM_DAY_COUNT];
  double evaporation[WARM_UP_DAY_COUNT + MAXIMUM_DAY_COUNT];
} weather_series;

typedef struct {
  double soil_capacity;    /* x1, mm */
  double exchange_rate;    /* x2, mm/day */
  double routing_capacity; /* x3, mm */
  double time_base;        /* x4, days; at most 4 */
} runoff_parameters;

/* A seasonal Markov chain of wet days, with lognormal amounts. */
void generate_weather(uint64_t seed, weather_series* weather);

/* Reads the columns precip_mm and pet_mm of a CSV file with a header line, for the warm-up and `day_count`
   days. Returns 0, or -1 after printing the reason. */
int read_weather(const char* path, int day_count, weather_series* weather);

/* Writes `day_count` flows in mm/day. If rainfall_sigma is positive, each wet day's precipitation is
   multiplied by a lognormal factor drawn from `seed`. */
void simulate_runoff(const weather_series* weather, const runoff_parameters* parameters,
                     double rainfall_sigma, uint64_t seed, int day_count, double* flows);

#endif
