#include "testing/simulated_network.h"

#include <algorithm>
#include <utility>

namespace metacomm::simulation {
namespace {

// The frame header, the TLS record and a TCP/IP header.
constexpr size_t kFrameOverhead = 66;
constexpr Duration kDialInterval = 50ms;

}  // namespace

struct SimulatedNetwork::Session {
  bool is_broken = false;
  std::array<std::map<Lane, TimePoint>, 2>
      arrival_times;  // By direction, for the lanes that keep their order.
};

class SimulatedNetwork::Port final : public LinkLayer {
 public:
  struct Neighbor {
    Port* port;
    Link* link;
    std::shared_ptr<Session> session;
  };

  Port(SimulatedNetwork& network, Process& process)
      : process(process),
        id{process.context.site, static_cast<uint16_t>(process.context.rank)},
        network_(network) {}

  bool HasRoom(GatewayId neighbor_id, Lane lane) const override {
    const auto entry = neighbors.find(neighbor_id);
    if (entry == neighbors.end()) return false;
    if (lane == Lane::kPriority) return true;
    const Neighbor& neighbor = entry->second;
    if (lane == Lane::kDuplicate) return neighbor.link->loss_period != 0;
    if (neighbor.session->is_broken) return false;
    const Duration wait = neighbor.link->busy_until - neighbor.link->max_queue_delay - network_.events_.now();
    if (wait >= 0s && !std::exchange(awaits_room_, true)) {
      process.Post(wait + 1ms, [this] {
        awaits_room_ = false;
        handlers_.on_writable();
      });
    }
    return wait < 0s;
  }

  bool CanSendImmediately(GatewayId /*neighbor*/) const override { return true; }
  size_t GetUnsentSize(GatewayId /*neighbor*/) override { return 0; }

  void Send(GatewayId neighbor_id, Lane lane, LinkFrameType type, ByteView header,
            ByteView payload) override {
    const auto entry = neighbors.find(neighbor_id);
    if (entry == neighbors.end()) return;
    const auto& [receiver, link, session] = entry->second;
    session->is_broken |= link->is_cut;
    if (session->is_broken) return;
    Bytes frame(header.size() + payload.size());
    std::ranges::copy(payload, std::ranges::copy(header, frame.begin()).out);
    const Duration delay = ComputeDelay(entry->second, lane, frame.size());
    receiver->process.Post(delay, [receiver = receiver, source = id, session = session, type,
                                   frame = SharedBytes(std::move(frame))] {
      if (!session->is_broken && receiver->HasSession(source, session))
        receiver->handlers_.on_frame(source, type, frame);
    });
  }

  void Flush() override {}
  void RequestNewSession(GatewayId neighbor) override {
    network_.attempts_.try_emplace(std::minmax(id, neighbor));
  }

  bool HasSession(GatewayId neighbor, const std::shared_ptr<Session>& session) const {
    const auto entry = neighbors.find(neighbor);
    return entry != neighbors.end() && entry->second.session == session;
  }
  const Handlers& handlers() const { return handlers_; }

  Process& process;
  const GatewayId id;
  std::map<GatewayId, Neighbor> neighbors;  // Those with which it has a session.

 private:
  Duration ComputeDelay(const Neighbor& neighbor, Lane lane, size_t size) {
    EventQueue& events = network_.events_;
    Link& link = *neighbor.link;
    link.carried_size += size;
    ++link.frame_count;
    link.busy_until = std::max(link.busy_until, events.now()) +
                      FromSeconds(static_cast<double>(size + kFrameOverhead) / link.bytes_per_second);
    TimePoint arrival_time = std::max(link.busy_until, link.stalled_until) + link.delay;
    if (link.loss_period != 0 && events.Draw(link.loss_period) == 0) arrival_time += 2 * link.delay;
    if (lane != Lane::kData) {
      TimePoint& previous_time = neighbor.session->arrival_times[id < neighbor.port->id ? 0 : 1][lane];
      arrival_time = previous_time = std::max(arrival_time, previous_time);
    } else if (link.max_data_jitter > 0s) {
      arrival_time += events.DrawDuration(link.max_data_jitter);
    }
    return arrival_time - events.now();
  }

  SimulatedNetwork& network_;
  mutable bool awaits_room_ = false;
};

SimulatedNetwork::SimulatedNetwork(EventQueue& events, int handshake_round_trip_count)
    : events_(events), handshake_round_trip_count_(handshake_round_trip_count) {
  events.ScheduleAt(events.now(), [this] { RepairSessions(); });
}

SimulatedNetwork::~SimulatedNetwork() = default;

LinkLayer& SimulatedNetwork::AddGateway(Process& process) {
  Port& port = *ports_.emplace_back(std::make_unique<Port>(*this, process));
  current_ports_[port.id] = &port;
  for (const auto& [id, other] : current_ports_) {
    if (id != port.id) attempts_[std::minmax(id, port.id)].reset();
  }
  return port;
}

void SimulatedNetwork::ResetSession(GatewayId first, GatewayId second) {
  for (const auto& [id, neighbor_id] : {std::pair(first, second), std::pair(second, first)}) {
    Port& port = *current_ports_.at(id);
    const auto entry = port.neighbors.find(neighbor_id);
    const Link& link = GetLink(neighbor_id.site, id.site);
    if (entry == port.neighbors.end()) continue;
    entry->second.session->is_broken = true;
    if (link.is_cut) continue;
    port.process.Post(link.delay, [this, &port, neighbor_id = neighbor_id, session = entry->second.session] {
      if (!port.HasSession(neighbor_id, session)) return;
      port.neighbors.erase(neighbor_id);
      port.handlers().on_session_closed(neighbor_id);
      attempts_.try_emplace(std::minmax(port.id, neighbor_id));
    });
  }
}

void SimulatedNetwork::ResetSessionsOf(GatewayId gateway) {
  for (const auto& [id, port] : current_ports_) ResetSession(gateway, id);
}

void SimulatedNetwork::RepairSessions() {
  const TimePoint now = events_.now();
  events_.ScheduleAt(now + kDialInterval, [this] { RepairSessions(); });
  for (auto entry = attempts_.begin(); entry != attempts_.end();) {
    auto& [ids, ready_time] = *entry;
    Port& first = *current_ports_.at(ids.first);
    Port& second = *current_ports_.at(ids.second);
    const Link& forward = GetLink(first.id.site, second.id.site);
    const Link& backward = GetLink(second.id.site, first.id.site);
    // A handshake waits in the same FIFO as the old session's frames.
    if (forward.is_cut || backward.is_cut || !first.process.IsRunning() || !second.process.IsRunning() ||
        std::max(forward.busy_until, backward.busy_until) > now + 1s) {
      ready_time.reset();
    } else if (!ready_time) {
      ready_time = now + handshake_round_trip_count_ * (forward.delay + backward.delay);
    }
    const bool is_ready = ready_time && *ready_time < now + 1ms;
    if (is_ready) OpenSession(first, second);
    entry = is_ready ? attempts_.erase(entry) : std::next(entry);
  }
}

void SimulatedNetwork::OpenSession(Port& first, Port& second) {
  const Duration round_trip_time =
      GetLink(first.id.site, second.id.site).delay + GetLink(second.id.site, first.id.site).delay;
  const auto session = std::make_shared<Session>();
  for (const auto& [port, other] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    port->process.Post([this, port = port, other = other, session, round_trip_time] {
      port->neighbors[other->id] = {other, &GetLink(port->id.site, other->id.site), session};
      port->handlers().on_session_opened(other->id, other->process.context.incarnation, round_trip_time);
    });
  }
}

}  // namespace metacomm::simulation
