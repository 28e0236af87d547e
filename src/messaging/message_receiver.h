#pragma once

#include "wire/job_description.h"

namespace metacomm {

// Where a Messenger delivers. Methods are called with the messenger's mutex held, from a thread inside
// Progress, WaitUntil or Finalize or from the background thread, never from Send. They may call Send, and
// must not wait or throw. Every message is delivered: the layer above bounds those that nobody asked for.
class MessageReceiver {
 public:
  virtual ~MessageReceiver() = default;

  // Starts the next message from `source`, and returns storage for its `payload_size` bytes, which must
  // stay valid until EndMessage or HandlePeerDeath. `header` is valid during the call only. Messages of
  // different sources may overlap.
  virtual uint8_t* BeginMessage(Rank source, ByteView header, size_t payload_size) = 0;
  // The payload of the message from `source` is complete.
  virtual void EndMessage(Rank source) = 0;

  // `rank` has ended without Finalize. Called once on every rank; nothing more arrives from `rank`, and a
  // message that has begun does not end. Sends to it are complete.
  virtual void HandlePeerDeath(Rank rank) = 0;
  // The process must exit with `exit_status`: a rank has called Abort, or this rank cannot take part (it
  // was refused by the gateways, or declared dead while it was paused). `reason` is a complete message.
  virtual void HandleAbort(int exit_status, const std::string& reason) = 0;
};

}  // namespace metacomm
