/* With LD_PRELOAD, adds CLOCK_OFFSET_SECONDS to CLOCK_REALTIME, so that a case runs at a chosen time of day.
 */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int status = syscall(SYS_clock_gettime, clock_id, time);
  const char* offset = clock_id == CLOCK_REALTIME ? getenv("CLOCK_OFFSET_SECONDS") : NULL;
  if (status == 0 && offset) time->tv_sec += atol(offset);
  return status;
}
