/* Rank 0 gives rank 1 two tasks, and prints the answers: the version of a library. With -DPLUGIN_PATH a task
   loads that library, and otherwise it is linked. Before the second task, rank 0 replaces the library by
   rebuilt.so, and the worker's first process dies in it. */
#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>

enum { kTaskTag = 1, kResultTag, kStopTag };

#ifdef PLUGIN_PATH
static long get_library_version(void) {
  long (*function)(void) = NULL;
  *(void**)&function = dlsym(dlopen(PLUGIN_PATH, RTLD_NOW), "get_library_version");
  return function();
}
#else
long get_library_version(void);
#endif

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank = 0, task = 0;
  long version = 0;
  MPI_Status status;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    for (; task < 2; ++task) {
      if (task == 1 && rename("rebuilt.so", "libversion.so") != 0) return 1;
      MPI_Send(&task, 1, MPI_INT, 1, kTaskTag, MPI_COMM_WORLD);
      MPI_Recv(&version, 1, MPI_LONG, 1, kResultTag, MPI_COMM_WORLD, &status);
      printf("task %d: version %ld\n", task, version);
      fflush(stdout);
    }
    MPI_Send(&task, 1, MPI_INT, 1, kStopTag, MPI_COMM_WORLD);
  }
  while (rank == 1) {
    MPI_Recv(&task, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (status.MPI_TAG == kStopTag) break;
    if (task == 1 && mkdir("has_died", 0700) == 0) raise(SIGKILL);
    version = get_library_version();
    MPI_Send(&version, 1, MPI_LONG, 0, kResultTag, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
