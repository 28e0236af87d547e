// The messages with which workers find, store and fetch checkpoints (docs/internals/checkpoints.md).
#pragma once

#include "base/range_set.h"
#include "store/hosts/neighbor_address.h"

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

// A neighbor stores the checkpoints that the gateways cannot take.
struct NeighborCheckpoint {
  NeighborAddress neighbor;
  CheckpointHeader header;
  METACOMM_FIELDS(neighbor, header)
};

// ---- Between a worker and each gateway of its site, on their ordinary connection. ----

struct CheckpointQuery {
  uint64_t query_id = 0;
  CheckpointKey key;
  bool is_upload = false;  // Asks for a slot for an upload, before the worker copies the unit's state.
  bool is_late = false;    // It has been refused a slot for too long.
  std::string host;
  METACOMM_FIELDS(query_id, key, is_upload, is_late, host)
};

struct CheckpointOffer {
  uint64_t query_id = 0;
  std::optional<CheckpointHeader> header;
  CheckpointReply upload_reply = CheckpointReply::kBusy;
  std::vector<NeighborCheckpoint> neighbor_checkpoints;
  std::vector<NeighborAddress> upload_neighbors;  // In the order in which to try them.
  METACOMM_FIELDS(query_id, header, upload_reply, neighbor_checkpoints, upload_neighbors)
};

struct CheckpointDiscard {
  uint64_t unit_id = 0;
  METACOMM_FIELDS(unit_id)
};

// ---- Between an agent and each gateway of its site. ----

// The site's units save checkpoints. An agent that can store them answers with its inventory.
struct NeighborRequest {
  METACOMM_FIELDS()
};

// The agent sends it again after each change, and after each NeighborRemoval.
struct NeighborInventory {
  NeighborAddress neighbor;
  std::string store_name;  // The same for a later agent with the same files.
  std::string host;
  std::vector<CheckpointHeader> headers;
  uint64_t removal_count = 0;  // Of the NeighborRemovals on this connection, which `headers` reflects.
  METACOMM_FIELDS(neighbor, store_name, host, headers, removal_count)
};

struct NeighborRemoval {
  RangeSet units;
  METACOMM_FIELDS(units)
};

// ---- On a connection of its own, in frames of the type kCheckpoint. ----

struct CheckpointRequest {
  bool is_upload = false;
  CheckpointHeader header;
  bool is_direct = false;        // The worker would write or read the file in the site's store itself.
  bool has_alternative = false;  // It would rather upload to a neighbor than wait for long.
  METACOMM_FIELDS(is_upload, header, is_direct, has_alternative)
};

// After kAccepted, header.size bytes follow without framing, unless the transfer is direct. The receiver
// confirms an upload with one byte.
struct CheckpointResponse {
  CheckpointReply reply = CheckpointReply::kBusy;
  uint64_t direct_file_id = 0;  // If not zero, the name of the file in GetStoredCheckpointDirectory.
  METACOMM_FIELDS(reply, direct_file_id)
};

// What the writer of a direct upload sends instead of the contents.
enum class DirectUploadSignal : uint8_t { kProgress, kSynced };

// A file begins with a record of its header, which is written last. After a power loss, the header's checksum
// of the contents shows a file that is incomplete.
constexpr uint64_t kCheckpointContentOffset = 128;
// Checkpoints get this fraction of a spool or store. Uploads get it of a gateway's time, and so of its
// network and its disk whatever their speeds.
constexpr int kCheckpointShareDivisor = 4;
// A checkpoint that waits longer is late: it goes to a neighbor, or `status` says that the interval has
// grown.
inline Duration GetMaxCheckpointDelay(Duration interval) { return std::max<Duration>(interval / 2, 2s); }
// A transfer that makes no progress for this long is ended.
constexpr Duration kCheckpointStallTimeout = 30s;

}  // namespace metacomm
