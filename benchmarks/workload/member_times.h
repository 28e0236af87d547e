/* The parameters and durations of measured members of a real model. */
#ifndef MEMBER_TIMES_H
#define MEMBER_TIMES_H

#include <stddef.h>

enum { MAXIMUM_PARAMETER_COUNT = 15 };

typedef struct {
  double parameters[MAXIMUM_PARAMETER_COUNT];
  double seconds;
} measured_member;

typedef struct {
  measured_member* rows;
  size_t row_count, parameter_count;
  double mean_seconds;
} member_times;

/* Reads a CSV file with a header line, whose rows have the parameters and then the seconds. Returns 0, or -1
   if it cannot be read, has no rows, or has a row that is not as many numbers as the first. The rows live
   until the process exits. */
int read_member_times(const char* path, member_times* times);

#endif
