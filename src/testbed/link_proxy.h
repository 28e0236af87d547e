// One emulated link: a TCP proxy whose connections share a LinkQueue in each direction.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "base/system/event_loop.h"
#include "testbed/link_queue.h"
#include "transport/socket.h"

namespace metacomm {

// Side 0 is the dialing site and side 1 the listening site. A direction has the index of its sending side.
// Must outlive the event loop's last round.
class LinkProxy {
 public:
  // Listens on every route. Throws kSystem if an address is unavailable.
  LinkProxy(EventLoop& loop, const EmulatedLink& link);

  void SetShape(size_t direction, const LinkShape& shape);
  void SetCut(size_t direction, bool is_cut);
  // Aborts every connection at both ends, and discards its data in flight.
  void ResetConnections();

  const LinkQueue& GetQueue(size_t direction) const { return directions_.at(direction).queue; }
  size_t GetConnectionCount() const { return connections_.size(); }

 private:
  struct Route {
    FileDescriptor listener;
    ResolvedAddress target;
  };
  struct Side {
    FileDescriptor socket;
    uint32_t watched_events = 0;  // 0 if the socket is not in the event loop.
    bool is_established = false;
    bool is_queued = false;  // In Direction::readers.
    bool is_input_closed = false;
    bool is_close_pending = false;  // The peer's close has arrived, behind `output`.
    bool is_output_closed = false;
    std::deque<Bytes> output;
    size_t output_offset = 0;  // In output.front().
    size_t output_size = 0;
  };
  struct Connection {
    uint64_t id = 0;
    size_t route_index = 0;
    std::array<Side, 2> sides;
  };
  struct Direction {
    LinkQueue queue;
    std::deque<uint64_t> readers;  // Connections that may have input, served round-robin.
  };

  void LimitReceiveBuffer(const FileDescriptor& socket) const;
  void AcceptConnections(size_t route_index);
  void DialTarget(Connection& connection);
  void HandleEvents(uint64_t connection_id, size_t side_index, uint32_t events);
  void ReadInput(Connection& connection, size_t side_index, TimePoint now);
  void WriteOutput(Connection& connection, size_t side_index);
  void DeliverSegment(Segment segment, size_t side_index);
  void SendControl(const Connection& connection, size_t direction, Segment::Kind kind);
  void AbortSide(Side& side);
  // Updates the watched events of both sides, or removes the connection if it has ended.
  void UpdateConnection(Connection& connection);
  // Delivers what has arrived, fills both FIFOs and sets the timer.
  void AdvanceQueues();

  EventLoop& loop_;
  std::vector<Route> routes_;
  std::array<Direction, 2> directions_;
  std::map<uint64_t, Connection> connections_;
  uint64_t next_connection_id_ = 1;
  EventLoop::TimerId timer_;
};

}  // namespace metacomm
