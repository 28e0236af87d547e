// Site-aware collective operations. Data crosses each link at most once per direction, and is forwarded in
// its sender's formats, so only the final consumer converts it. A refusal is reported to the ranks that need
// the value, and the operation completes on all others.
#pragma once

#include "mpi/datatype/reduction.h"
#include "mpi/runtime/point_to_point.h"

namespace metacomm::mpi {

// The part of a buffer that belongs to each rank. Empty where MPI ignores the argument.
using BufferParts = std::vector<Buffer>;

// Packs a contribution. If the declared ABI refuses it, the result is an error block. Without `must_copy`,
// the block may refer to the buffer.
Block PackContribution(const Buffer& buffer, bool must_copy = false);

// Direct messages, by the other rank. Those between two ranks match in order. Also for an inter-communicator.
using Transfers = std::vector<std::pair<int, Buffer>>;
void RunExchange(Communicator& communicator, const Transfers& sends, const Transfers& receives);

void RunBarrier(Communicator& communicator);
void RunBroadcast(Communicator& communicator, int root, const Buffer& buffer);

// A missing buffer is MPI_IN_PLACE.
void RunGather(Communicator& communicator, int root, const std::optional<Buffer>& input,
               const BufferParts& outputs);
// `is_uniform` says that all parts have the same type signature.
void RunScatter(Communicator& communicator, int root, bool is_uniform, const BufferParts& inputs,
                const std::optional<Buffer>& output);
void RunAllgather(Communicator& communicator, const std::optional<Buffer>& input, const BufferParts& outputs);
// Empty `inputs` is MPI_IN_PLACE.
void RunAlltoall(Communicator& communicator, const BufferParts& inputs, const BufferParts& outputs);

// The order of a reduction depends only on the sites of the ranks, not on timing or the root.
// RunReduce returns the result on `root`. It does not throw for an `input` that is an error block.
std::optional<Block> RunReduce(Communicator& communicator, int root, const Reducer& reducer,
                               const Block& input);
// In these two, `input` may borrow `output`.
void RunReduceInto(Communicator& communicator, int root, const Reducer& reducer, const Block& input,
                   const Buffer& output);
void RunAllreduce(Communicator& communicator, const Reducer& reducer, const Block& input,
                  const Buffer& output);
// Returns the reduction over all lower ranks, or nothing on rank 0.
std::optional<Block> RunExclusiveScan(Communicator& communicator, const Reducer& reducer, const Block& input);
// Returns on each rank its number of values, in `counts`, of `total`, which rank 0 has.
Block RunBlockScatter(Communicator& communicator, const std::optional<Block>& total,
                      const std::vector<int>& counts);
// The same for the reduction.
void RunReduceScatter(Communicator& communicator, const Reducer& reducer, const Block& input,
                      const std::vector<int>& counts, const Buffer& output);

}  // namespace metacomm::mpi
