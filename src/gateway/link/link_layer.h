#pragma once

#include <functional>

#include "gateway/link/link_protocol.h"

namespace metacomm {

// A session with a neighbor has one priority stream and several data streams. Only frames of the priority
// lane keep their order. The duplicate lane has room only while the link loses packets: a copy sent there
// does not wait while TCP repairs a loss on the priority lane.
enum class Lane : uint8_t { kPriority, kData, kDuplicate };

// What the routing logic needs from the sessions to its neighbors. No method calls back into that logic.
class LinkLayer {
 public:
  // Called from the layer's event loop only.
  struct Handlers {
    // Replaces any earlier session. The last argument estimates the round-trip time.
    std::function<void(GatewayId, Incarnation, Duration)> on_session_opened;
    std::function<void(GatewayId)> on_session_closed;
    // A kProtocol exception closes the session.
    std::function<void(GatewayId, LinkFrameType, const SharedBytes&)> on_frame;
    std::function<void()> on_writable;
    // For a context without a run. If it is set, no session is opened and no other handler is called.
    std::function<void(const RunIdentity&)> on_run_found;
  };

  virtual ~LinkLayer() = default;

  // Call it before the loop runs.
  void SetHandlers(Handlers handlers) { handlers_ = std::move(handlers); }

  // Whether a frame sent now would wait behind only a short socket queue. False without a session.
  virtual bool HasRoom(GatewayId neighbor, Lane lane) const = 0;
  // Whether TCP would transmit a frame of the priority lane without any wait.
  virtual bool CanSendImmediately(GatewayId neighbor) const = 0;
  // The bytes of flushed frames that TCP has not yet transmitted.
  virtual size_t GetUnsentSize(GatewayId neighbor) = 0;
  // Queues the frame, whatever HasRoom says, or drops it if there is no session.
  virtual void Send(GatewayId neighbor, Lane lane, LinkFrameType type, ByteView header, ByteView payload) = 0;
  // Writes the queued frames of the priority lanes.
  virtual void Flush() = 0;
  // The session has stopped answering. It stays in use until a fresh one replaces it.
  virtual void RequestNewSession(GatewayId neighbor) = 0;

 protected:
  Handlers handlers_;
};

}  // namespace metacomm
