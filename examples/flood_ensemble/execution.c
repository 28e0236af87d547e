#include "execution.h"

#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "portable_math.h"

static int trace_descriptor = -1;

static double read_clock(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return (double)now.tv_sec + now.tv_nsec * 1e-9;
}

double draw_unit_seconds(uint64_t unit_id, double mean_seconds, double sigma) {
  return sigma > 0 ? mean_seconds * draw_lognormal(&unit_id, sigma) : mean_seconds;
}

int open_execution_trace(const char* path) {
  const int flags = O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC;
  trace_descriptor = open(path, flags, 0644);
  if (trace_descriptor < 0 && errno == EISDIR) {
    char process_path[PATH_MAX];
    snprintf(process_path, sizeof process_path, "%s/%ld.trace", path, (long)getpid());
    trace_descriptor = open(process_path, flags, 0644);
  }
  if (trace_descriptor >= 0) return 0;
  fprintf(stderr, "cannot open %s: %s\n", path, strerror(errno));
  return -1;
}

void trace_event(const char* event, uint64_t unit_id) {
  if (trace_descriptor < 0) return;
  const char* site = getenv("METACOMM_SITE");
  /* dprintf issues one write, which O_APPEND keeps whole. */
  dprintf(trace_descriptor, "%s %.6f %" PRIu64 " %ld %s\n", event, read_clock(CLOCK_REALTIME), unit_id,
          (long)getpid(), site != NULL ? site : "local");
}

double begin_execution(uint64_t unit_id) {
  const double start_time = read_clock(CLOCK_MONOTONIC);
  trace_event("start", unit_id);
  return start_time;
}

void end_execution(uint64_t unit_id, double start_time, double unit_seconds) {
  if (unit_seconds > 0) {
    const double end_time = start_time + unit_seconds;
    struct timespec deadline = {.tv_sec = (time_t)end_time};
    deadline.tv_nsec = (long)((end_time - (double)deadline.tv_sec) * 1e9);
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == EINTR) continue;
  }
  trace_event("end", unit_id);
}
