#pragma once

#include "transport/listener.h"
#include "transport/timer.h"
#include "transport/transport.h"

namespace metacomm {

// Establishes streams between this rank and others of its site. The listening socket is opened on demand.
class StreamConnector {
 public:
  // Receives a stream that is not yet started, or null, with incarnation 0, if a Connect has failed.
  using Handler = std::function<void(ProcessId peer, std::unique_ptr<Stream>)>;

  StreamConnector(EventLoop& loop, Transport& transport, Credentials credentials, std::string host,
                  Handler handler);
  ~StreamConnector();

  // Where other ranks can connect. Throws kSystem.
  SocketAddress GetAddress();
  // Has no effect while an attempt with `peer` is in progress.
  void Connect(Rank peer, const SocketAddress& address);

 private:
  struct Attempt;

  Attempt& StartAttempt(Rank peer, bool is_dialer);
  Connection::Handlers MakeHandlers(Rank peer);
  void Accept(std::unique_ptr<Connection> connection);
  void HandleDescription(Rank peer, ByteView description);
  void Finish(ProcessId peer, std::unique_ptr<Stream> stream);

  EventLoop& loop_;
  Transport& transport_;
  const Credentials credentials_;
  const std::string host_;
  const Handler handler_;
  std::unique_ptr<Listener> listener_;
  std::map<Rank, std::unique_ptr<Attempt>> attempts_;
};

}  // namespace metacomm
