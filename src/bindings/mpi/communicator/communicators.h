#pragma once

#include "mpi/runtime/runtime.h"

namespace metacomm::mpi {

// Collective on `parent`, but needs no communication. Returns MPI_COMM_NULL outside `group`. Throws if a
// member of `parent` has died, or if it is revoked.
MPI_Comm CreateChild(Communicator& parent, const GroupPtr& group, const GroupPtr& remote_group = nullptr);

// Runs the body of a call that stores a new communicator, which `create` returns.
template <typename Factory>
int CreateCommunicator(const char* function, MPI_Comm parent, MPI_Comm* newcomm, const Factory& create) {
  return GuardCall(parent, function, [&] {
    Dereference(newcomm) = MPI_COMM_NULL;
    *newcomm = create();
  });
}

}  // namespace metacomm::mpi
