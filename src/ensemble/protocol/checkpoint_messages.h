// The messages with which workers find, store and fetch checkpoints (docs/internals/checkpoints.md).
#pragma once

#include "base/serialization.h"

namespace metacomm {

struct CheckpointKey {
  uint64_t unit_id = 0;
  // The latest that has discarded the unit, or a later one: release 0.3.0 stored the job's.
  uint64_t generation = 0;
  uint64_t binding = 0;  // A checksum of the revision, the unit's input and the format of the checkpoint.
  bool operator==(const CheckpointKey&) const = default;
  METACOMM_FIELDS(unit_id, generation, binding)

  // Whether an attempt with this key may continue a checkpoint with `stored_key`.
  bool Accepts(const CheckpointKey& stored_key) const {
    return unit_id == stored_key.unit_id && binding == stored_key.binding &&
           generation <= stored_key.generation;
  }
};

struct CheckpointHeader {
  CheckpointKey key;
  Duration progress{};  // The compute time of all attempts that it continues. The largest is the latest.
  uint32_t restart_count = 0;              // Of the attempt that saved it.
  uint64_t size = 0, input_list_size = 0;  // The former includes the latter.
  uint64_t checksum = 0;
  uint32_t context_id = 0;  // Of the worker that saved it.
  METACOMM_FIELDS(key, progress, restart_count, size, input_list_size, checksum, context_id)
};

enum class CheckpointReply : uint8_t {
  kAccepted,
  kObsolete,  // The gateway has a later checkpoint than the upload, or no longer has the one to download.
  kBusy,
  kNoSpace,
};

// ---- Between a worker and each gateway of its site, on their ordinary connection. ----

struct CheckpointQuery {
  uint64_t query_id = 0;
  CheckpointKey key;
  bool is_upload = false;  // Asks for a slot for an upload, before the worker copies the unit's state.
  METACOMM_FIELDS(query_id, key, is_upload)
};

struct CheckpointOffer {
  uint64_t query_id = 0;
  std::optional<CheckpointHeader> header;
  CheckpointReply upload_reply = CheckpointReply::kBusy;
  METACOMM_FIELDS(query_id, header, upload_reply)
};

struct CheckpointDiscard {
  uint64_t unit_id = 0;
  METACOMM_FIELDS(unit_id)
};

// ---- On a connection of its own, in frames of the type kCheckpoint. ----

// After a reply of kAccepted, header.size bytes follow without framing. The gateway confirms an upload with
// one byte.
struct CheckpointRequest {
  bool is_upload = false;
  CheckpointHeader header;
  METACOMM_FIELDS(is_upload, header)
};

// Checkpoints get this fraction of a gateway's spool, and of its time, and so of its network and its disk
// whatever their speeds.
constexpr int kCheckpointShareDivisor = 4;
// A transfer that makes no progress for this long is ended.
constexpr Duration kCheckpointStallTimeout = 30s;

}  // namespace metacomm
