// Usage: file_worker SEED KILLS
// Each worker takes 4 tasks, and makes a seeded sequence of file operations for each. With KILLS "points", it
// is killed once before each operation and each message. With "timer", each of its first 8 processes is
// killed at a random time, also within a system call or a replay.
#include <fcntl.h>
#include <signal.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "check.h"

enum { kTaskCount = 4, kOperationKindCount = 14, kOperationsPerTask = 7 };
static const char* kills;
static FILE *buffered_file, *timed_file, *shared_file;
static sqlite3* database;
static timer_t timer;
static int has_timer;

// A replay sees the rank's data directory as it is.
static int claim_death(int index) {
  char path[4096];
  snprintf(path, sizeof path, "%s/death.%d", getenv("METACOMM_DATA_DIRECTORY"), index);
  return mkdir(path, 0700) == 0;
}

static void pass_kill_point(void) {
  static int index;
  if (strcmp(kills, "points") == 0 && claim_death(index++)) raise(SIGKILL);
}

static void start_kill_timer(void) {
  for (int index = 0; strcmp(kills, "timer") == 0 && index < 8; ++index) {
    if (!claim_death(index)) continue;

    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL};
    const struct itimerspec delay = {.it_value.tv_nsec = 1 + getpid() * 7919L % 1000 * 4000 * (index + 1)};
    has_timer = timer_create(CLOCK_MONOTONIC, &event, &timer) == 0;
    timer_settime(timer, 0, &delay, NULL);
    return;
  }
}

static void cancel_kill_timer(void) {
  if (has_timer) timer_delete(timer);
}

static FILE* open_own_file(const char* name, const char* mode) {
  char path[64];
  snprintf(path, sizeof path, "%s.%d", name, rank);
  return fopen(path, mode);
}

static int read_own_number(const char* name) {
  char text[32] = "0";
  FILE* file = open_own_file(name, "r");
  if (file != NULL) CHECK(fgets(text, sizeof text, file) != NULL && fclose(file) == 0);
  return (int)strtol(text, NULL, 10);
}

static int write_and_close(FILE* file, int value) {
  CHECK(file != NULL);
  pass_kill_point();
  fprintf(file, "%d\n", value);
  CHECK(fclose(file) == 0);
  return value;
}

// `step` is unique in the job. Returns a number that depends on what the operation has read.
static int run_operation(int kind, int step) {
  char text[256], path[64];
  FILE* file = NULL;
  switch (kind) {
    case 0:
      for (int line = 0; line < 300; ++line) fprintf(buffered_file, "%d %d\n", step, line);
      return 0;
    case 1:  // The lines of two processes differ in their lengths.
      for (int line = 0; line < 300; ++line) fprintf(timed_file, "%d %d @%ld\n", step, line, clock() % 2000);
      return 0;
    case 2:
      file = open_own_file("appended", "a");
      if (ftell(file) == 0) fputs("header\n", file);
      return write_and_close(file, step);
    case 3:
      return write_and_close(fopen("shared_log", "a"), step);
    case 4:
      printf("%d\n", step);
      return fflush(stdout);
    case 5:
      fseek(shared_file, 8L * step, SEEK_SET);
      fprintf(shared_file, "%7d\n", step);
      return fflush(shared_file);
    case 6:
      step += read_own_number("state");
      return write_and_close(open_own_file("state", "w"), step);
    case 7:
      step = write_and_close(open_own_file("next", "w"), step + read_own_number("renamed"));
      pass_kill_point();
      snprintf(text, sizeof text, "next.%d", rank);
      snprintf(path, sizeof path, "renamed.%d", rank);
      return step + rename(text, path);
    case 8:
      snprintf(path, sizeof path, "new.%d", step);
      return write_and_close(fopen(path, "wx"), step);
    case 9:
      snprintf(text, sizeof text,
               "mkdir -p work.%d && cd work.%d && rm -f *5.out && echo %d > %d.out && exit $(($(cat *.out | "
               "cksum | "
               "cut -d' ' -f1) %% 100))",
               rank, rank, step, step);
      return system(text);  // NOLINT(cert-env33-c)
    case 10:
      snprintf(text, sizeof text, "INSERT INTO steps VALUES (%d)", step);
      CHECK(sqlite3_exec(database, text, NULL, NULL, NULL) == SQLITE_OK);
      return (int)sqlite3_last_insert_rowid(database);
    case 11:
      step += read_own_number("existing");
      return write_and_close(open_own_file("existing", "r+"), step);
    case 12:
      file = open_own_file("extended", "r+");
      fseek(file, 0, SEEK_END);
      return write_and_close(file, step);
    default:
      file = fopen("shared_times", "a");
      fprintf(file, "%d @%ld\n", step, clock() % 2000);
      return fclose(file);
  }
}

static void run_worker(unsigned seed) {
  char path[64];
  buffered_file = open_own_file("buffered", "w");
  timed_file = open_own_file("timed", "w");
  snprintf(path, sizeof path, "database.%d", rank);
  CHECK(sqlite3_open(path, &database) == SQLITE_OK);
  CHECK(sqlite3_exec(database, "PRAGMA synchronous = OFF; CREATE TABLE steps (step)", NULL, NULL, NULL) ==
        SQLITE_OK);
  for (int index = 0, task; index < kTaskCount; ++index) {
    pass_kill_point();
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    unsigned digest = 0;
    for (int operation = 0; operation < kOperationsPerTask; ++operation) {
      pass_kill_point();
      digest = digest * 31 +
               run_operation(rand_r(&seed) % kOperationKindCount, task * kOperationsPerTask + operation);
    }
    pass_kill_point();
    MPI_Send(&digest, 1, MPI_UNSIGNED, 0, 2, MPI_COMM_WORLD);
  }
  pass_kill_point();
  cancel_kill_timer();
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  kills = argv[2];
  shared_file = fopen("shared_records", "w");
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 0) {
    start_kill_timer();
    run_worker(strtoul(argv[1], NULL, 10) * 100 + rank);
  }
  for (int task = 0; rank == 0 && task < kTaskCount * (size - 1); task += size - 1) {
    for (int worker = 1; worker < size; ++worker)
      MPI_Send(&(int){task + worker - 1}, 1, MPI_INT, worker, 1, MPI_COMM_WORLD);
    for (int worker = 1; worker < size; ++worker) {
      unsigned digest = 0;
      MPI_Recv(&digest, 1, MPI_UNSIGNED, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      printf("digest %d %u\n", task + worker - 1, digest);
    }
  }
  return MPI_Finalize();
}
