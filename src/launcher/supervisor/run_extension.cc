#include "launcher/supervisor/run_extension.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/config/config_extension.h"
#include "launcher/config/job_directory.h"
#include "launcher/config/job_files.h"
#include "launcher/config/placement.h"
#include "launcher/plan/worker_removal.h"
#include "launcher/process/child_process.h"
#include "launcher/process/output_pipe.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/takeover/holder_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Added workers of an existing site take ranks from here, so that no other rank changes. That is above every
// configured rank, and below those of `metacomm worker`.
constexpr Rank kFirstAddedRank = 13'000'000;
constexpr Duration kModeTimeout = 60s;

[[noreturn]] void RefuseExtension(const Path& output_directory, const std::string& reason) {
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("the job that is running in {0} cannot take this configuration: {1}. A running ensemble "
                  "accepts only more sites, and other hosts and numbers of workers; for other changes, "
                  "`metacomm cancel {0}` first",
                  output_directory.string(), reason));
}

// A mistake in a site could not be corrected once it is part of the job.
void CheckNewSite(const Path& output_directory, const SiteConfig& site) {
  if (site.launcher == LauncherKind::kManual) return;
  std::string host = site.gateway_hosts.empty() ? "" : site.gateway_hosts.front();
  if (site.launcher == LauncherKind::kBatch && host == GetHostName()) host.clear();
  const CommandResult result =
      RunCommand(SshWrapper().WrapCommand(MakeHostCommand(site, host, {"--version"})), "", 2min);
  if (result.exit.IsSuccess()) return;
  RefuseExtension(output_directory, fmt::format("metacomm does not start at site {}: {}", site.name,
                                                GetLastLine(result.output)));
}

Rank FindFreeRank(const LaunchPlan& plan) {
  Rank rank = kFirstAddedRank;
  for (const AgentPlan& agent : plan.agents) {
    for (const ProcessRange& range : agent.ranges) {
      if (range.role == ProcessRole::kWorker) rank = std::max(rank, range.first_index + range.count);
    }
  }
  return rank;
}

// Gives each added worker to the host that has the fewest.
std::map<std::string, uint32_t> DivideAddedWorkers(const LaunchPlan& plan, const SiteConfig& site,
                                                   uint32_t count) {
  if (site.hosts.empty()) return {{"", count}};
  std::map<std::string, uint32_t> current_counts = CountWorkersByHost(plan.agents, site.name);
  std::multimap<uint32_t, std::string> hosts_by_count;
  for (const std::string& host : site.hosts) hosts_by_count.emplace(current_counts[host], host);
  std::map<std::string, uint32_t> added_counts;
  for (; count > 0; --count) {
    auto entry = hosts_by_count.extract(hosts_by_count.begin());
    ++added_counts[entry.mapped()];
    ++entry.key();
    hosts_by_count.insert(std::move(entry));
  }
  return added_counts;
}

std::string DescribeWorkers(uint32_t count, const SiteConfig& site) {
  return fmt::format("{} {} at site {}", count, count == 1 ? "worker" : "workers", site.name);
}

void AddAgents(LaunchPlan& plan, std::vector<AgentPlan> agents) {
  for (AgentPlan& agent : agents) {
    if (!agent.connector_command.empty()) plan.agents.push_back(std::move(agent));
  }
}

bool HasLinkEmulator(const LaunchPlan& plan) {
  return std::ranges::any_of(
      plan.agents, [](const AgentPlan& agent) { return HasRole(agent, ProcessRole::kLinkEmulator); });
}

}  // namespace

std::optional<LaunchPlan> ReadCommittedPlan(const Path& output_directory) {
  const std::string text = ReadFileIfExists(output_directory / kLaunchPlanFile).value_or("");
  std::optional<LaunchPlan> plan = ParseLaunchPlan(text);
  if (!plan || plan->extension_count == 0 || !std::filesystem::exists(output_directory / kTakeoverFile))
    return plan;
  const FileDigests digests = GetLogDirectory(output_directory).ReadCommittedSteering().file_digests;
  const auto digest = digests.find(kLaunchPlanFile);
  return digest != digests.end() && digest->second == ComputeChecksum(AsBytes(text)) ? plan : std::nullopt;
}

void WriteExtendedJobFiles(const Path& output_directory, const LaunchPlan& plan) {
  if (plan.extended_job_text.empty()) return;
  WriteJobFiles(output_directory / kJobDirectory,
                {{kJobFile, plan.extended_job_text}, {kConfigFile, plan.config_text}});
}

