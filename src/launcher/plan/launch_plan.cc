#include "launcher/plan/launch_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/system/emulated_host.h"
#include "launcher/batch/slurm_commands.h"
#include "launcher/config/emulated_site.h"
#include "launcher/emulation/emulated_batch.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr std::string_view kPlanHeader = "metacomm launch plan 4\n";
// An agent holds three descriptors per worker, so it fits a limit of 1024. Agents also start in parallel.
constexpr uint32_t kMaximumWorkersPerAgent = 256;
// Each extension has its own names of agents, and indexes of allocations.
constexpr uint32_t kIndexesPerExtension = 1'000'000;

// Each extension has an agent of its own on the submit host. 0 selects a free port.
uint16_t SelectPilotPort(const SiteConfig& site, uint32_t extension_number) {
  const size_t gateway_count = site.gateway_count + site.spare_gateway_hosts.size();
  if (site.first_port == 0 || kSitePortOffset + gateway_count + extension_number > kPilotPortOffset) return 0;
  return site.first_port + kPilotPortOffset - extension_number;
}

CommandLine GetWorkerCommand(SiteConfig site, const CommandLine& program) {
  if (!site.sent_program.empty()) site.program = site.sent_program;
  return GetRankCommand(site, program);
}

// Names the run's directories and batch jobs on other hosts.
uint64_t GetRemoteId(const LaunchRequest& request) {
  return request.run.id ^ request.config.settings.directory_salt;
}

CommandLine MakeConnectorCommand(const LaunchRequest& request, const SiteConfig& site,
                                 const std::string& host, const AgentPlan& agent) {
  CommandLine arguments = {"agent", "--name", agent.name, "--directory"};
  if (agent.is_remote) {
    arguments.push_back(GetAgentDirectory(site, GetRemoteId(request)));
  } else {
    AppendWords(arguments, {request.output_directory, "--output-of-run", std::to_string(request.run.id)});
  }
  return MakeHostCommand(site, host, arguments);
}

// Divides `worker_count` workers, from `first_rank`, among the site's nodes in jobs of nodes_per_allocation.
std::vector<AllocationShare> DivideAllocations(const SiteConfig& site, uint64_t run_id, Rank first_rank,
                                               uint32_t worker_count) {
  const BatchConfig& batch = site.batch;
  const SiteDescription workers{.first_rank = first_rank, .worker_count = worker_count};
  std::vector<AllocationShare> shares;
  for (uint32_t node = 0; node < batch.node_count; ++node) {
    const ProcessRange range = DivideWorkers(workers, batch.node_count, node, {});
    if (node % batch.nodes_per_allocation == 0) {
      shares.push_back({.job_name = MakeJobName(site, run_id, range.first_index),
                        .node_count = 0,
                        .first_rank = range.first_index,
                        .has_additional_workers = site.has_automatic_workers});
    }
    ++shares.back().node_count;
    shares.back().worker_count += range.count;
  }
  return shares;
}

ProcessRange PlanAllocation(const SiteConfig& site, const AllocationShare& share, uint32_t index,
                            const CommandLine& rank_command) {
  ProcessRange range{.role = ProcessRole::kAllocation, .first_index = index};
  AllocationPlan& plan = range.allocation = {site.batch, share, site.cores_per_worker, rank_command};
  if (UsesPilotJobs(site.batch.system)) {
    range.command = MakeSiteCommand(site, /*is_remote=*/true, {});
    plan.pilot_port = SelectPilotPort(site, index / kIndexesPerExtension);
  } else if (site.emulation) {
    range.command = MakeEmulatedAllocationCommand(site, share, rank_command);
    plan.release_command = MakeEmulatedReleaseCommand(site, share);
    plan.query_command = MakeEmulatedReasonQuery();
  } else {
    range.command = MakeAllocationCommand(site, share, rank_command);
    plan.release_command = MakeReleaseCommand(site, share);
    plan.query_command = MakePendingReasonQuery(site, share);
  }
  return range;
}

