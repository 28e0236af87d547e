#!/bin/bash
# A bash wrapper with an EXIT trap starts a model that needs 0.3 s to write its restart file after SIGUSR1. The worker
# gets SIGTERM in three attempts.
# Expected: each attempt continues from the restart file of the previous one.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/checkpoint_signal.sh"

cat > solver.c <<'SOURCE'
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t has_signal;
static void record_signal(int number) { has_signal = 1; }
int main(int argument_count, char** arguments) {
  signal(SIGUSR1, record_signal);
  int step = 0;
  FILE* file = fopen("state.rst", "r");
  if (file != NULL && fscanf(file, "%d", &step) != 1) return 1;
  file = fopen(arguments[1], "a");
  fprintf(file, "%d\n", step);
  fclose(file);
  for (; !has_signal; ++step) usleep(100000);
  file = fopen("state.tmp", "w");
  usleep(300000);
  fprintf(file, "%d\n", step);
  fclose(file);
  return rename("state.tmp", "state.rst");
}
SOURCE
cc solver.c -o solver || report_setup_error "solver.c does not compile"
trap_line="trap 'rm -f work.tmp' EXIT"
((${CONTROL:-0})) && trap_line=
cat > model.sh <<SCRIPT
#!/bin/bash
set -eo pipefail
$trap_line
./solver "\$2"
echo done
SCRIPT
run_signaled_member --shared-input solver --checkpoint state.rst --checkpoint-signal USR1
report_first_steps
