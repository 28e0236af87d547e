# Preamble of the cases in which a table member blocks SIGTERM and polls for it. It replaces the usual preamble.
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

# run_terminated_member POLL_CALL runs a member of 20 days, sends it SIGTERM on day 10, and ends the case. POLL_CALL is
# a C expression that is negative unless SIGTERM is pending. CONTROL=1 replaces it by sigtimedwait with a siginfo_t.
run_terminated_member() {
  local poll_call=$1
  ! is_control || poll_call='sigtimedwait(&signals, &(siginfo_t){0}, &zero_timeout)'
  cat > model.c <<C
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <unistd.h>
int main(void) {
  const struct timespec zero_timeout = {0};
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  int day = 0, signal_descriptor = signalfd(-1, &signals, SFD_NONBLOCK);
  while (day < 20 && $poll_call < 0) {
    if (++day != 10) continue;
    FILE* file = fopen("$PWD/member_pids", "a");
    if (!file || fprintf(file, "%d\n", getpid()) < 0 || fclose(file) != 0) return 1;
    while (access("$barrier_path", F_OK) != 0) usleep(20000);
  }
  return printf("%d", day) < 0;
}
C
  cc model.c -o model || report_setup_error "model.c does not compile"
  write_table 1
  start_job --workers 1 --table table.csv -- ./model {x}
  wait_until $hang_timeout test -s member_pids && kill -TERM $(cat member_pids) || report_setup_error "the member does not run"
  release_barrier
  wait_for_job
  report_job_outcome '$4 == 20' "have fewer than 20 days"
}