std::string ExtendRun(LaunchRequest request, LaunchPlan& plan, PortReservation& reservation,
                      const std::function<void(const Path&)>& prepare) {
  const Path& directory = request.output_directory;
  const Path job_directory = directory / kJobDirectory;
  Config current = ParseConfig(plan.config_text, job_directory / kConfigFile);
  const HolderState holder = ReadHolderState(directory);
  if (holder.IsStandby()) {
    // The mirrored status can still be that of the previous master.
    const HolderIndex index = holder.master_index.value_or(kOriginHolder);
    const std::string host = index == kOriginHolder
                                 ? ReadJobStatus(directory).master_host
                                 : ReadJobDescription(job_directory).GetHolderAddress(index).host;
    RefuseExtension(directory, fmt::format("its master is on host {}, so repeat this command there", host));
  }
  // The supervisor records the mode some time after the master has written its first status.
  const auto is_ensemble = [&] { return ReadRunStatus(directory).mode == JobMode::kEnsemble; };
  const bool has_master_status =
      ReadJobStatus(directory).updated_at * 1e6 >= static_cast<double>(plan.session);
  if (!is_ensemble() && !(has_master_status && WaitUntil(kModeTimeout, is_ensemble)))
    RefuseExtension(directory, "it is still starting, or is an MPI program");
  if (const std::string change = FindNonAdditiveChange(current, request.config); !change.empty())
    RefuseExtension(directory, change);
  // An earlier extension may not be committed yet.
  PreparedJob prepared{plan.extended_job_text.empty() ? ReadJobDescription(job_directory)
                                                      : ParseJobDescription(plan.extended_job_text)};
  KeepStoredIndices(prepared.job, current);
  KeepStoredIndices(prepared.job, request.config);
  std::vector<SiteConfig>& sites = request.config.sites;
  const auto is_new_site = [&](size_t index) {
    return !sites[index].is_retired && (index >= current.sites.size() || current.sites[index].is_retired);
  };
  for (size_t index = 0; index < sites.size(); ++index) {
    if (is_new_site(index)) CheckNewSite(directory, sites[index]);
  }

  if (HasLinkEmulator(plan)) prepared.emulated_links = ReadEmulatorConfiguration(directory);
  DescribeNewSites(request.config, reservation, prepared);
  request.run = plan.run;
  request.fault_schedule.clear();
  plan.config_text = request.config.text;
  ++plan.extension_count;
  std::vector<std::string> additions, removals;
  const size_t previous_agent_count = plan.agents.size();
  for (size_t index = 0; index < sites.size(); ++index) {
    SiteConfig& site = sites[index];
    if (is_new_site(index)) {
      AddAgents(plan, PlanSiteAgents(request, prepared.job, index));
      additions.push_back(fmt::format("the site {}", site.name));
      continue;
    }
    if (site.is_retired || site.launcher == LauncherKind::kManual) continue;
    const SiteConfig& current_site = current.sites[index];
    const uint32_t removed_count = RemoveWorkers(plan.agents, site, current_site.worker_count);
    if (removed_count > 0) removals.push_back(DescribeWorkers(removed_count, site));
    if (const uint32_t count = site.worker_count + removed_count - current_site.worker_count; count > 0) {
      // No node gets more workers than a launch with this configuration would give it.
      const uint32_t workers_per_node =
          (site.worker_count + site.batch.node_count - 1) / site.batch.node_count;
      site.batch.node_count =
          std::clamp(site.batch.node_count - std::min(site.batch.node_count, current_site.batch.node_count),
                     (count + workers_per_node - 1) / workers_per_node, count);
      const AddedWorkers workers{plan.extension_count, FindFreeRank(plan),
                                 DivideAddedWorkers(plan, site, count)};
      AddAgents(plan, PlanAddedWorkers(request, prepared.job, index, workers));
      additions.push_back(DescribeWorkers(count, site));
    }
  }
  const bool needs_origin =
      !prepared.emulated_links.empty() ||
      std::ranges::any_of(std::span(plan.agents).subspan(previous_agent_count), [](const AgentPlan& agent) {
        return agent.placement != AgentPlacement::kFixedHost;
      });
  if (needs_origin && holder.index != kOriginHolder) {
    RefuseExtension(directory,
                    "its master has moved, so it takes only what is reached with ssh, and no emulated link");
  }
  if (prepare) prepare(directory);
  if (!prepared.emulated_links.empty()) {
    WriteEmulatorConfiguration(directory, prepared.emulated_links);
    if (!HasLinkEmulator(plan)) AddAgents(plan, {PlanTestbedAgent(request, "+emulator")});
  }
  plan.has_manual_sites = std::ranges::count(sites, LauncherKind::kManual, &SiteConfig::launcher) != 0;
  std::ranges::copy(reservation.ports(), std::back_inserter(plan.reserved_ports));
  plan.extended_job_text = FormatJobDescription(prepared.job);
  WriteLaunchPlan(directory, plan);
  const uint64_t digest = ComputeChecksum(AsBytes(ReadFile(directory / kLaunchPlanFile)));
  SubmitCommand(directory,
                {.kind = SteeringCommand::Kind::kSetFiles, .file_digests = {{kLaunchPlanFile, digest}}});
  WriteExtendedJobFiles(directory, plan);
  std::string addition =
      additions.empty() ? "added nothing to" : fmt::format("added {} to", fmt::join(additions, ", "));
  if (removals.empty()) return addition;
  return fmt::format("removed {} from{}", fmt::join(removals, ", "),
                     additions.empty() ? "" : ", and " + addition + ",");
}

}  // namespace metacomm
