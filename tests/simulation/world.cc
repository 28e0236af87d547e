#include "world.h"

#include "master_process.h"
#include "result_log/reader/result_reader.h"
#include "spool/spool.h"

namespace metacomm::simulation {
namespace {

template <typename Derived, typename... Arguments>
Derived* AddProcess(World& world, Arguments&&... arguments) {
  auto process = std::make_unique<Derived>(world, std::forward<Arguments>(arguments)...);
  Derived* pointer = process.get();
  world.processes.push_back(std::move(process));
  return pointer;
}

bool HasOutcomesAfterPowerLoss(const SimulatedFileSystem& disk, const RangeSet& units) {
  SimulatedFileSystem copy = CopyDurableRecords(disk);
  try {
    const ResultReader reader(copy, "log", UnitScope::kAll);
    return units.Subtract(reader.state().saved_units).Subtract(reader.state().failed_units).empty();
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

World::World(uint64_t seed, JobDescription job, const Workload& workload)
    : events(seed), job(std::move(job)), workload(workload), log_cluster(seed) {
  log_cluster.log_options = {"log", this->job.job_id, 1 << 20, 256 << 10, 64 << 10, 64};
  log_cluster.replication_options = {.replica_count = this->job.replicas.size()};
  log_cluster.now = events.now();
}

// A connection that is destroyed must not notify a process that no longer exists.
World::~World() {
  for (const std::unique_ptr<Process>& process : processes) {
    if (process->is_alive()) process->Kill(false);
  }
}

ProcessContext World::MakeContext(SiteIndex site, Rank rank) {
  return {.job = job,
          .site = site,
          .rank = rank,
          .incarnation = processes.size() + 1,
          .host = fmt::format("host{}", rank / workers_per_host),
          .data_directory = "gateway",
          .run = {job.job_id}};
}

void World::StartAll() {
  for (size_t site = 0; site < job.sites.size(); ++site) {
    for (size_t index = 0; index < job.sites[site].gateways.size(); ++index) {
      const GatewayId id{static_cast<SiteIndex>(site), static_cast<uint16_t>(index)};
      gateway_disks.emplace(id, events.Draw(UINT64_MAX));
      StartGateway(id);
    }
    agents.push_back(AddProcess<AgentProcess>(*this, MakeContext(site, 0)));
  }
  for (Rank rank = 1; rank < job.GetWorldSize(); ++rank) StartWorker(rank);
  if (!has_takeover) StartMaster();
}

void World::StartWorker(Rank rank) {
  workers[rank] = AddProcess<WorkerProcess>(*this, MakeContext(job.GetSiteOfRank(rank), rank));
}

void World::StartGateway(GatewayId id) {
  SimulatedFileSystem& disk = gateway_disks.at(id);
  disk.ClearFailures();
  gateways[id] = AddProcess<GatewayProcess>(*this, MakeContext(id.site, id.index), disk);
}

void World::StartMaster(size_t log_node) {
  ProcessContext context = MakeContext(job.master_site, kMasterRank);
  context.data_directory = log_cluster.log_options.directory;
  context.output_directory = "/nonexistent";
  master = AddProcess<MasterProcess>(*this, std::move(context), log_node);
}

uint64_t World::QueueCommand(size_t log_node, SteeringCommand command) {
  // Above every epoch, which is the id of a committed end.
  command.id = (uint64_t{1} << 32) + ++command_count_;
  if (command.retry) command.retry->id = command.id;
  try {
    LogDirectory(log_cluster.GetNode(log_node).disk, "log").QueueCommand(command);
  } catch (const Error&) {
    return command.id;  // It is never confirmed, and may or may not be queued.
  }
  return command.id;
}

void World::EndWorker(WorkerProcess& worker, std::optional<ExitNotice> notice, Duration restart_delay) {
  if (!worker.is_alive()) return;
  worker.Kill(notice.has_value());
  if (worker.running_unit) ++history.interruption_counts[*worker.running_unit];
  worker.computed_units.ForEach([&](uint64_t unit_id) { ++history.lost_result_counts[unit_id]; });
  if (notice) {
    notice->running_unit = worker.running_unit;
    notice->rank = worker.context.rank;
    notice->incarnation = worker.context.incarnation;
    agents[worker.context.site]->ReportExit(*notice);
  }
  events.Schedule(restart_delay, [this, rank = worker.context.rank] { StartWorker(rank); });
}

void World::CheckDurable(const RangeSet& units) {
  const auto has_units = [&](size_t index) {
    return HasOutcomesAfterPowerLoss(log_cluster.GetNode(index).disk, units);
  };
  REQUIRE(has_units(SimulatedLogCluster::kMasterNode), "unit {} was acknowledged before the master's sync",
          units.front());
  REQUIRE(job.replicas.empty() || has_units(0) || has_units(1),
          "unit {} was acknowledged before a replica's sync", units.front());
}

void World::CheckSpooled(GatewayId gateway, ByteView batch) {
  SimulatedFileSystem copy;
  copy.CopyFrom(gateway_disks.at(gateway), true);
  copy.LosePower(true);
  Spool spool(copy, "gateway/spool", job.job_id);
  for (uint64_t id = spool.recovered_count(); id-- > 0;) {
    if (std::ranges::equal(spool.Read(id).view(), batch)) return;
  }
  throw Violation("a batch was reported as spooled before its sync");
}

}  // namespace metacomm::simulation
