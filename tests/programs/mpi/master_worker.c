/* A master-worker program that knows nothing of failures. Rank 0 checks every answer.

   Arguments without a colon select its form; see the calls of has_option. POINT:NUMBER:TIMES makes a worker
   die that often, and `hang_` before POINT makes it stop instead. NUMBER is a task at the points `task`,
   `between` (the parts of its answer) and `after`, and a rank at `prologue`, `replay`, `barrier` and
   `finalize`. At `ordinal`, it is the count of tasks that the process has begun. Each execution of a task
   appends a line to the file `executions`. */
#include <signal.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include "check.h"

enum { kTaskTag = 1, kResultTag, kReadyTag, kEndTag, kTotalTag, kSetupTag };
enum { kParameterCount = 200, kGenerationCount = 6 };

static int argument_count;
static char** arguments;
static MPI_Comm comm = MPI_COMM_WORLD;
static int tasks_per_worker = 4, scale, parameters[kParameterCount], is_restarted;

static int has_option(const char* name) {
  for (int index = 1; index < argument_count; ++index) {
    if (strcmp(arguments[index], name) == 0) return 1;
  }
  return 0;
}

/* A replay's new files are private, but its directories are not. */
static int create_marker(const char* name, int number, int index) {
  char path[64];
  snprintf(path, sizeof path, "%s-%d-%d", name, number, index);
  return mkdir(path, 0700) == 0;
}

static void reach_point(const char* point, int number) {
  for (int index = 1; index < argument_count; ++index) {
    char prefix[64];
    const int is_hang = strncmp(arguments[index], "hang_", 5) == 0;
    const int length = snprintf(prefix, sizeof prefix, "%s%s:%d:", is_hang ? "hang_" : "", point, number);
    if (strncmp(arguments[index], prefix, length) != 0) continue;
    for (int count = 0; count < strtol(arguments[index] + length, NULL, 10); ++count) {
      if (create_marker(point, number, count)) raise(is_hang ? SIGSTOP : count % 2 ? SIGSEGV : SIGKILL);
    }
  }
}

static void send_integer(int value, int destination, int tag) {
  (has_option("synchronous") ? MPI_Ssend : MPI_Send)(&value, 1, MPI_INT, destination, tag, comm);
}

static int receive_integer(int source, int tag, MPI_Status* status) {
  int value;
  for (int flag = !has_option("polling"); !flag; usleep(200)) MPI_Iprobe(source, tag, comm, &flag, status);
  MPI_Recv(&value, 1, MPI_INT, source, tag, comm, status);
  return value;
}