// Plans the agents of one site. An empty host is the host of `metacomm run`.
class SitePlanner {
 public:
  SitePlanner(const LaunchRequest& request, const JobDescription& job, SiteIndex index)
      : request_(request), job_(job), index_(index), site_(request.config.sites[index]), inner_site_(site_) {
    inner_site_.ssh_command = site_.site_ssh_command.value_or(site_.ssh_command);
  }

  std::vector<AgentPlan> PlanAgents() {
    const Config& config = request_.config;
    for (uint32_t index = 0; index < site_.gateway_count; ++index) {
      AddRange(GetHost(site_.gateway_hosts, index), MakeServiceRange(ProcessRole::kGateway, index));
    }
    const SiteDescription& description = job_.sites[index_];
    for (uint32_t index = site_.gateway_count; index < description.gateways.size(); ++index) {
      AddRange(
          site_.emulation ? description.gateway_hosts[index] : description.gateways[index].site_address.host,
          MakeServiceRange(ProcessRole::kGateway, index));
    }
    if (index_ == config.master_site) {
      for (uint32_t index = 0; index < config.replica_count; ++index) {
        if (job_.IsRetiredHolder(index + 1)) continue;
        AgentPlan& agent =
            AddRange(GetHost(config.replica_hosts, index), MakeServiceRange(ProcessRole::kReplica, index));
        if (!site_.sent_program.empty()) agent.master_command = GetWorkerCommand(site_, request_.program);
      }
      AddRange("", {ProcessRole::kMaster, kMasterRank, 1, GetRankCommand(site_, request_.program)});
    }
    const CommandLine command = GetWorkerCommand(site_, request_.program);
    for (const RemoteReplica& replica : job_.remote_replicas) {
      if (replica.site != site_.name) continue;
      AddRange(replica.host, MakeServiceRange(ProcessRole::kReplica, replica.holder_index - 1))
          .master_command = command;
    }
    if (site_.launcher == LauncherKind::kBatch) {
      AddAllocation(command, DivideWorkers(job_.sites[index_], 1, 0, {}));
    } else {
      AddWorkers(site_.launcher == LauncherKind::kLocal ? std::vector<std::string>{""} : site_.hosts,
                 command);
    }
    return std::move(agents_);
  }

  std::vector<AgentPlan> PlanAddition(const AddedWorkers& workers) {
    first_part_ = workers.extension_number * kIndexesPerExtension;
    const CommandLine command = GetWorkerCommand(site_, request_.program);
    Rank first_rank = workers.first_rank;
    for (const auto& [host, count] : workers.counts_by_host) {
      if (site_.launcher == LauncherKind::kBatch) {
        AddAllocation(command, {ProcessRole::kWorker, first_rank, count});
      } else {
        AddWorkerRanges(host, {ProcessRole::kWorker, first_rank, count, command});
      }
      first_rank += count;
    }
    return std::move(agents_);
  }

 private:
  static std::string GetHost(const std::vector<std::string>& hosts, uint32_t index) {
    return hosts.empty() ? "" : hosts[index];
  }

  void AddWorkers(const std::vector<std::string>& hosts, const CommandLine& command) {
    for (size_t index = 0; index < hosts.size(); ++index) {
      AddWorkerRanges(hosts[index], DivideWorkers(job_.sites[index_], hosts.size(), index, command));
    }
  }

  void AddWorkerRanges(const std::string& host, const ProcessRange& share) {
    for (uint32_t offset = 0; offset < share.count; offset += kMaximumWorkersPerAgent) {
      const uint32_t count = std::min(share.count - offset, kMaximumWorkersPerAgent);
      AddRange(host, {share.role, share.first_index + offset, count, share.command},
               offset / kMaximumWorkersPerAgent);
    }
  }

  void AddAllocation(const CommandLine& rank_command, const ProcessRange& workers) {
    if (workers.count == 0) return;
    const std::string& host = site_.batch.submit_host;
    // An agent of its own lets another host request the allocation after a takeover.
    const bool moves = (host.empty() || host == GetHostName()) && !request_.config.replica_hosts.empty();
    uint32_t index = first_part_;
    for (const auto& share :
         DivideAllocations(site_, GetRemoteId(request_), workers.first_index, workers.count)) {
      AddRange(host, PlanAllocation(site_, share, index++, rank_command), moves ? 1 : 0);
    }
    AgentPlan& agent = AddRange(host, workers, moves ? 1 : 0);
    if (moves) agent.placement = AgentPlacement::kSupervisorHost;
  }

