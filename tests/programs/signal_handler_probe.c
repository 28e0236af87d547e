// Usage: signal_handler_probe main|unit|temporary, which is where it installs its handler for SIGTERM and
// SIGUSR1. The first attempt waits for one of them. The result tells whether the handler has run. Each unit
// also gets SIGUSR2 from itself and from a child.
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t is_stop_requested;
static const char* mode;

static void request_stop(int signal_number) { is_stop_requested |= signal_number != SIGUSR2; }

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)unit_id, (void)input, (void)context;
  void (*previous_handler)(int) = strcmp(mode, "main") != 0 ? signal(SIGTERM, request_stop) : NULL;
  if (strcmp(mode, "main") != 0) signal(SIGUSR1, request_stop);
  signal(SIGUSR2, request_stop);
  if (raise(SIGUSR2) != 0 || system("kill -USR2 $PPID") != 0) return 1;
  FILE* pids = fopen("pids", "a");
  const int is_first_attempt = ftell(pids) == 0;
  fprintf(pids, "%d\n", getpid());
  fclose(pids);
  while (is_first_attempt && !is_stop_requested) usleep(10000);
  if (strcmp(mode, "temporary") == 0) signal(SIGTERM, previous_handler);
  *(int*)result = is_stop_requested;
  return 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  mode = arguments[1];
  if (strcmp(mode, "main") == 0) signal(SIGTERM, request_stop), signal(SIGUSR1, request_stop);
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 3, .result_type = MPI_INT, .compute_result = compute_result});
}
