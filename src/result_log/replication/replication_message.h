// The messages between the master and a replica (docs/internals/replication.md). A connection delivers them
// in order.
#pragma once

#include <functional>

#include "result_log/storage/log_history.h"

namespace metacomm {

struct ReplicationMessage {
  enum class Kind : uint8_t {
    kPromiseRequest = 1,   // Master. `value` is its incarnation.
    kPromise = 2,          // Replica. `summary` describes its disk before this promise.
    kRejection = 3,        // Replica. `value` is the higher epoch that it has promised.
    kProbe = 4,            // Master. `value` is a serial number.
    kProbeReply = 5,       // Replica. Confirms that the epoch was current when probe `value` arrived.
    kStart = 6,            // Master. The replica discards what follows `position`.
    kAppend = 7,           // Master. Records for `position`, or none; `value` is the commit position.
    kAcknowledgement = 8,  // Replica. It has synced everything before `position`.
    kFetch = 9,            // Either side. Requests the records at `position`.
    kRecords = 10,         // The reply. If they are damaged it has none, and `value` is the next intact one.
    kDiskState = 11,       // Replica, also without a promise. `value` is 1 while it waits for space, else 0.
    kCommands = 12,        // Replica. In place of records, the list of its queued SteeringCommands.
    kSteering = 13,        // Master. In place of records, the committed SteeringState.
    kScrubRequest = 14,    // Master. The replica checks and repairs its records before `position`.
    kScrubReply = 15,      // Replica. Those before `position` are intact.
  };

  Kind kind = Kind::kProbe;
  uint64_t epoch = 0;  // Of the master that sent this message or the request that it answers.
  uint64_t position = 0;
  uint64_t value = 0;
  std::optional<LogSummary> summary;
  METACOMM_FIELDS(kind, epoch, position, value, summary)

  // Whole records, which follow the fields in the frame. Set by Parse only.
  SharedBytes records;

  // Throws kProtocol if `frame` is malformed.
  static ReplicationMessage Parse(const SharedBytes& frame) {
    ByteReader reader(frame);
    ReplicationMessage message;
    ReadValue(reader, frame, message);
    message.records = frame.Slice(reader.remaining());
    return message;
  }
};

// Queues the frame `header` + `payload` on one connection. It must not call back into the sender.
using SendFunction = std::function<void(uint64_t peer, ByteView header, const SharedBytes& payload)>;

}  // namespace metacomm
