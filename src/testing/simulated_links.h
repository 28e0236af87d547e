// Test support: the RouterCores of a job on a simulated clock and network.
#pragma once

#include <random>

#include "gateway/routing/router_core.h"

namespace metacomm {

class SimulatedLinks {
 public:
  // One direction between two sites, or the network inside one.
  struct Path {
    double bytes_per_second = 2.5e6;
    Duration delay = 80ms;
    Duration max_queue_delay = 500ms;  // Past it, the data lane has no room.
    Duration max_data_jitter{};        // Reorders the frames of the data lane.
    bool is_cut = false;               // Silently breaks the sessions that use it.
    TimePoint stalled_until;  // Nothing arrives before it, as if a process on the path were not scheduled.
    TimePoint busy_until;
    uint64_t carried_size = 0;
  };

  // `on_started` installs the handlers of each new core. Site i has the ranks 100 i + 1 to 100 i + 100.
  SimulatedLinks(size_t site_count, size_t gateway_count, uint32_t seed,
                 std::function<void(RouterCore&)> on_started)
      : random_(seed), on_started_(std::move(on_started)) {
    for (size_t site = 0; site < site_count; ++site) {
      job_.sites.push_back({.first_rank = static_cast<Rank>(100 * site + 1), .worker_count = 100});
      job_.sites.back().gateways.resize(gateway_count);
      GetPath(site, site) = {.bytes_per_second = 1.25e9, .delay = 100us};
      for (size_t index = 0; index < gateway_count; ++index)
        ids_.push_back({static_cast<SiteIndex>(site), static_cast<uint16_t>(index)});
    }
    for (const GatewayId id : ids_) StartGateway(id);
    RepairSessions();
  }

  const std::vector<GatewayId>& ids() const { return ids_; }
  TimePoint now() const { return now_; }
  Path& GetPath(SiteIndex from, SiteIndex to) { return paths_[{from, to}]; }
  bool IsRunning(GatewayId id) const { return nodes_.contains(id); }
  // The core transmits after the current event.
  RouterCore& GetCore(GatewayId id) {
    Node& node = *nodes_.at(id);
    if (!node.is_transmitting) ScheduleTransmit(node, now_);
    node.is_modified = true;
    return node.core;
  }
  LinkStatistics GetStatistics(GatewayId id, SiteIndex site) {
    return GetCore(id).GetLinkStatistics(site, GetClock(*nodes_.at(id)));
  }

  void RunFor(Duration duration) {
    const TimePoint end = now_ + duration;
    while (!events_.empty() && events_.begin()->first <= end) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end;
  }

  void StartGateway(GatewayId id) {
    nodes_[id] = std::make_shared<Node>(*this, id, ++incarnation_count_);
    // Each process has a clock of its own.
    nodes_[id]->clock_offset = std::chrono::milliseconds(random_() % 1'000'000);
    on_started_(GetCore(id));
  }
  void KillGateway(GatewayId id) {
    for (const GatewayId neighbor : ids_) ResetSession(id, neighbor);
    nodes_.erase(id);
  }
  void PauseGateway(GatewayId id, Duration duration) { nodes_.at(id)->paused_until = now_ + duration; }
  // Loses the frames in flight, and tells both ends after the path's delay.
  void ResetSession(GatewayId first, GatewayId second) {
    const auto entry = sessions_.find(std::minmax(first, second));
    if (entry == sessions_.end() || entry->second->is_broken) return;
    entry->second->is_broken = true;
    for (const auto& [id, neighbor] : {std::pair(first, second), std::pair(second, first)}) {
      ScheduleOnNode(id, now_ + GetPath(neighbor.site, id.site).delay,
                     [this, neighbor, session = entry->second](Node& node) {
                       if (node.sessions[neighbor] != session) return;
                       node.sessions.erase(neighbor);
                       GetCore(node.id).HandleSessionClosed(neighbor, GetClock(node));
                     });
    }
  }

 private:
  struct Session {
    bool is_broken = false;
    bool is_stale = false;
    std::map<GatewayId, TimePoint> priority_arrival_times;  // By receiver.
  };

  struct Node final : LinkLayer {
    Node(SimulatedLinks& owner, GatewayId own_id, Incarnation own_incarnation)
        : network(owner),
          id(own_id),
          incarnation(own_incarnation),
          core(owner.job_, id, incarnation, *this) {}

    bool HasRoom(GatewayId neighbor, Lane lane) const override {
      const auto session = sessions.find(neighbor);
      if (session == sessions.end() || !session->second) return false;
      const Path& path = network.GetPath(id.site, neighbor.site);
      return lane == Lane::kPriority ||
             (!session->second->is_broken && path.busy_until < network.now_ + path.max_queue_delay);
    }
    bool CanSendImmediately(GatewayId) const override { return true; }
    void Send(GatewayId neighbor, Lane lane, LinkFrameType type, ByteView header, ByteView payload) override {
      Bytes frame(header.size() + payload.size());
      std::ranges::copy(payload, std::ranges::copy(header, frame.begin()).out);
      network.CarryFrame(*this, neighbor, lane, type, std::move(frame));
    }
    void Flush() override {}
    void RequestNewSession(GatewayId neighbor) override { sessions.at(neighbor)->is_stale = true; }

