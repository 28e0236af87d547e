// Framed TCP connections inside a site, authenticated by the job secret. Everything here belongs to one
// EventLoop and follows its locking rule.
#pragma once

#include "base/system/event_loop.h"
#include "wire/frame.h"
#include "wire/handshake.h"

namespace metacomm {

// Destroying a Connection closes it, discards unsent frames and calls no handler; this is allowed inside
// its own handlers. Handlers are called from the loop only, never from Dial, Send or Flush.
class Connection {
 public:
  // Any handler may be empty.
  struct Handlers {
    // The peer is authenticated.
    std::function<void()> on_connected;
    // `frame` is the sender's header followed by its payload, in storage of its own. A kProtocol exception
    // is logged and closes the connection.
    std::function<void(FrameType, SharedBytes frame)> on_frame;
    // The last call. kProtocol: a refused handshake or malformed input; kSystem: anything else, including
    // a failed dial and an orderly close by the peer.
    std::function<void(const Error&)> on_closed;
  };

  virtual ~Connection() = default;

  virtual void SetHandlers(Handlers handlers) = 0;
  // Copies `header`, shares `payload`, and writes at the end of the loop's round. The queue is unbounded:
  // see GetQueuedSize. Frames sent before authentication wait for it; those sent after a close are dropped.
  // Throws kInvalidArgument if the frame exceeds kMaxFrameSize.
  virtual void Send(FrameType type, ByteView header, SharedBytes payload = {}) = 0;
  // Writes now as much as the socket accepts, up to a payload of several MB, which another thread may write.
  virtual void Flush() = 0;
  // Bytes that the socket has not yet accepted.
  virtual size_t GetQueuedSize() const = 0;
  // Bytes read so far, those of an incomplete frame included. A change shows that the peer is alive.
  virtual uint64_t GetReceivedSize() const = 0;
  // Authenticated and not closed.
  virtual bool IsOpen() const = 0;
  // Whether the peer has sent the job's id, which precedes its authentication.
  virtual bool HasPeerNamedJob() const { return IsOpen(); }
  // The remaining methods need an authenticated connection.
  virtual const ClientIdentity& GetPeer() const = 0;
  // Numeric. This and the following have no effect on a connection without a socket of its own.
  virtual std::string GetLocalHost() const { return ""; }
  // Stops reading past the current frame. Call it inside on_connected or a Listener's handler.
  virtual void DisableReadAhead() {}
  // Takes the socket, for use without framing, inside on_frame. Needs DisableReadAhead.
  virtual FileDescriptor ReleaseSocket() { return {}; }
};

// Resolves `address` in the background, connects and authenticates. Every failure, a timeout included, is
// reported through on_closed; the caller decides when to dial again.
std::unique_ptr<Connection> Dial(EventLoop& loop, const SocketAddress& address,
                                 const Credentials& credentials, Connection::Handlers handlers);

// The counterpart of Dial for an accepted socket; see Listener.
std::unique_ptr<Connection> Authenticate(EventLoop& loop, FileDescriptor socket,
                                         const Credentials& credentials, Connection::Handlers handlers);

}  // namespace metacomm
