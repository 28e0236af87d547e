// The collective operations of an inter-communicator that are more than a RunExchange. Each group works on
// its local communicator, and its rank 0 talks to the other group. `root` is MPI_ROOT, MPI_PROC_NULL or a
// remote rank.
#pragma once

#include "mpi/collective/collectives.h"

namespace metacomm::mpi {

void RunInterBarrier(Communicator& communicator);
void RunInterBroadcast(Communicator& communicator, int root, const Buffer& buffer);
// `buffer` is the root's output, and the input of the other group.
void RunInterReduce(Communicator& communicator, int root, const Reducer& reducer, const Buffer& buffer);
void RunInterAllreduce(Communicator& communicator, const Reducer& reducer, const Block& input,
                       const Buffer& output);
void RunInterReduceScatter(Communicator& communicator, const Reducer& reducer, const Block& input,
                           const std::vector<int>& counts, const Buffer& output);

// Collective on `local`, whose rank `leader` swaps its `values` with rank `remote_leader` of `bridge`.
// Returns the other leader's values on every rank. The other arguments matter only on the leader.
std::vector<int64_t> SwapBetweenLeaders(Communicator& local, int leader, Communicator* bridge,
                                        int remote_leader, int tag, const std::vector<int64_t>& values);

}  // namespace metacomm::mpi
