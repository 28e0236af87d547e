#include "testbed/link_proxy.h"

#include <sys/epoll.h>

#include <algorithm>

#include "base/error.h"

namespace metacomm {
namespace {

// Emulates the receive window: a sender is not read while this much waits for its receiver.
constexpr size_t kMaximumOutputSize = size_t{1} << 20;

bool ShouldRetry() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

LinkProxy::LinkProxy(EventLoop& loop, const EmulatedLink& link)
    : loop_(loop), directions_{Direction{LinkQueue(link.shape)}, Direction{LinkQueue(link.shape)}} {
  for (const EmulatedRoute& route : link.routes) {
    FileDescriptor listener = ListenOn(route.listen_address);
    LimitReceiveBuffer(listener);
    loop_.Watch(listener.get(), EPOLLIN,
                [this, index = routes_.size()](uint32_t) { AcceptConnections(index); });
    routes_.push_back({std::move(listener), ResolveFirstAddress(route.target_address)});
  }
}

// An autotuned receive buffer would be a second, much longer queue in front of the FIFO.
void LinkProxy::LimitReceiveBuffer(const FileDescriptor& socket) const {
  constexpr int kSize = 64 << 10;
  if (const double rate = directions_[0].queue.shape().bits_per_second; rate > 0 && rate < 200e6)
    setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kSize, sizeof kSize);
}

void LinkProxy::SetShape(size_t direction, const LinkShape& shape) {
  directions_.at(direction).queue.SetShape(shape);
  AdvanceQueues();
}

void LinkProxy::SetCut(size_t direction, bool is_cut) {
  directions_.at(direction).queue.SetCut(is_cut, GetMonotonicTime());
  AdvanceQueues();
}

void LinkProxy::ResetConnections() {
  for (auto& [id, connection] : connections_) {
    for (Side& side : connection.sides) AbortSide(side);
  }
  connections_.clear();
}

void LinkProxy::AcceptConnections(size_t route_index) {
  while (FileDescriptor socket = AcceptSocket(routes_[route_index].listener.get())) {
    const uint64_t id = next_connection_id_++;
    Connection& connection = connections_[id];
    connection.id = id;
    connection.route_index = route_index;
    connection.sides[0].socket = std::move(socket);
    SendControl(connection, 0, Segment::Kind::kConnectRequest);
    UpdateConnection(connection);
  }
  AdvanceQueues();
}

void LinkProxy::DialTarget(Connection& connection) {
  Side& side = connection.sides[1];
  try {
    side.socket = StartConnect(routes_[connection.route_index].target);
    LimitReceiveBuffer(side.socket);
    // Reads and writes report EAGAIN until the connection completes, and then its error if it failed.
    side.is_established = true;
  } catch (const Error&) {
    AbortSide(side);
    SendControl(connection, 1, Segment::Kind::kReset);
  }
}

void LinkProxy::SendControl(const Connection& connection, size_t direction, Segment::Kind kind) {
  directions_[direction].queue.Push({connection.id, kind}, GetMonotonicTime());
}

void LinkProxy::AbortSide(Side& side) {
  if (side.socket) {
    loop_.Unwatch(side.socket.get());
    const linger immediate_reset{.l_onoff = 1, .l_linger = 0};
    setsockopt(side.socket.get(), SOL_SOCKET, SO_LINGER, &immediate_reset, sizeof immediate_reset);
  }
  side = Side{.is_established = true, .is_input_closed = true, .is_output_closed = true};
}

void LinkProxy::HandleEvents(uint64_t connection_id, size_t side_index, uint32_t events) {
  Connection& connection = connections_.at(connection_id);
  Side& side = connection.sides[side_index];
  if (!side.is_established && (directions_[0].queue.is_cut() || directions_[1].queue.is_cut())) {
    // The dialer gave up during a cut, so the target never sees this attempt.
    AbortSide(side);
    connections_.erase(connection_id);
    return;
  }
  if (!side.is_established) {
    side.is_queued = true;  // Its input is read once the handshake ends.
  } else if ((events & ~EPOLLOUT) != 0 && !side.is_queued && !side.is_input_closed) {
    side.is_queued = true;
    directions_[side_index].readers.push_back(connection_id);
  }
  WriteOutput(connection, side_index);
  UpdateConnection(connection);
  AdvanceQueues();
}

void LinkProxy::ReadInput(Connection& connection, size_t side_index, TimePoint now) {
  Side& side = connection.sides[side_index];
  Direction& direction = directions_[side_index];
  side.is_queued = false;
  if (side.is_input_closed || connection.sides[1 - side_index].output_size >= kMaximumOutputSize) return;
  static thread_local Bytes buffer;
  const size_t segment_size = direction.queue.GetSegmentSize();
  if (buffer.size() < segment_size) buffer.resize(segment_size);
  const ssize_t size = recv(side.socket.get(), buffer.data(), segment_size, 0);
  if (size > 0) {
    direction.queue.Push({connection.id, Segment::Kind::kData, Bytes(buffer.data(), buffer.data() + size)},
                         now);
    if (static_cast<size_t>(size) == segment_size) {
      side.is_queued = true;
      direction.readers.push_back(connection.id);
    }
  } else if (size == 0) {
    side.is_input_closed = true;
    SendControl(connection, side_index, Segment::Kind::kClose);
  } else if (!ShouldRetry()) {
    AbortSide(side);
    SendControl(connection, side_index, Segment::Kind::kReset);
  }
}

void LinkProxy::WriteOutput(Connection& connection, size_t side_index) {
  Side& side = connection.sides[side_index];
  while (!side.output.empty()) {
    const ByteView data = ByteView(side.output.front()).subspan(side.output_offset);
    const ssize_t size = send(side.socket.get(), data.data(), data.size(), MSG_NOSIGNAL);
    if (size < 0) {
      if (ShouldRetry()) return;
      AbortSide(side);
      SendControl(connection, side_index, Segment::Kind::kReset);
      return;
    }
    side.output_size -= size;
    side.output_offset += size;
    if (side.output_offset == side.output.front().size()) {
      side.output.pop_front();
      side.output_offset = 0;
    }
  }
  if (side.is_close_pending && !side.is_output_closed) {
    shutdown(side.socket.get(), SHUT_WR);
    side.is_output_closed = true;
  }
}

void LinkProxy::DeliverSegment(Segment segment, size_t side_index) {
  const auto entry = connections_.find(segment.connection_id);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  Side& side = connection.sides[side_index];
  switch (segment.kind) {
    case Segment::Kind::kConnectRequest:
      SendControl(connection, 1, Segment::Kind::kConnectReply);
      break;
    case Segment::Kind::kConnectReply:
      side.is_established = true;
      side.is_queued = false;
      SendControl(connection, 0, Segment::Kind::kConnectConfirmation);
      break;
    case Segment::Kind::kConnectConfirmation:
      DialTarget(connection);
      break;
    case Segment::Kind::kData:
      if (side.is_output_closed) break;
      side.output_size += segment.payload.size();
      side.output.push_back(std::move(segment.payload));
      WriteOutput(connection, side_index);
      break;
    case Segment::Kind::kClose:
      side.is_close_pending = true;
      WriteOutput(connection, side_index);
      break;
    case Segment::Kind::kReset:
      AbortSide(side);
      connections_.erase(entry);
      return;
  }
  UpdateConnection(connection);
}

void LinkProxy::UpdateConnection(Connection& connection) {
  bool has_ended = true;
  for (size_t index = 0; index < 2; ++index) {
    Side& side = connection.sides[index];
    has_ended = has_ended && side.is_input_closed && side.is_output_closed;
    uint32_t events = side.output.empty() ? 0 : uint32_t{EPOLLOUT};
    if (!side.is_queued && !side.is_input_closed &&
        connection.sides[1 - index].output_size < kMaximumOutputSize) {
      events |= side.is_established ? EPOLLIN : EPOLLRDHUP;
    }
    if (!side.socket || events == side.watched_events) continue;
    // A socket without events leaves the loop, because epoll always reports errors and hang-ups.
    if (events == 0) {
      loop_.Unwatch(side.socket.get());
    } else if (side.watched_events != 0) {
      loop_.SetEvents(side.socket.get(), events);
    } else {
      loop_.Watch(side.socket.get(), events,
                  [this, id = connection.id, index](uint32_t ready) { HandleEvents(id, index, ready); });
    }
    side.watched_events = events;
  }
  if (has_ended) connections_.erase(connection.id);
}

void LinkProxy::AdvanceQueues() {
  // Bounds one round, so that an unlimited link does not starve the rest of the event loop.
  constexpr int kMaximumReadCount = 64;
  const TimePoint now = GetMonotonicTime();
  for (size_t index = 0; index < 2; ++index) {
    Direction& direction = directions_[index];
    while (auto segment = direction.queue.Pop(now)) DeliverSegment(std::move(*segment), 1 - index);
    for (int count = 0;
         count < kMaximumReadCount && !direction.readers.empty() && direction.queue.CanAccept(now); ++count) {
      const auto entry = connections_.find(direction.readers.front());
      direction.readers.pop_front();
      if (entry == connections_.end()) continue;
      ReadInput(entry->second, index, now);
      UpdateConnection(entry->second);
    }
  }
  TimePoint next_time = TimePoint::max();
  for (const Direction& direction : directions_) {
    const bool can_read = !direction.readers.empty() && direction.queue.CanAccept(now);
    next_time = std::min(next_time, can_read ? now : direction.queue.GetNextEventTime(now));
  }
  loop_.CancelTimer(timer_);
  if (next_time != TimePoint::max()) {
    timer_ = loop_.StartTimer(next_time - GetMonotonicTime(), [this] { AdvanceQueues(); });
  }
}

}  // namespace metacomm
