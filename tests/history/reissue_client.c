/* A master-worker MPI program for [mpi_reissue] that runs generations until the file `stop` exists, and
   records each task, execution and answer. A task is two messages with tag 1, and its answer two with tag 2.
     reissue_client SEED */
#include "client_support.h"

enum { kTaskTag = 1, kResultTag, kEndTag, kTasksPerWorker = 6, kParameterCount = 64 };

static int rank, rank_count;
static uint64_t seed;
static int64_t parameters[kParameterCount];
static MPI_Datatype values_type;

static uint64_t DigestValues(const Values* values) {
  const ValuesText text = FormatValues(values);
  return ExtendDigest(1, text.text, strlen(text.text));
}

/* Each part of an answer names its process, in bits that are far below result_tolerance. */
static double EncodePid(void) { return 1 + getpid() * DBL_EPSILON; }
static int DecodePid(double value) { return (int)((value - 1) / DBL_EPSILON); }

static void SendTask(int task, int worker) {
  Values values;
  MakeValues(seed + task, 0, &values);
  RecordEvent("task", "\"task\":%d,\"rank\":%d,\"generation\":%" PRId64 ",\"digest\":%" PRIu64, task, worker,
              parameters[0], DigestValues(&values));
  MPI_Send(&task, 1, MPI_INT, worker, kTaskTag, MPI_COMM_WORLD);
  MPI_Send(&values, 1, values_type, worker, kTaskTag, MPI_COMM_WORLD);
}

static void DistributeTasks(void) {
  const int task_count = kTasksPerWorker * (rank_count - 1), first_task = (int)parameters[0] * task_count;
  int sent_count = 0;
  for (; sent_count < 2 * (rank_count - 1); ++sent_count) {
    SendTask(first_task + sent_count, 1 + sent_count % (rank_count - 1));
  }
  for (int index = 0; index < task_count; ++index) {
    double head[3], tail[3];
    MPI_Status status;
    MPI_Recv(head, 3, MPI_DOUBLE, MPI_ANY_SOURCE, kResultTag, MPI_COMM_WORLD, &status);
    MPI_Recv(tail, 3, MPI_DOUBLE, status.MPI_SOURCE, kResultTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    RecordEvent("answer",
                "\"task\":%.0f,\"rank\":%d,\"generation\":%.0f,\"digest\":%" PRIu64 ",\"part_pids\":[%d,%d]",
                head[0], status.MPI_SOURCE, head[1], (uint64_t)tail[0] << 32 | (uint64_t)tail[1],
                DecodePid(head[2]), DecodePid(tail[2]));
    if (sent_count < task_count) SendTask(first_task + sent_count++, status.MPI_SOURCE);
  }
  for (int worker = 1; worker < rank_count; ++worker)
    MPI_Send(NULL, 0, MPI_INT, worker, kEndTag, MPI_COMM_WORLD);
}

static void AnswerTasks(void) {
  while (1) {
    int task;
    Values values;
    MPI_Status status;
    MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (status.MPI_TAG == kEndTag) return;
    MPI_Recv(&values, 1, values_type, 0, kTaskTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    RecordEvent("execution", "\"task\":%d,\"rank\":%d", task, rank);
    const uint64_t digest = DigestValues(&values);
    const double head[] = {task, (double)parameters[kParameterCount - 1], EncodePid()};
    const double tail[] = {(uint32_t)(digest >> 32), (uint32_t)digest, EncodePid()};
    usleep(MixBits(seed + task) % 40000);
    MPI_Send(head, 3, MPI_DOUBLE, 0, kResultTag, MPI_COMM_WORLD);
    usleep(20000);
    MPI_Send(tail, 3, MPI_DOUBLE, 0, kResultTag, MPI_COMM_WORLD);
  }
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (rank == 0) seed = MixBits(strtoull(arguments[1], NULL, 10));
  MPI_Bcast(&seed, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
  values_type = CreateValuesType();
  MPI_Barrier(MPI_COMM_WORLD);
  RecordEvent("rank_start", "\"rank\":%d", rank);
  for (int generation = 0;; ++generation) {
    const int64_t value = rank != 0 || access("stop", F_OK) == 0 ? -1 : generation;
    for (int index = 0; index < kParameterCount; ++index) parameters[index] = value;
    MPI_Bcast(parameters, kParameterCount, MPI_INT64_T, 0, MPI_COMM_WORLD);
    if (parameters[0] < 0) break;
    (rank == 0 ? DistributeTasks : AnswerTasks)();
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
