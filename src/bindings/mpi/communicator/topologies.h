#pragma once

#include "bindings/mpi/arguments.h"
#include "bindings/mpi/communicator/communicators.h"

namespace metacomm::mpi {

// Throws MPI_ERR_TOPOLOGY unless the communicator has one of this kind.
const Topology& GetTopology(MPI_Comm comm, int kind);
// As CreateChild, for the given ranks of `parent`.
MPI_Comm CreateWithTopology(Communicator& parent, const std::vector<int>& ranks, Topology topology);
std::vector<int> ListFirstRanks(int count);
void CheckRank(const Communicator& communicator, int rank);

}  // namespace metacomm::mpi
