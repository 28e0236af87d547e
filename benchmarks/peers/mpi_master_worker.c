/* MPI master-worker with no fault tolerance. Rank 0 keeps PREFETCH tasks outstanding per rank
   (REMOTE_PREFETCH for other sites). */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

#include "peer_log.h"
#include "peer_task.h"

enum { TAG_CONNECT, TAG_TASK, TAG_REPLY, TAG_STOP };

/* A blocking call spins. Workers whose units sleep poll instead, so that ranks can outnumber the cores. */
static int wait_for_request(MPI_Request* request) {
  const double unit_seconds = get_workload()->mean_seconds;
  for (int attempt = 0;; ++attempt) {
    int is_complete;
    MPI_Status status;
    MPI_Test(request, &is_complete, &status);
    if (is_complete) return status.MPI_TAG;
    if (attempt > 2 && unit_seconds > 0) usleep(unit_seconds < 0.05 ? 1000 : 10000);
  }
}

static void run_worker(void* task, void* reply) {
  const int prefetch =
      (int)get_integer_parameter(get_integer_parameter("SITE_INDEX") == 0 ? "PREFETCH" : "REMOTE_PREFETCH");
  MPI_Request request;
  MPI_Isend(&prefetch, 1, MPI_INT, 0, TAG_CONNECT, MPI_COMM_WORLD, &request);
  wait_for_request(&request);
  for (;;) {
    MPI_Irecv(task, (int)get_task_size(), MPI_BYTE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
    if (wait_for_request(&request) == TAG_STOP) return;
    MPI_Isend(reply, (int)execute_task(task, reply), MPI_BYTE, 0, TAG_REPLY, MPI_COMM_WORLD, &request);
    wait_for_request(&request);
  }
}

static void run_master(void* task, void* reply, int rank_count) {
  open_peer_log();
  for (;;) {
    MPI_Status status;
    MPI_Recv(reply, (int)get_reply_capacity(), MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD,
             &status);
    if (status.MPI_TAG == TAG_REPLY && append_reply(reply)) break;
    for (int count = status.MPI_TAG == TAG_CONNECT ? *(int*)reply : 1; count > 0 && make_next_task(task);
         --count) {
      MPI_Send(task, (int)get_task_size(), MPI_BYTE, status.MPI_SOURCE, TAG_TASK, MPI_COMM_WORLD);
    }
  }
  close_peer_log();
  for (int rank = 1; rank < rank_count; ++rank) MPI_Send(NULL, 0, MPI_BYTE, rank, TAG_STOP, MPI_COMM_WORLD);
}

int main(int argument_count, char** arguments) {
  int rank, rank_count, thread_level;
  MPI_Init_thread(&argument_count, &arguments, MPI_THREAD_FUNNELED, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  void *task = calloc(1, get_task_size()), *reply = calloc(1, get_reply_capacity());
  if (rank == 0) {
    run_master(task, reply, rank_count);
  } else {
    run_worker(task, reply);
  }
  free(reply);
  free(task);
  return MPI_Finalize();
}
