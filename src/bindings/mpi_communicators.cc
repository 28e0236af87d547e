#include "mpi/runtime.h"

using namespace metacomm::mpi;

int MPI_Comm_rank(MPI_Comm comm, int* rank) {
  return GuardCall(comm, __func__, [&] { Dereference(rank) = GetCommunicator(comm)->rank(); });
}

int MPI_Comm_size(MPI_Comm comm, int* size) {
  return GuardCall(comm, __func__, [&] { Dereference(size) = GetCommunicator(comm)->size(); });
}
