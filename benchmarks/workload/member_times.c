#define _GNU_SOURCE
#include "member_times.h"

#include <stdio.h>
#include <stdlib.h>

/* Returns the number of parameters, or 0 if the line is invalid. */
static size_t parse_row(const char* line, measured_member* row) {
  for (size_t count = 0;; ++count) {
    char* end;
    const double value = strtod(line, &end);
    if (end == line) return 0;
    if (*end != ',') {
      row->seconds = value;
      return value > 0 ? count : 0;
    }
    if (count == MAXIMUM_PARAMETER_COUNT) return 0;
    row->parameters[count] = value;
    line = end + 1;
  }
}

int read_member_times(const char* path, member_times* times) {
  FILE* file = fopen(path, "r");
  if (file == NULL) return -1;
  *times = (member_times){0};
  char* line = NULL;
  size_t line_capacity = 0;
  double total_seconds = 0;
  int is_valid = getline(&line, &line_capacity, file) > 0;
  while (is_valid && getline(&line, &line_capacity, file) > 0) {
    times->rows = realloc(times->rows, (times->row_count + 1) * sizeof *times->rows);
    measured_member* row = &times->rows[times->row_count++];
    const size_t parameter_count = parse_row(line, row);
    if (times->row_count == 1) times->parameter_count = parameter_count;
    is_valid = parameter_count > 0 && parameter_count == times->parameter_count;
    if (is_valid) total_seconds += row->seconds;
  }
  free(line);
  fclose(file);
  if (!is_valid || times->row_count == 0) return -1;
  times->mean_seconds = total_seconds / times->row_count;
  return 0;
}
