// A TCP connection inside a site, between two simulated processes.
#pragma once

#include "process.h"
#include "transport/connection.h"

namespace metacomm::simulation {

class SiteConnection : public std::enable_shared_from_this<SiteConnection> {
 public:
  enum Side : uint8_t { kClient, kGateway };  // An agent has the side kGateway toward its workers.

  SiteConnection(EventQueue& events, Process& client, ClientIdentity identity, Process& gateway)
      : events_(events),
        ends_{{{&client}, {&gateway}}},
        client_identity_(std::move(identity)),
        gateway_identity_(MakeCredentials(gateway.context, ClientRole::kGateway).identity) {}

  // Once per side. Destroying the result closes that side.
  std::unique_ptr<Connection> CreateEnd(Side side, Connection::Handlers handlers);
  // Tells the client, after the gateway has accepted the connection.
  void ReportConnected();
  bool is_established() const { return is_established_; }
  // The other side reads what was sent, and then the end of the stream.
  void CloseSide(Side side);
  // Nothing more arrives in either direction, and nobody is told.
  void DropAllFrames() { is_broken_ = true; }
  // Both sides are told.
  void Reset(bool loses_frames);

 private:
  class Handle;
  struct End {
    Process* process;
    Connection::Handlers handlers;
    bool is_closed = false;
    TimePoint arrival_time;
    uint64_t received_size = 0;
  };

  // Runs `action` in the process at `receiver`, in order, unless that side has closed.
  void Deliver(Side receiver, std::function<void(End&)> action);
  void ReportClosure(Side receiver);

  EventQueue& events_;
  std::array<End, 2> ends_;
  const ClientIdentity client_identity_, gateway_identity_;
  bool is_broken_ = false;
  bool is_established_ = false;
};

}  // namespace metacomm::simulation
