/* A plug-in that counts its process's barriers through the profiling interface. */
#include <mpi.h>

int barrier_count;

int MPI_Barrier(MPI_Comm comm) {
  ++barrier_count;
  return PMPI_Barrier(comm);
}

int initialize_mpi(void) { return MPI_Init(0, 0); }

int finalize_mpi(void) { return MPI_Barrier(MPI_COMM_WORLD) + MPI_Finalize(); }

int main(void) { return initialize_mpi() + finalize_mpi() + (barrier_count != 1); }
