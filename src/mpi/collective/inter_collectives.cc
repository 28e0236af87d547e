#include "mpi/collective/inter_collectives.h"

#include <climits>

#include "base/serialization.h"
#include "mpi/collective/team.h"

namespace metacomm::mpi {
namespace {

// What a leader has received from the other leader, or its error, which the rest of its group cannot see.
struct LeaderReport {
  std::vector<int64_t> values;
  int error_class = MPI_SUCCESS;
  std::string error_message;
  METACOMM_FIELDS(values, error_class, error_message)
};

Block SwapBlocks(Communicator& communicator, int peer, int tag, const Block& block) {
  CollectiveCall call(communicator, tag);
  call.Send(peer, block);
  Block result = call.Receive(peer);
  call.Finish();
  return result;
}

Block BroadcastLocally(Communicator& local, int root, Block block) {
  CollectiveCall call(local, CollectiveTag::kBroadcast);
  block = BroadcastBlock(call, root, std::move(block));
  call.Finish();
  return block;
}

// Returns the other group's reduction on rank 0.
std::optional<Block> SwapReductions(Communicator& communicator, const Reducer& reducer, const Block& input) {
  const std::optional<Block> total = RunReduce(communicator.local(), 0, reducer, input);
  if (!total) return std::nullopt;
  return SwapBlocks(communicator, 0, static_cast<int>(CollectiveTag::kData), *total);
}

}  // namespace

void RunInterBarrier(Communicator& communicator) {
  RunBarrier(communicator.local());
  if (communicator.rank() == 0) SwapBlocks(communicator, 0, static_cast<int>(CollectiveTag::kBarrier), {});
  RunBarrier(communicator.local());
}

void RunInterBroadcast(Communicator& communicator, int root, const Buffer& buffer) {
  if (root == MPI_PROC_NULL) return;
  CollectiveCall call(communicator, CollectiveTag::kBroadcast);
  if (root != MPI_ROOT) {
    return buffer.Unpack(
        BroadcastLocally(communicator.local(), 0, call.rank() == 0 ? call.Receive(root) : Block()));
  }
  const Block block = PackContribution(buffer);
  call.Send(0, block);
  call.Finish();
  ThrowIfRefused(block);
}

void RunInterReduce(Communicator& communicator, int root, const Reducer& reducer, const Buffer& buffer) {
  if (root == MPI_PROC_NULL) return;
  CollectiveCall call(communicator);
  if (root == MPI_ROOT) {
    call.ReceiveAndFinish(0, buffer);
    return;
  }
  const Block input = PackContribution(buffer);
  const std::optional<Block> total = RunReduce(communicator.local(), 0, reducer, input);
  if (total) call.Send(root, *total);
  call.Finish();
  ThrowIfRefused(input);
}

void RunInterAllreduce(Communicator& communicator, const Reducer& reducer, const Block& input,
                       const Buffer& output) {
  const Block total = BroadcastLocally(communicator.local(), 0,
                                       SwapReductions(communicator, reducer, input).value_or(Block()));
  ThrowIfRefused(input);
  output.Unpack(total);
}

void RunInterReduceScatter(Communicator& communicator, const Reducer& reducer, const Block& input,
                           const std::vector<int>& counts, const Buffer& output) {
  const Block part =
      RunBlockScatter(communicator.local(), SwapReductions(communicator, reducer, input), counts);
  ThrowIfRefused(input);
  output.Unpack(part);
}

std::vector<int64_t> SwapBetweenLeaders(Communicator& local, int leader, Communicator* bridge,
                                        int remote_leader, int tag, const std::vector<int64_t>& values) {
  LeaderReport report;
  if (local.rank() == leader) {
    // Apart from the tags of the bridge's own collective operations.
    constexpr int kFirstTag = 16;
    try {
      report.values = Deserialize<std::vector<int64_t>>(SwapBlocks(*bridge, remote_leader,
                                                                   kFirstTag + tag % (INT_MAX - kFirstTag),
                                                                   {nullptr, Serialize(values)})
                                                            .bytes);
    } catch (const MpiError& error) {
      if (error.error_class() == kFatalErrorClass) throw;
      report = {{}, error.error_class(), error.what()};
    }
  }
  report = Deserialize<LeaderReport>(BroadcastLocally(local, leader, {nullptr, Serialize(report)}).bytes);
  if (report.error_class != MPI_SUCCESS) throw MpiError(report.error_class, report.error_message);
  return report.values;
}

}  // namespace metacomm::mpi
