/* Shared by the MPI test programs. A failed check aborts the job. */
#ifndef CHECK_H
#define CHECK_H

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int rank, size;

#define CHECK(condition)                                                                           \
  do {                                                                                             \
    if (!(condition)) {                                                                            \
      fprintf(stderr, "%s:%d: rank %d: check failed: %s\n", __FILE__, __LINE__, rank, #condition); \
      MPI_Abort(MPI_COMM_WORLD, 9);                                                                \
    }                                                                                              \
  } while (0)

static inline int get_error_class(int error_code) {
  int error_class;
  MPI_Error_class(error_code, &error_class);
  return error_class;
}

static inline int get_count(const MPI_Status* status, MPI_Datatype datatype) {
  int count;
  MPI_Get_count(status, datatype, &count);
  return count;
}

static inline void start_test(int* argc, char*** argv) {
  int provided;
  MPI_Init_thread(argc, argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  CHECK(provided == MPI_THREAD_MULTIPLE);
}

/* Prints the line that the test driver expects. */
static inline int finish_test(void) {
  MPI_Finalize();
  if (rank == 0) printf("passed with %d ranks\n", size);
  return 0;
}

#endif
