// For LD_PRELOAD: shifts the wall clock of a process by OFFSET_SECONDS.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int status = (int)syscall(SYS_clock_gettime, clock_id, value);
  if (status == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += OFFSET_SECONDS;
  return status;
}