static void run_prologue(void) {
  int rank_sum = 0;
  if (rank == 0) scale = 7;
  MPI_Bcast(&scale, 1, MPI_INT, 0, comm);
  if (rank != 0) reach_point("prologue", rank);
  MPI_Allreduce(&rank, &rank_sum, 1, MPI_INT, MPI_SUM, comm);
  CHECK(rank_sum == size * (size - 1) / 2);
  is_restarted = !create_marker("started", rank, 0);
  if (is_restarted) reach_point("replay", rank);
  if (has_option("split_by_host")) {
    MPI_Comm host;
    MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
    MPI_Barrier(host);
    CHECK(host != MPI_COMM_NULL);
  }
  if (!has_option("split")) return;
  MPI_Comm workers;
  MPI_Comm_split(MPI_COMM_WORLD, rank == 0, -rank, &workers);
  MPI_Allreduce(MPI_IN_PLACE, &rank_sum, 1, MPI_INT, MPI_MAX, workers);
  int neighbor = rank;
  MPI_Sendrecv_replace(&neighbor, 1, MPI_INT, (rank + 1) % size, kSetupTag, MPI_ANY_SOURCE, kSetupTag, comm,
                       MPI_STATUS_IGNORE);
  CHECK((neighbor + 1) % size == rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
}

static void send_task(int task, int worker) {
  if (has_option("speaks_first")) receive_integer(worker, kReadyTag, MPI_STATUS_IGNORE);
  send_integer(task, worker, task < 0 && !has_option("same_tags") ? kEndTag : kTaskTag);
  if (task >= 0 && has_option("long_tasks")) send_integer(3 * task, worker, kTaskTag);
}

/* Each worker must answer its own tasks, in order. */
static void distribute_tasks(int first_task) {
  const int task_count = tasks_per_worker * (size - 1), depth = has_option("nonblocking") ? 2 : 1;
  int(*queues)[2] = calloc(size, sizeof *queues);
  int sent_count = 0;
  for (; sent_count < depth * (size - 1); ++sent_count) {
    const int worker = 1 + sent_count % (size - 1);
    send_task(queues[worker][sent_count / (size - 1)] = first_task + sent_count, worker);
  }
  for (int index = 0; index < task_count; ++index) {
    MPI_Status status;
    const int answer =
        receive_integer(has_option("counted") ? 1 + index % (size - 1) : MPI_ANY_SOURCE, kResultTag, &status);
    const int worker = status.MPI_SOURCE;
    CHECK(answer == scale * queues[worker][0] + parameters[1] || has_option("stateful"));
    if (has_option("long_answers")) {
      const int stamp = receive_integer(worker, kResultTag, &status);
      CHECK(receive_integer(worker, kResultTag, &status) == stamp);
    }
    queues[worker][0] = queues[worker][1];
    if (sent_count < task_count) send_task(queues[worker][depth - 1] = first_task + sent_count++, worker);
  }
  for (int worker = 1; worker < size && !has_option("counted"); ++worker) send_task(-1, worker);
  free(queues);
}

static int answer_task(int task) {
  static int executed_count;
  if (has_option("long_tasks")) CHECK(receive_integer(0, kTaskTag, MPI_STATUS_IGNORE) == 3 * task);
  /* A repetition of the task adds no line to the file below, but a directory. */
  if (has_option("gated") && task >= size - 1 && access("gate", F_OK) != 0) {
    char name[48];
    snprintf(name, sizeof name, "gated-%s", getenv("METACOMM_SITE"));
    create_marker(name, task, getpid());
  }
  if (!has_option("many")) {
    FILE* file = fopen("executions", "a");
    CHECK(file != NULL);
    fprintf(file, "%d %s\n", task, getenv("METACOMM_SITE"));
    fclose(file);
  }
  reach_point("task", task);
  reach_point("ordinal", ++executed_count);
  while (has_option("gated") && task >= size - 1 && access("gate", F_OK) != 0) usleep(10000);
  send_integer(scale * task + parameters[1] + (has_option("stateful") ? executed_count : 0), 0, kResultTag);
  /* Two process ids alone may differ by less than the default result_tolerance. */
  const int stamp = is_restarted ? -getpid() : getpid();
  for (int part = 0; part < 2 && has_option("long_answers"); ++part) {
    if (part == 1) reach_point("between", task);
    send_integer(has_option("stamped") ? stamp : task, 0, kResultTag);
  }
  reach_point("after", task);
  return task;
}

/* Returns the sum of the tasks. With the option positive_terms, each adds 1 more, so that task 0 counts. */
static int answer_tasks(void) {
  int total = 0, next_task;
  MPI_Request request = MPI_REQUEST_NULL;
  for (int index = 0; !has_option("counted") || index < tasks_per_worker; ++index) {
    int flag;
    if (has_option("probes_first")) MPI_Iprobe(0, kSetupTag, comm, &flag, MPI_STATUS_IGNORE);
    if (has_option("speaks_first")) send_integer(0, 0, kReadyTag);
    if (!has_option("nonblocking")) {
      next_task = receive_integer(0, MPI_ANY_TAG, MPI_STATUS_IGNORE);
    } else {
      if (index == 0) MPI_Irecv(&next_task, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    const int task = next_task;
    if (task < 0) break;
    if (has_option("nonblocking")) MPI_Irecv(&next_task, 1, MPI_INT, 0, MPI_ANY_TAG, comm, &request);
    total += answer_task(task) + (has_option("positive_terms") ? 1 : 0);
  }
  return total;
}

static long get_peak_kibibytes(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

int main(int argc, char** argv) {
  argument_count = argc;
  arguments = argv;
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
  start_test(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (has_option("long")) tasks_per_worker = 20;
  run_prologue();
  MPI_Request early_barrier = MPI_REQUEST_NULL;
  if (has_option("early_barrier") && rank != 0) MPI_Ibarrier(comm, &early_barrier);
  const int is_long = has_option("many");
  const int generation_count = is_long ? 4000 : has_option("generations") ? kGenerationCount : 1;
  int total = 0;
  long early_peak = 0;
  for (int generation = 0; has_option("generations") || generation < generation_count; ++generation) {
    if (has_option("generations")) {
      parameters[0] = generation == generation_count;
      parameters[1] = rank == 0 ? 1000 * generation : 0;
      MPI_Bcast(parameters, kParameterCount, MPI_INT, 0, comm);
      if (parameters[0]) break;
    }
    if (generation == generation_count / 10) early_peak = get_peak_kibibytes();
    if (rank == 0) distribute_tasks(generation * tasks_per_worker * (size - 1));
    if (rank != 0) total += answer_tasks();
  }
  if (has_option("early_barrier") && rank == 0) MPI_Ibarrier(comm, &early_barrier);
  MPI_Wait(&early_barrier, MPI_STATUS_IGNORE);
  if (is_long) CHECK(get_peak_kibibytes() - early_peak < 2000);
  if (has_option("reduces")) MPI_Allreduce(MPI_IN_PLACE, &total, 1, MPI_INT, MPI_SUM, comm);
  const int total_tag = has_option("same_tags") ? kResultTag : kTotalTag;
  if (has_option("sends_total") && rank != 0) send_integer(has_option("constant") ? 0 : total, 0, total_tag);
  for (int worker = 1; worker < size && has_option("sends_total") && rank == 0; ++worker) {
    total += receive_integer(worker, total_tag, MPI_STATUS_IGNORE);
  }
  if (rank == 0 && has_option("sends_total")) printf("total %d\n", total);
  if (rank != 0) reach_point("barrier", rank);
  MPI_Barrier(comm);
  if (rank != 0) reach_point("finalize", rank);
  return finish_test();
}