  AgentPlan& AddRange(std::string host, ProcessRange range, uint32_t part = 0) {
    range.has_additional_workers = range.role == ProcessRole::kWorker && site_.has_automatic_workers;
    // A replica's log is below the site's directory, also after the master has moved to its host.
    if (site_.launcher == LauncherKind::kBatch && host == GetHostName() &&
        range.role != ProcessRole::kReplica)
      host.clear();
    std::string name = host.empty() ? site_.name : fmt::format("{}@{}", site_.name, host);
    if (first_part_ + part > 0) name += fmt::format("+{}", first_part_ + part);
    const auto [entry, is_new] = agent_indexes_.emplace(name, agents_.size());
    if (is_new) agents_.push_back(MakeAgent(name, host));
    agents_[entry->second].ranges.push_back(std::move(range));
    return agents_[entry->second];
  }

  AgentPlan MakeAgent(const std::string& name, const std::string& host) const {
    AgentPlan agent{.name = name,
                    .site = site_.name,
                    .host = host.empty() ? GetHostName() : host,
                    .is_remote = !host.empty() || !site_.directory.empty(),
                    .working_directory = site_.working_directory,
                    .placement = host.empty() ? AgentPlacement::kOrigin : AgentPlacement::kFixedHost};
    if (agent.working_directory.empty()) agent.working_directory = std::filesystem::current_path();
    if (site_.launcher == LauncherKind::kManual && !host.empty()) return agent;
    // The master's agent always uses the output directory.
    if (host.empty() && index_ == job_.origin_site) agent.is_remote = false;
    agent.connector_command = MakeConnectorCommand(request_, site_, host, agent);
    if (!host.empty() && !inner_site_.ssh_command.empty())
      agent.site_connector_command = MakeConnectorCommand(request_, inner_site_, host, agent);
    return agent;
  }

  const LaunchRequest& request_;
  const JobDescription& job_;
  SiteIndex index_;
  const SiteConfig& site_;
  SiteConfig inner_site_;  // As its own hosts reach it.
  uint32_t first_part_ = 0;
  std::vector<AgentPlan> agents_;
  std::map<std::string, size_t> agent_indexes_;
};

}  // namespace

AgentPlan PlanTestbedAgent(const LaunchRequest& request, const std::string& name) {
  const Path& directory = request.output_directory;
  AgentPlan agent{.name = name, .host = GetHostName(), .placement = AgentPlacement::kOrigin};
  SiteConfig site;
  const bool has_emulated_hosts = HasEmulatedHosts(request.config);
  // It belongs to no emulated host, and so survives their faults.
  if (has_emulated_hosts) site.command_prefix = {"env", fmt::format("{}=", kEmulatedHostVariable)};
  agent.connector_command = MakeConnectorCommand(request, site, "", agent);
  if (has_emulated_hosts || std::ranges::any_of(request.config.links, [](const auto& link) {
        return link.emulation.has_value();
      })) {
    agent.ranges.push_back(
        {ProcessRole::kLinkEmulator, 0, 1, {kMetacommCommand, "testbed", "emulate", directory}});
  }
  if (!request.fault_schedule.empty()) {
    agent.ranges.push_back({ProcessRole::kFaultSchedule,
                            0,
                            1,
                            {kMetacommCommand, "testbed", "faults", directory, request.fault_schedule}});
  }
  return agent;
}

const char* GetRoleName(ProcessRole role) {
  constexpr std::array kNames = {"master",        "worker",         "gateway",   "replica",
                                 "link emulator", "fault schedule", "allocation"};
  return kNames.at(static_cast<size_t>(role));
}

bool HasRole(const AgentPlan& agent, ProcessRole role) {
  return std::ranges::count(agent.ranges, role, &ProcessRange::role) != 0;
}

RangeSet ListWorkers(const AgentPlan& agent) {
  RangeSet ranks;
  for (const ProcessRange& range : agent.ranges) {
    if (range.role == ProcessRole::kWorker && !range.command.empty())
      ranks.Insert(range.first_index, uint64_t{range.first_index} + range.count);
  }
  return ranks.Subtract(agent.removed_workers);
}

