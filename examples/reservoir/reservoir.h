/* The model: a six-hour storm, routed through a linear reservoir. */
#ifndef RESERVOIR_H
#define RESERVOIR_H

#include <stdio.h>

enum { kMemberCount = 200, kHourCount = 48, kStormHourCount = 6 };

typedef struct {
  double peak;
  double outflow[kHourCount];
} hydrograph;

/* The fraction of the storage that drains in an hour. */
static inline double get_recession_rate(long member) { return (double)(member * 37 % 200 + 1) / 256; }

static inline void route_storm(double recession_rate, hydrograph* result) {
  double storage = 0;
  result->peak = 0;
  for (int hour = 0; hour < kHourCount; ++hour) {
    if (hour < kStormHourCount) storage += 10;
    result->outflow[hour] = recession_rate * storage;
    storage -= result->outflow[hour];
    if (result->outflow[hour] > result->peak) result->peak = result->outflow[hour];
  }
}

typedef struct {
  long member;
  double peak;
} highest_peak;

static inline void record_peak(highest_peak* highest, long member, double peak) {
  if (peak <= highest->peak) return;
  highest->member = member;
  highest->peak = peak;
}

static inline void print_peak(const highest_peak* highest) {
  printf("member %ld has the highest peak, %.6f mm/h\n", highest->member, highest->peak);
}

#endif