    SimulatedLinks& network;
    GatewayId id;
    Incarnation incarnation;
    RouterCore core;
    std::map<GatewayId, std::shared_ptr<Session>> sessions;
    Duration clock_offset{};
    TimePoint paused_until;
    TimePoint transmit_time = TimePoint::max();
    bool is_transmitting = false;
    bool is_modified = false;
  };

  TimePoint GetClock(const Node& node) const { return now_ + node.clock_offset; }

  // Drops `action` if the process is killed before `time`, and delays it while the process is paused.
  void ScheduleOnNode(GatewayId id, TimePoint time, std::function<void(Node&)> action) {
    if (!IsRunning(id)) return;
    events_.emplace(time,
                    [this, weak_node = std::weak_ptr(nodes_.at(id)), action = std::move(action)]() mutable {
                      const std::shared_ptr<Node> node = weak_node.lock();
                      if (!node) return;
                      if (now_ < node->paused_until) {
                        ScheduleOnNode(node->id, node->paused_until + 1ns, std::move(action));
                        return;
                      }
                      action(*node);
                    });
  }

  void ScheduleTransmit(Node& target, TimePoint time) {
    if (time >= target.transmit_time) return;
    target.transmit_time = time;
    ScheduleOnNode(target.id, time, [this, time](Node& node) {
      if (node.transmit_time != time) return;
      node.transmit_time = TimePoint::max();
      node.is_modified = false;
      node.is_transmitting = true;
      const TimePoint deadline = node.core.Transmit(GetClock(node)) - node.clock_offset;
      node.is_transmitting = false;
      // Timers have a resolution of a millisecond. The limit stands for the sockets' writable events.
      ScheduleTransmit(node, node.is_modified ? now_ + 10us : std::clamp(deadline, now_ + 1ms, now_ + 20ms));
    });
  }

  void CarryFrame(Node& sender, GatewayId neighbor, Lane lane, LinkFrameType type, const SharedBytes& frame) {
    const std::shared_ptr<Session> session = sender.sessions[neighbor];
    Path& path = GetPath(sender.id.site, neighbor.site);
    if (session && path.is_cut) session->is_broken = true;
    if (!session || session->is_broken) return;
    constexpr size_t kOverhead = 66;
    path.carried_size += frame.size();
    path.busy_until = std::max(path.busy_until, now_) +
                      FromSeconds(static_cast<double>(frame.size() + kOverhead) / path.bytes_per_second);
    TimePoint arrival_time = std::max(path.busy_until, path.stalled_until) + path.delay;
    if (lane == Lane::kPriority) {
      TimePoint& previous_time = session->priority_arrival_times[neighbor];
      arrival_time = previous_time = std::max(arrival_time, previous_time);
    } else {
      arrival_time += path.max_data_jitter * (random_() % 101) / 100;
    }
    ScheduleOnNode(neighbor, arrival_time, [this, source = sender.id, session, type, frame](Node& node) {
      if (!session->is_broken && node.sessions[source] == session)
        GetCore(node.id).HandleFrame(source, type, frame, GetClock(node));
    });
  }

  // Opens a session wherever one is needed and possible, as LinkManager does.
  void RepairSessions() {
    events_.emplace(now_ + 500ms, [this] { RepairSessions(); });
    for (const auto& [first, first_node] : nodes_) {
      for (const auto& [second, second_node] : nodes_) {
        const Path& forward = GetPath(first.site, second.site);
        const Path& backward = GetPath(second.site, first.site);
        if (first >= second || forward.is_cut || backward.is_cut ||
            now_ <= std::max(first_node->paused_until, second_node->paused_until))
          continue;
        // A handshake waits in the same FIFO as the old session's frames.
        if (std::max(forward.busy_until, backward.busy_until) > now_ + 1s) continue;
        std::shared_ptr<Session>& session = sessions_[{first, second}];
        if (session && !session->is_stale && first_node->sessions[second] == session &&
            second_node->sessions[first] == session)
          continue;
        session = first_node->sessions[second] = second_node->sessions[first] = std::make_shared<Session>();
        GetCore(first).HandleSessionOpened(second, second_node->incarnation, forward.delay + backward.delay,
                                           GetClock(*first_node));
        GetCore(second).HandleSessionOpened(first, first_node->incarnation, forward.delay + backward.delay,
                                            GetClock(*second_node));
      }
    }
  }

  JobDescription job_;
  std::vector<GatewayId> ids_;
  std::mt19937 random_;
  std::function<void(RouterCore&)> on_started_;
  TimePoint now_{1000s};
  std::multimap<TimePoint, std::function<void()>> events_;
  std::map<std::pair<SiteIndex, SiteIndex>, Path> paths_;
  std::map<GatewayId, std::shared_ptr<Node>> nodes_;
  std::map<std::pair<GatewayId, GatewayId>, std::shared_ptr<Session>> sessions_;
  Incarnation incarnation_count_ = 0;
};

}  // namespace metacomm
