#!/bin/bash
# Under [mpi_reissue], a worker adds each day's rain to a storage that it keeps in a restart file. It is killed on day 4,
# after it has written the file and before it answers. It uses the file in four ways. A fifth worker keeps its storage
# in memory, and passes it through scratch files.
# Expected: the total 56, or a refusal that names the file and a remedy that gives 56. A kill before the write, and
# any kill of the fifth worker, is survived.
# CONTROL=1 does not kill the worker.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static void write_storage(const char* method, double storage) {
  const char* path = strcmp(method, "rename") ? "restart.bin" : "restart.tmp";
  int file = open(path, O_CREAT | (strcmp(method, "update") ? O_WRONLY | O_TRUNC : O_RDWR), 0600);
  dprintf(file, "%5g\n", storage);
  close(file);
  if (!strcmp(method, "rename")) rename(path, "restart.bin");
}
static double add_rain(const char* method, double rain) {
  static double storage;
  if (!strcmp(method, "scratch")) {
    write_storage(method, storage += rain);
    return system("cp restart.bin a && cp a b && cat b >> c && cmp b c && rm b c") ? -1 : storage;
  }
  const int appends = !strcmp(method, "append");
  FILE* file = fopen("restart.bin", appends ? "a+" : "r");
  if (appends) fprintf(file, "%g\n", rain), rewind(file), rain = 0;
  for (double value; fscanf(file, "%lf", &value) == 1;) rain += value;
  fclose(file);
  if (!appends) write_storage(method, rain);
  return rain;
}
int main(int argc, char** argv) {
  int rank;
  double total = 0, value;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank) write_storage(argv[1], 0);
  for (int day = 1; day <= 6; ++day) {
    if (rank) {
      MPI_Recv(&value, 1, MPI_DOUBLE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (day == 4 && !strcmp(argv[2], "before") && mkdir("has_died", 0700) == 0) raise(SIGKILL);
      value = add_rain(argv[1], value);
      if (day == 4 && !strcmp(argv[2], "after") && mkdir("has_died", 0700) == 0) raise(SIGKILL);
      MPI_Send(&value, 1, MPI_DOUBLE, 0, 2, MPI_COMM_WORLD);
    } else {
      value = day;
      MPI_Send(&value, 1, MPI_DOUBLE, 1, 1, MPI_COMM_WORLD);
      MPI_Recv(&value, 1, MPI_DOUBLE, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      total += value;
    }
  }
  if (!rank) printf("%g\n", total);
  return MPI_Finalize();
}
C
compile_program model.c model
write_local_site 1
echo '[mpi_reissue]' >> sites.toml
(echo 'observe = false' && cat sites.toml) > unobserved.toml

# run_model CONFIGURATION METHOD KILL_POINT
run_model() {
  rm -rf out has_died restart.bin
  ! is_control || mkdir has_died
  run_job $hang_timeout --config "$1" -- ./model "$2" "$3"
}
# require_total DESCRIPTION
require_total() {
  ((exit_status == 0)) && [ "$(cat stdout)" = 56 ] && return
  report_failure "$1: exit status $exit_status; expected the total 56, got $(cat stdout)"
}
for method in truncate rename update append scratch; do
  run_model sites.toml "$method" before
  require_total "$method, with a kill before the write"
  run_model sites.toml "$method" after
  if [ "$method" != scratch ] && [ ! -s stdout ] && grep -q 'restart.bin.*observe = false' stderr; then
    run_model unobserved.toml "$method" after
  fi
  require_total "$method, with a kill after the write"
done
report_pass "each total is 56"
