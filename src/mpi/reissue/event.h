// What rank 0 logs about a worker, and sends to each of its processes (docs/internals/mpi-protocol.md).
#pragma once

#include <algorithm>

#include "base/serialization.h"
#include "mpi/common/address.h"
#include "mpi/datatype/datatype.h"
#include "wire/job_description.h"

namespace metacomm::mpi {

// What a message means according to the [mpi_reissue] table.
enum class MessageRole : uint8_t { kOther, kTask, kResult, kStop, kPersistent, kBarrier, kFinalize };

struct Envelope {
  Rank peer = 0;  // The sender of a worker's input, or the destination of its output.
  uint64_t address = 0;
  int source = 0;  // The sender's rank in the communicator.
  int tag = 0;
  uint64_t transfer_id = 0;  // Nonzero if the sender awaits the match.
  METACOMM_FIELDS(peer, address, source, tag, transfer_id)

  bool is_collective() const { return GetLane(address) == Lane::kCollective; }
  bool HasCollectiveTag(CollectiveTag expected) const {
    return is_collective() && tag == static_cast<int>(expected);
  }
  // Whether it is a point-to-point message to or from rank 0 with one of `tags`.
  bool HasDeclaredTag(const std::vector<int>& tags) const {
    return peer == kMasterRank && !is_collective() &&
           std::ranges::any_of(tags, [&](int other) { return other == tag || other == MPI_ANY_TAG; });
  }
};

// Events are ordered within a stream. The program's threads have even numbers; below MPI_THREAD_MULTIPLE,
// all have 0. The non-blocking collective operations of a communicator have its address in Lane::kCollective.
using StreamId = uint64_t;
constexpr bool IsOperationStream(StreamId stream) { return stream % 2 == 1; }

// Stands for the values of a large output. Its size is constant.
struct OutputSketch {
  // The sums, with pseudo-random signs, of shares of the floats and of the integers. The L2 norms of the
  // values and of a difference are close to those of their sums (a count sketch).
  std::vector<double> float_sums, integer_sums;
  uint64_t checksum = 0;  // Of the number of scalars, the 1-byte scalars, and the indices of non-finite ones.
  METACOMM_FIELDS(float_sums, integer_sums, checksum)
};

// Bytes in rank 0's LogFile.
struct Extent {
  uint64_t offset = 0, size = 0, checksum = 0;
  METACOMM_FIELDS(offset, size, checksum)
};

// The outcome of a test or wait call.
struct Selection {
  std::vector<uint32_t> indices;  // Of the complete requests, in the call's array.
  uint64_t checksum = 0;          // Of those requests' arguments.
  uint32_t receive_count = 0;     // This many kReceive events of the same call follow.
  bool has_operation = false;     // One is a non-blocking collective operation.
  METACOMM_FIELDS(indices, checksum, receive_count, has_operation)
};

// The outcome of one call of a worker's program. Stored on the wire.
struct Event {
  enum class Kind : uint8_t {
    kReceive,       // The program has got an input. Also: an input that is yet to be received.
    kProbe,         // It has seen one.
    kSelection,     // See Selection.
    kCancellation,  // Of a receive that no message had matched.
    kOutput,
    kGap,  // Only in rank 0's log: answered tasks are omitted here.
  };

  Kind kind = Kind::kReceive;
  MessageRole role = MessageRole::kOther;
  StreamId stream = 0;
  uint64_t failed_poll_count = 0;  // In this stream, since its previous event.
  uint64_t id = 0;                 // Numbers the inputs of a worker from 1, and likewise its gaps.
  Envelope envelope;
  uint64_t checksum = 0;     // Of an output's tag and values.
  uint64_t probed_size = 0;  // Of the payload, which a kProbe lacks.
  // An output depends on the host. Or it answers the only task of a stateless worker, and result_tolerance
  // is infinite.
  bool may_differ = false;
  std::optional<OutputSketch> sketch;  // Replaces an output's block.
  std::optional<Selection> selection;
  Block block;  // Sent separately.
  // The copies of a broadcast share this, so that its payload is stored once.
  std::shared_ptr<std::optional<Extent>> shared_extent;
  METACOMM_FIELDS(kind, role, stream, failed_poll_count, id, envelope, checksum, probed_size, may_differ,
                  sketch, selection)
};

// A receive or probe that has found no message.
struct Stall {
  bool is_poll = false;
  bool is_main = false;  // It is in stream 0.
  // Set if the process can do nothing else until that rank sends a message.
  std::optional<Rank> exclusive_sender;
  bool awaits_any_sender = false;  // The same for a wildcard.
};

}  // namespace metacomm::mpi