bool HasWorkers(const AgentPlan& agent) {
  return !ListWorkers(agent).empty() || std::ranges::any_of(agent.ranges, [&](const ProcessRange& range) {
    return range.role == ProcessRole::kAllocation && !agent.removed_allocations.Contains(range.first_index);
  });
}

bool IsRemovedAgent(const AgentPlan& agent) {
  return (!agent.removed_workers.empty() || !agent.removed_allocations.empty()) && !HasWorkers(agent) &&
         std::ranges::all_of(agent.ranges, [](const ProcessRange& range) {
           return range.role == ProcessRole::kWorker || range.role == ProcessRole::kAllocation;
         });
}

CommandLine GetRankCommand(const SiteConfig& site, const CommandLine& program) {
  // The ranks of a table run start the site's program themselves.
  if (site.program.empty() || (!program.empty() && program.front() == kMetacommCommand)) return program;
  CommandLine command = site.program;
  if (!program.empty()) command.insert(command.end(), program.begin() + 1, program.end());
  return command;
}

ProcessRange MakeServiceRange(ProcessRole role, uint32_t index) {
  return {role, index, 1, {kMetacommCommand, GetRoleName(role)}};
}

ProcessRange DivideWorkers(const SiteDescription& site, uint32_t part_count, uint32_t part_index,
                           const CommandLine& command) {
  const uint32_t quotient = site.worker_count / part_count;
  const uint32_t remainder = site.worker_count % part_count;
  return {ProcessRole::kWorker, site.first_rank + part_index * quotient + std::min(part_index, remainder),
          quotient + (part_index < remainder), command};
}

Path GetAgentDirectory(const SiteConfig& site, uint64_t remote_id) {
  return GetSiteDirectory(site) / fmt::format("{}-{:016x}", site.name, remote_id);
}

std::vector<AgentPlan> PlanSiteAgents(const LaunchRequest& request, const JobDescription& job,
                                      SiteIndex site) {
  return SitePlanner(request, job, site).PlanAgents();
}

std::vector<AgentPlan> PlanAddedWorkers(const LaunchRequest& request, const JobDescription& job,
                                        SiteIndex site, const AddedWorkers& workers) {
  return SitePlanner(request, job, site).PlanAddition(workers);
}

std::vector<AgentPlan> PlanAgents(const LaunchRequest& request, const JobDescription& job) {
  std::vector<AgentPlan> agents;
  // No site has this name.
  if (AgentPlan testbed = PlanTestbedAgent(request, "+testbed"); !testbed.ranges.empty()) {
    agents.push_back(std::move(testbed));
  }
  for (size_t index = 0; index < job.sites.size(); ++index) {
    std::ranges::move(PlanSiteAgents(request, job, index), std::back_inserter(agents));
  }
  return agents;
}

CommandLine MakeOriginConnectorCommand(const LaunchRequest& request) {
  const Config& config = request.config;
  SiteConfig site = config.sites[config.master_site];
  site.metacomm_path.clear();
  const std::string host = config.master_host.empty() ? GetHostName() : config.master_host;
  return AppendHostArgument(MakeConnectorCommand(request, site, host, {.name = site.name}),
                            "--origin-host=" + GetHostName());
}

void WriteLaunchPlan(const Path& output_directory, const LaunchPlan& plan) {
  ReplaceFile(output_directory / kLaunchPlanFile, std::string(kPlanHeader).append(AsText(Serialize(plan))),
              {.is_durable = false, .is_private = true});
}

std::optional<LaunchPlan> ReadLaunchPlan(const Path& output_directory) {
  return ParseLaunchPlan(ReadFileIfExists(output_directory / kLaunchPlanFile).value_or(""));
}

std::optional<LaunchPlan> ParseLaunchPlan(const std::string& text) {
  if (!text.starts_with(kPlanHeader)) return std::nullopt;
  return Deserialize<LaunchPlan>(SharedBytes::Copy(AsBytes(text).subspan(kPlanHeader.size())));
}

}  // namespace metacomm
