// Usage: shell_worker KILLED_TASK COMMAND...
// Rank 0 sends the tasks 1 to N, one for each command. The worker runs that command in a shell, and answers
// with its exit status, which rank 0 prints. It also writes each task's number to three files that it keeps
// open. It is killed once, before KILLED_TASK.
#include <fcntl.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "check.h"

int main(int argc, char** argv) {
  const int is_worker = strcmp(getenv("METACOMM_RANK"), "0") != 0;
  const int truncated_file =
      is_worker ? open("truncated", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600) : -1;
  start_test(&argc, &argv);
  const int appended_file = is_worker ? open("appended", O_WRONLY | O_CREAT | O_APPEND, 0600) : -1;
  const int updated_file = is_worker ? open("updated", O_RDWR | O_CREAT, 0600) : -1;
  for (int task = 1, status; task + 1 < argc; ++task) {
    if (rank == 0) {
      MPI_Sendrecv(&task, 1, MPI_INT, 1, 1, &status, 1, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      printf("%d\n", WEXITSTATUS(status));
      continue;
    }
    MPI_Recv(&task, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (task == strtol(argv[1], NULL, 10) && mkdir("../has_died", 0700) == 0) raise(SIGKILL);
    dprintf(truncated_file, "%d\n", task);
    dprintf(appended_file, "%d\n", task);
    dprintf(updated_file, "%d\n", task);
    status = system(argv[task + 1]);  // NOLINT(cert-env33-c)
    MPI_Send(&status, 1, MPI_INT, 0, 2, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
