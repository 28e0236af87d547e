#include "fault_injector.h"

#include <csignal>

#include "master_process.h"

namespace metacomm::simulation {

void FaultInjector::ScheduleFaults(Duration duration, Duration mean_interval) {
  end_time_ = events_.now() + duration;
  for (Duration delay = 1s; (delay += events_.DrawDuration(2 * mean_interval)) < duration;) {
    // Faults often come in bursts, where each hits the recovery from the previous one.
    for (uint64_t count = events_.Draw(4) == 0 ? 3 : 1; count > 0; --count) {
      events_.Schedule(delay + events_.DrawDuration(300ms), [this] { InjectFault(); });
    }
  }
}

void FaultInjector::ScheduleRetries(Duration duration) {
  for (int count = 0; count < 4; ++count) {
    ScheduleUndo(events_.DrawDuration(duration), [this] {
      const uint64_t unit_count = world_.workload.unit_count;
      const RangeSet open_units = RangeSet(0, unit_count).Subtract(world_.history.acknowledged_units);
      const uint64_t center =
          open_units.empty() || events_.Draw(4) == 0 ? events_.Draw(unit_count) : open_units.front();
      const uint64_t radius = 1 + events_.Draw(1 + unit_count / 8);
      const RangeSet units(center - std::min(center, radius), std::min(center + radius, unit_count));
      world_.QueueCommand(SimulatedLogCluster::kMasterNode,
                          {.kind = SteeringCommand::Kind::kRetry,
                           .retry = RetryRequest{.unit_ranges = units.ranges().ToMap(),
                                                 .may_discard_rounds = events_.Draw(2) == 0}});
    });
  }
}

void FaultInjector::ScheduleLimits(Duration duration) {
  for (int count = 0; count < 6; ++count) {
    ScheduleUndo(events_.DrawDuration(duration), [this] {
      const uint64_t unit_count = world_.workload.unit_count;
      const uint64_t open_count = unit_count - world_.history.acknowledged_units.size();
      // 0 undoes the limit.
      const uint64_t limit = events_.Draw(2) == 0 ? 0 : unit_count - events_.Draw(1 + open_count);
      world_.QueueCommand(SimulatedLogCluster::kMasterNode,
                          {.kind = SteeringCommand::Kind::kLimit, .value = limit});
    });
  }
}

// From a millisecond to several timeouts, evenly over the orders of magnitude.
Duration FaultInjector::DrawOutage() {
  return 1ms + events_.DrawDuration(Duration(16s) / (1 << events_.Draw(10)));
}

void FaultInjector::ScheduleUndo(Duration delay, std::function<void()> undo) {
  end_time_ = std::max(end_time_, events_.now() + delay);
  events_.Schedule(delay, std::move(undo));
}

void FaultInjector::PauseProcess(Process& process) {
  process.Pause();
  ScheduleUndo(DrawOutage(), [&process] { process.Resume(); });
}

void FaultInjector::InjectFault() {
  const uint64_t kind = events_.Draw(is_mild_ ? 7 : 16);
  if (kind < 4) return FailWorker();
  if (kind < 7) return FailLink();
  if (kind < 11) return FailGateway(DrawEntry(world_.gateways).first);
  if (kind < 15 && world_.has_takeover) return;  // HolderFaults has those.
  if (kind < 14) return FailMaster();
  if (kind < 15) return FailReplica();
  EndAllocation();
}

void FaultInjector::FailWorker() {
  WorkerProcess& worker = *DrawEntry(world_.workers).second;
  if (!worker.IsRunning()) return;
  const uint64_t kind = events_.Draw(is_mild_ ? 2 : 6);
  if (kind < 2) {
    const Workload& workload = world_.workload;
    // After the verdict, the unit waits at most for a restarted worker and for the units ahead of it.
    const Duration verdict_delay = kind == 0 ? 100ms : world_.job.reissue_timeout;
    const TimePoint deadline = events_.now() + verdict_delay + 600ms + 6 * workload.unit_time;
    world_.history.PostponeReissue(worker.queued_units, deadline);
    if (is_mild_) {
      RangeSet units = worker.queued_units;
      if (worker.running_unit) units.Insert(*worker.running_unit);
      units.Erase(world_.history.acknowledged_units);
      units.ForEach([&](uint64_t unit_id) { world_.history.ExpectReissue(unit_id, deadline); });
    }
    return world_.EndWorker(worker, kind == 0 ? std::optional(ExitNotice{.signal = SIGKILL}) : std::nullopt,
                            is_mild_ ? 50ms : DrawOutage());
  }
  if (kind == 3) return worker.BeginDrain();
  ClientProcess& client =
      events_.Draw(3) == 0 ? static_cast<ClientProcess&>(*world_.agents[worker.context.site]) : worker;
  if (kind == 2) return PauseProcess(client);
  if (kind == 4)
    return client.Post(0s, [&client, index = events_.Draw(3)] { client.ResetConnection(index); });
  client.BlockGateway(events_.Draw(2));
  ScheduleUndo(DrawOutage(), [&client] { client.BlockGateway(std::nullopt); });
}

void FaultInjector::FailLink() {
  const auto source = static_cast<SiteIndex>(events_.Draw(world_.job.sites.size()));
  const auto destination = static_cast<SiteIndex>(
      events_.Draw(2) == 0 ? world_.job.master_site : events_.Draw(world_.job.sites.size()));
  // A cut inside a site separates its gateways from each other, which gives it two dispatchers.
  if (source == destination && is_mild_) return;
  Link& forward = world_.GetLink(source, destination);
  Link& backward = world_.GetLink(destination, source);
  const auto set_cut = [&forward, &backward, is_one_way = events_.Draw(3) == 0](bool is_cut) {
    forward.is_cut = is_cut;
    if (!is_one_way) backward.is_cut = is_cut;
  };
  if (events_.Draw(5) == 0 && source != destination) {
    forward.delay += 720ms;
    return ScheduleUndo(DrawOutage(), [&forward] { forward.delay -= 720ms; });
  }
  Duration delay{};
  for (uint64_t count = events_.Draw(3) == 0 ? 4 : 1; count > 0; --count) {
    ScheduleUndo(delay, [set_cut] { set_cut(true); });
    ScheduleUndo(delay += DrawOutage(), [set_cut] { set_cut(false); });
    delay += events_.DrawDuration(500ms);
  }
}

void FaultInjector::FailGateway(GatewayId id) {
  GatewayProcess& gateway = *world_.gateways.at(id);
  SimulatedFileSystem& disk = world_.gateway_disks.at(id);
  if (!gateway.is_alive()) return;
  const uint64_t kind = events_.Draw(8);
  if (kind < 2) return PauseProcess(gateway);
  if (kind == 2) {
    if (events_.Draw(2) == 0) {
      disk.SetCapacity(disk.GetUsedSize() + events_.Draw(2000));
    } else {
      disk.ScheduleFailures(events_.Draw(10), 1 + events_.Draw(5));
    }
    return ScheduleUndo(DrawOutage(), [&disk] { disk.ClearFailures(); });
  }
  gateway.Kill(kind < 5);
  if (kind >= 5) disk.LosePower();
  if (kind == 7) {
    world_.checks_disks = false;
    disk.CopyFrom(SimulatedFileSystem(), false);
  }
  ScheduleUndo(DrawOutage(), [this, id] { world_.StartGateway(id); });
}

// Two synced copies tolerate the loss of one.
bool FaultInjector::MayLoseLogDisk() {
  if (world_.job.replicas.empty() || std::exchange(has_lost_log_disk_, true)) return false;
  world_.checks_disks = false;
  return true;
}

void FaultInjector::FailMaster() {
  MasterProcess& master = *world_.master;
  SimulatedFileSystem& disk = world_.log_cluster.GetNode(SimulatedLogCluster::kMasterNode).disk;
  if (!master.is_alive()) return;
  const uint64_t kind = events_.Draw(10);
  if (kind == 0) return PauseProcess(master);
  if (kind == 1)
    return master.Post(0s, [&master, index = events_.Draw(3)] { master.ResetConnection(index); });
  if (kind == 2) {
    master.BlockGateway(events_.Draw(2));
    return ScheduleUndo(DrawOutage(), [&master] { master.BlockGateway(std::nullopt); });
  }
  if (kind == 3) {
    disk.ScheduleFailures(events_.Draw(10), 1);
    return ScheduleUndo(1s, [&disk] { disk.ClearFailures(); });
  }
  master.Kill(kind < 6);
  if (kind >= 6) {
    disk.LosePower();
    world_.log_cluster.GetNode(SimulatedLogCluster::kMasterNode).memory = {};
  }
  if (kind == 5) old_master_disk_.CopyFrom(disk, true);
  if (kind == 9 && MayLoseLogDisk()) disk.CopyFrom(old_master_disk_, false);
  ScheduleUndo(DrawOutage(), [this] { world_.StartMaster(); });
}

void FaultInjector::FailReplica() {
  SimulatedLogCluster& cluster = world_.log_cluster;
  if (world_.job.replicas.empty()) return;
  const size_t index = events_.Draw(world_.job.replicas.size());
  if (!cluster.GetNode(index).IsRunning()) return;
  cluster.StopProcess(index);
  cluster.GetNode(index).disk.LosePower();
  cluster.GetNode(index).memory = {};
  if (events_.Draw(4) == 0 && MayLoseLogDisk())
    cluster.GetNode(index).disk.CopyFrom(SimulatedFileSystem(), false);
  ScheduleUndo(DrawOutage(), [&cluster, index] { cluster.StartReplica(index); });
}

// Every worker and gateway of a site dies at once, without notices.
void FaultInjector::EndAllocation() {
  const auto site = static_cast<SiteIndex>(events_.Draw(world_.job.sites.size()));
  const Duration outage = DrawOutage();
  for (const auto& [id, gateway] : world_.gateways) {
    if (id.site != site || !gateway->is_alive()) continue;
    gateway->Kill(true);
    ScheduleUndo(outage, [this, id = id] { world_.StartGateway(id); });
  }
  for (const auto& [rank, worker] : world_.workers) {
    if (worker->context.site == site) world_.EndWorker(*worker, std::nullopt, outage);
  }
}

}  // namespace metacomm::simulation
