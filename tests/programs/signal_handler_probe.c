// Usage: signal_handler_probe main|unit|temporary, which is where it installs its handler for SIGTERM.
// The first attempt waits for that signal. The result tells whether the handler has run.
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t is_stop_requested;
static const char* mode;

static void request_stop(int signal_number) { is_stop_requested = signal_number == SIGTERM; }

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)unit_id, (void)input, (void)context;
  void (*previous_handler)(int) = strcmp(mode, "main") != 0 ? signal(SIGTERM, request_stop) : NULL;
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
  if (strcmp(mode, "main") == 0) signal(SIGTERM, request_stop);
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 3, .result_type = MPI_INT, .compute_result = compute_result});
}
