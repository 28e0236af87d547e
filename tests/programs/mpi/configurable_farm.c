// A master-worker program of several generations, whose protocol its arguments select. Rank 0 checks each
// answer. `crash=N` kills the next process of rank 1 before its message number N. With `reply_mask=N`, only
// the tasks of a generation whose indexes are the bits of N are acknowledged. `crash_everywhere` kills rank 1
// once before each of its messages.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { TASK_TAG = 1, RESULT_TAG, REQUEST_TAG, PARAMETER_TAG, ACKNOWLEDGEMENT_TAG, STOP_TAG };
enum { GENERATION_COUNT = 3, STOP_VALUE = -1 };

static char** arguments;
static int rank, rank_count, task_count, reply_mask = -1, messages_until_crash = -1;
// These name a worker's next message in a replay that omits tasks too.
static int generation, latest_task, messages_since_task;

static int has_option(const char* name) {
  for (char** argument = arguments; *argument; ++argument)
    if (strcmp(*argument, name) == 0) return 1;
  return 0;
}

static void count_message(void) {
  char marker[64];
  snprintf(marker, sizeof marker, "killed-%d-%d-%d", generation, latest_task, messages_since_task++);
  if (messages_until_crash-- == 0 ||
      (rank == 1 && has_option("crash_everywhere") && mkdir(marker, 0700) == 0))
    raise(SIGKILL);
}

static void send_value(int value, int destination, int tag) {
  count_message();
  (has_option("synchronous") && tag != PARAMETER_TAG ? MPI_Ssend : MPI_Send)(&value, 1, MPI_INT, destination,
                                                                             tag, MPI_COMM_WORLD);
}

// Returns the message's tag.
static int receive_value(int* value, int source, int tag) {
  MPI_Status status;
  MPI_Request request;
  int is_ready;
  count_message();
  if (has_option("probe")) MPI_Probe(source, tag, MPI_COMM_WORLD, &status);
  if (has_option("iprobe"))
    while (MPI_Iprobe(source, tag, MPI_COMM_WORLD, &is_ready, &status), !is_ready) usleep(100);
  if (has_option("test")) {
    MPI_Irecv(value, 1, MPI_INT, source, tag, MPI_COMM_WORLD, &request);
    while (MPI_Test(&request, &is_ready, &status), !is_ready) usleep(100);
  } else {
    MPI_Recv(value, 1, MPI_INT, source, tag, MPI_COMM_WORLD, &status);
  }
  return status.MPI_TAG;
}

static int is_acknowledged(int task) {
  return (has_option("acknowledgement") || has_option("wildcard_acknowledgement")) &&
         (reply_mask >> (task / 10 % 10) & 1);
}

static void send_task(int task, int worker, int tag) {
  int request;
  if (has_option("requests")) receive_value(&request, worker, REQUEST_TAG);
  send_value(task, worker, tag);
}

static void run_master_generation(void) {
  int parameter = 10000 * generation;
  if (has_option("broadcast_parameter")) {
    MPI_Bcast(&parameter, 1, MPI_INT, 0, MPI_COMM_WORLD);
  } else {
    for (int worker = 1; worker < rank_count; ++worker) send_value(parameter, worker, PARAMETER_TAG);
  }
  for (int index = 0; index < task_count; ++index) {
    const int base_task = 100 * generation + 10 * index;
    for (int worker = 1; worker < rank_count; ++worker) send_task(base_task + worker, worker, TASK_TAG);
    for (int worker = 1, answer; worker < rank_count; ++worker) {
      receive_value(&answer, worker, RESULT_TAG);
      if (answer != parameter + base_task + worker) {
        fprintf(stderr, "task %d has the wrong answer %d\n", base_task + worker, answer);
        MPI_Abort(MPI_COMM_WORLD, 3);
      }
      if (is_acknowledged(base_task + worker)) send_value(0, worker, ACKNOWLEDGEMENT_TAG);
    }
  }
  for (int worker = 1; worker < rank_count && !has_option("counted"); ++worker)
    send_task(STOP_VALUE, worker, has_option("stop_tag") ? STOP_TAG : TASK_TAG);
}

static void run_worker_generation(void) {
  const int task_tag = has_option("stop_tag") || has_option("wildcard_parameter") ? MPI_ANY_TAG : TASK_TAG;
  static int parameter;
  if (has_option("broadcast_parameter")) MPI_Bcast(&parameter, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (has_option("early_parameter")) receive_value(&parameter, 0, PARAMETER_TAG);
  for (int index = 0, value; index < task_count || !has_option("counted"); ++index) {
    if (has_option("requests")) send_value(0, 0, REQUEST_TAG);
    while (receive_value(&value, 0, task_tag) == PARAMETER_TAG) parameter = value;
    latest_task = value;
    messages_since_task = 0;
    if (value == STOP_VALUE) return;
    if (has_option("late_parameter") && parameter / 10000 < value / 100)
      receive_value(&parameter, 0, PARAMETER_TAG);
    send_value(parameter + value, 0, RESULT_TAG);
    if (is_acknowledged(value))
      receive_value(&value, 0, has_option("acknowledgement") ? ACKNOWLEDGEMENT_TAG : MPI_ANY_TAG);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  arguments = argv;
  if (rank == 1 && system("mkdir -p \"$METACOMM_DATA_DIRECTORY\"") != 0) return 1;  // NOLINT(cert-env33-c)
  for (int index = 1, number; index < argc; ++index) {
    sscanf(argv[index], "task_count=%d", &task_count);
    sscanf(argv[index], "reply_mask=%d", &reply_mask);
    // In any other directory, a replay's mkdir would have the outcome of the first process's.
    char marker[4096];
    snprintf(marker, sizeof marker, "%s/%s", getenv("METACOMM_DATA_DIRECTORY"), argv[index]);
    if (rank == 1 && messages_until_crash < 0 && sscanf(argv[index], "crash=%d", &number) == 1 &&
        mkdir(marker, 0700) == 0)
      messages_until_crash = number;
  }
  for (generation = 1; generation <= GENERATION_COUNT; ++generation) {
    if (rank == 0) {
      run_master_generation();
    } else {
      run_worker_generation();
    }
    if (has_option("barrier")) MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) printf("passed\n");
  return MPI_Finalize();
}
