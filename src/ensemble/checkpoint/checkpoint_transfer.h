// A worker's side of the transfer of one checkpoint, on a connection of its own. The calls block.
#pragma once

#include <functional>

#include "ensemble/protocol/checkpoint_messages.h"
#include "wire/job_description.h"

namespace metacomm {

enum class TransferOutcome : uint8_t {
  kDone,
  kObsolete,  // These three are as in CheckpointReply.
  kBusy,
  kNoSpace,
  kSameHost,  // See CheckpointTransfer::requires_other_host.
  kDamaged,   // The downloaded contents fail their checksum.
  kFailed,    // The connection was lost, or the transfer was cancelled.
};

struct CheckpointTransfer {
  const ProcessContext& context;
  uint16_t gateway_index = 0;
  std::optional<NeighborAddress> neighbor;  // If set, it replaces the gateway.
  CheckpointHeader header;
  std::function<bool()> is_cancelled;  // Polled several times a second.
  bool requires_other_host = false;    // Than the worker's.
  bool has_alternative = false;        // As in CheckpointRequest.
};

// A checkpoint has a list of the input files that it depends on, and then the unit's own bytes.
struct CheckpointParts {
  SharedBytes inputs, contents;

  uint64_t ComputeChecksum() const;
};

// Returns where a gateway keeps checkpoints if its site has a store_directory, and otherwise "".
std::string GetStoredCheckpointDirectory(const ProcessContext& context, uint16_t gateway_index);

// The bytes of which a gateway's checkpoints get their share, unless its disk has fewer.
uint64_t GetCheckpointSpace(const ProcessContext& context);

// They use that directory directly if this host sees it.
TransferOutcome UploadCheckpoint(const CheckpointTransfer& transfer, const CheckpointParts& parts);
TransferOutcome DownloadCheckpoint(const CheckpointTransfer& transfer, CheckpointParts& parts);

}  // namespace metacomm
