// An HTTP server whose clients cannot exhaust its threads or its memory before their token is checked.
#pragma once

#include <httplib.h>

#include <atomic>
#include <map>

#include "base/system/event_loop.h"

namespace metacomm {

// cpp-httplib's own loop gives each connection a thread, and buffers a line of any length. This one reads the
// request's header, of a bounded size, and only then hands it to a thread. It serves one request without a
// body on each connection.
class BoundedServer : public httplib::Server {
 public:
  // Follows bind_to_port or bind_to_any_port, and does not return.
  void ServeRequests();

 private:
  struct Connection {
    FileDescriptor socket;
    std::string header;
  };

  void AcceptConnection(httplib::TaskQueue& threads);
  void ReadHeader(uint64_t connection_id, httplib::TaskQueue& threads);
  Connection TakeConnection(uint64_t connection_id);
  void AnswerRequest(const Connection& connection);

  EventLoop loop_;
  std::map<uint64_t, Connection> incomplete_connections_;  // The oldest is first.
  uint64_t next_connection_id_ = 0;
  std::atomic<size_t> queued_request_count_ = 0;
};

}  // namespace metacomm
