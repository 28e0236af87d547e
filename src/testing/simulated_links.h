// Test support: the RouterCores of a job on a simulated clock and network.
#pragma once

#include "gateway/routing/router_driver.h"
#include "testing/simulated_network.h"

namespace metacomm {

class SimulatedLinks {
 public:
  using Path = simulation::Link;

  // `on_started` installs the handlers of each new core. Site i has the ranks 100 i + 1 to 100 i + 100. The
  // links between sites carry 2.5 MB/s with a delay of 80 ms.
  SimulatedLinks(size_t site_count, size_t gateway_count, uint32_t seed,
                 std::function<void(RouterCore&)> on_started)
      : events_(seed), on_started_(std::move(on_started)) {
    for (SiteIndex site = 0; site < static_cast<SiteIndex>(site_count); ++site) {
      job_.sites.push_back({.first_rank = static_cast<Rank>(100 * site + 1), .worker_count = 100});
      job_.sites.back().gateways.resize(gateway_count);
      for (SiteIndex other = 0; other < site; ++other) {
        job_.links.push_back({site, other});
        GetPath(site, other) = GetPath(other, site) = {80ms, 2.5e6};
      }
      for (size_t index = 0; index < gateway_count; ++index)
        ids_.push_back({site, static_cast<uint16_t>(index)});
    }
    for (const GatewayId id : ids_) StartGateway(id);
    RunFor(0s);
  }

  const std::vector<GatewayId>& ids() const { return ids_; }
  TimePoint now() const { return events_.now(); }
  Path& GetPath(SiteIndex from, SiteIndex to) { return network_.GetLink(from, to); }
  bool IsRunning(GatewayId id) const { return nodes_.at(id)->is_alive(); }
  // The core transmits after the current event.
  RouterCore& GetCore(GatewayId id) { return nodes_.at(id)->driver->ModifyCore(); }
  LinkStatistics GetStatistics(GatewayId id, SiteIndex site) {
    return GetCore(id).GetLinkStatistics(site, nodes_.at(id)->GetTime());
  }
  void RunFor(Duration duration) { events_.RunFor(duration); }

  void StartGateway(GatewayId id) {
    Node& node = processes_.emplace_back(
        events_,
        ProcessContext{.job = job_, .site = id.site, .rank = id.index, .incarnation = processes_.size() + 1});
    nodes_[id] = &node;
    node.clock_offset = events_.DrawDuration(1000s);
    node.driver.emplace(node, node.context, network_.AddGateway(node));
    on_started_(GetCore(id));
  }
  void KillGateway(GatewayId id) {
    nodes_.at(id)->Kill(true);
    network_.ResetSessionsOf(id);
  }
  void PauseGateway(GatewayId id, Duration duration) {
    Node& node = *nodes_.at(id);
    node.Pause();
    node.resume_time = now() + duration;
    events_.Schedule(duration, [this, &node] {
      if (now() >= node.resume_time) node.Resume();
    });
  }
  void ResetSession(GatewayId first, GatewayId second) { network_.ResetSession(first, second); }

 private:
  struct Node : simulation::Process {
    using Process::Process;
    std::optional<RouterDriver> driver;
    TimePoint resume_time;
  };

  JobDescription job_;
  std::vector<GatewayId> ids_;
  simulation::EventQueue events_;
  simulation::SimulatedNetwork network_{events_, 0};
  std::function<void(RouterCore&)> on_started_;
  std::deque<Node> processes_;
  std::map<GatewayId, Node*> nodes_;
};

}  // namespace metacomm
