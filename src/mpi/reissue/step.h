// What rank 0 logs about a worker, and sends to each of its processes (docs/internals/mpi-protocol.md).
#pragma once

#include <algorithm>

#include "datatype/packed_value.h"
#include "mpi/common/address.h"
#include "mpi/datatype/datatype.h"
#include "wire/job_description.h"

namespace metacomm::mpi {

// What a message means according to the [mpi_reissue] table.
enum class MessageRole : uint8_t { kOther, kTask, kResult, kPersistent, kBarrier, kFinalize };

struct Envelope {
  Rank peer = 0;  // The sender of a worker's input, or the destination of its output.
  uint64_t address = 0;
  int source = 0;  // The sender's rank in the communicator.
  int tag = 0;
  uint64_t transfer_id = 0;  // Nonzero if the sender awaits the match.
  METACOMM_FIELDS(peer, address, source, tag, transfer_id)

  bool HasCollectiveTag(CollectiveTag expected) const {
    return GetLane(address) == Lane::kCollective && tag == static_cast<int>(expected);
  }
  // Whether it is a point-to-point message to or from rank 0 with one of `tags`.
  bool HasDeclaredTag(const std::vector<int>& tags) const {
    return peer == kMasterRank && GetLane(address) == Lane::kPointToPoint &&
           std::ranges::any_of(tags, [&](int other) { return other == tag || other == MPI_ANY_TAG; });
  }
};

// One event of a worker. Stored on the wire.
struct Step {
  enum class Kind : uint8_t {
    kInput,   // A message for the worker.
    kOutput,  // A message from it. In a replay: one that it has sent before, and that is suppressed.
    kGap,     // Answered tasks with `count` messages are omitted here.
    kFiller,  // A message of the last such task, for a worker that counts its tasks. These precede their gap.
    kWait,    // Rank 0 waits for a message that is no result, having received `count` such messages.
    kIdle,    // Rank 0 waits for any message, having received `count`, and no worker has a task.
  };

  Kind kind = Kind::kInput;
  MessageRole role = MessageRole::kOther;
  uint64_t id = 0;           // Numbers the inputs of a worker from 1.
  bool is_replayed = false;  // An earlier process has consumed this input.
  // The tasks that follow wait for this input. In kWait and kIdle: rank 0 can do nothing else.
  // In kGap: the next message may be a reply to the filler.
  bool is_ordered = false;
  Envelope envelope;
  uint64_t count = 0;
  uint64_t checksum = 0;  // Of a result's tag and payload.
  Block block;            // Of an input, or of a result that must be reproduced; sent separately.
  METACOMM_FIELDS(kind, role, id, is_replayed, is_ordered, envelope, count, checksum)
};

// Returns the type of the scalar at `offset` of a block that has a type.
inline const Type& GetScalarType(const Block& block, size_t offset) {
  const size_t value_offset = offset % block.type->size();
  return *LocateOffset(*block.type, block.bytes.view().subspan(offset - value_offset), value_offset).scalar;
}

// A program that has polled this often without receiving anything is taken to be blocked.
constexpr uint32_t kBlockingPollCount = 100;

// A receive or probe that has found no message.
struct Stall {
  enum class Kind : uint8_t {
    kPoll,
    kAnyOf,      // The call blocks, but another request may end it.
    kExclusive,  // Only this message ends it.
  };

  Kind kind = Kind::kPoll;
  uint64_t address = 0;
  std::optional<Rank> sender;  // None for MPI_ANY_SOURCE.
  int tag = MPI_ANY_TAG;

  bool Matches(const Envelope& input) const {
    return input.address == address && sender.value_or(input.peer) == input.peer &&
           (tag == MPI_ANY_TAG || tag == input.tag);
  }
};

}  // namespace metacomm::mpi
