/* Testbed support: pads executions by sleeping, so that hundreds of workers fit on one machine, and traces
   them. A real model needs neither. */
#ifndef EXECUTION_H
#define EXECUTION_H

#include <stdint.h>

/* Returns a lognormal duration with the given mean, which depends only on the arguments. */
double draw_unit_seconds(uint64_t unit_id, double mean_seconds, double sigma);

/* Makes each execution append "start|end UNIX_TIME UNIT_ID PID SITE" to `path`, which all processes may
 * share. If it is a directory, each process has its own file there, and none waits for another's write.
 * Returns 0, or -1 after printing the reason. */
int open_execution_trace(const char* path);

/* Appends a line that starts with `event` to the trace, if one is open. */
void trace_event(const char* event, uint64_t unit_id);

/* Returns the start time, for end_execution. */
double begin_execution(uint64_t unit_id);

/* Sleeps until `unit_seconds` after `start_time`. */
void end_execution(uint64_t unit_id, double start_time, double unit_seconds);

#endif
