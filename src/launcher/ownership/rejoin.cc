#include "launcher/ownership/rejoin.h"

#include <set>

#include "ensemble/master/requested_steering.h"
#include "launcher/config/job_files.h"
#include "launcher/ownership/job_continuity.h"
#include "launcher/takeover/file_mirror.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/holder_query.h"
#include "liveness/liveness_timing.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kAnswerTimeout = 2s;
// For the start of a master that has just been elected.
constexpr Duration kElectionMargin = 5s;

struct ProbeResult {
  std::map<HolderIndex, HolderReport> reports;
  std::set<HolderIndex> closed_holders;
  std::optional<LaunchPlan> plan;  // As the master's holder has sent it.

  bool IsRunLive() const {
    return std::ranges::any_of(reports, [](const auto& entry) {
      const HolderReport& report = entry.second;
      return report.session != 0 && report.has_seen_master && report.phase != HolderPhase::kStopping &&
             report.latest_origin_start_time == 0;
    });
  }
};

// Listens to the agents of the replicas, and tells them nothing. If a run is live, waits for its plan.
ProbeResult ProbeHolders(const ProcessContext& context) {
  EventLoop loop;
  ProbeResult result;
  const auto handle_frame = [&](HolderNetwork::Peer& peer, FrameType type, const SharedBytes& frame) {
    if (type == FrameType::kHolderReport) result.reports[peer.index] = Deserialize<HolderReport>(frame);
    if (type != FrameType::kMirroredFile) return;
    const auto file = ReceiveFilePart(peer, frame);
    if (file && file->first == kLaunchPlanFile) result.plan = ParseLaunchPlan(file->second);
  };
  HolderNetwork network(loop, LimitToOriginSite(context), kOriginHolder,
                        {.on_frame = handle_frame,
                         .on_traffic = [](const auto&) {},
                         .on_closed =
                             [&](const auto& peer, const Error&) {
                               result.reports.erase(peer.index);
                               result.closed_holders.insert(peer.index);
                             }});
  loop.StartPeriodicTimer(Leadership::kReportInterval, [&] { network.HandleTimer(); });
  network.HandleTimer();
  const TimePoint start_time = GetMonotonicTime();
  const Duration election_timeout =
      LivenessTiming(context.job.reissue_timeout).holder_timeout + kElectionMargin;
  for (std::unique_lock lock(loop.mutex()); !result.plan; loop.RunOnce(lock, Leadership::kReportInterval)) {
    size_t answer_count = result.closed_holders.size();
    for (const auto& [index, report] : result.reports)
      answer_count += result.closed_holders.contains(index) ? 0 : 1;
    const Duration elapsed = GetMonotonicTime() - start_time;
    if (result.IsRunLive() ? elapsed > election_timeout
                           : answer_count == context.job.CountActiveReplicas() || elapsed > kAnswerTimeout) {
      break;
    }
  }
  return result;
}

// The gateways of this site may be down, so only ssh reaches the others.
std::optional<LaunchPlan> JoinRunOfReplicaSites(const Path& output_directory, const JobDescription& job) {
  std::vector<HeldRun> runs = QueryLiveReplicaSites(output_directory).runs;
  const auto latest = std::ranges::max_element(runs, {}, [](const HeldRun& run) { return run.stored.epoch; });
  std::optional<LaunchPlan> plan = latest != runs.end() ? ParseLaunchPlan(latest->live_plan) : std::nullopt;
  // Holders that were cut off may have missed the end of their launch, or a later one.
  const LaunchPlan own_plan = ReadLaunchPlan(output_directory).value_or(LaunchPlan());
  if (!plan || plan->session < own_plan.session || GetLogDirectory(output_directory).IsKnownLatest() ||
      ParseJobDescription(latest->job_files.at(kJobFile)).GetOriginLocation() != job.GetOriginLocation() ||
      IsRelocated(output_directory))
    return std::nullopt;
  // Their supervisor may have restarted the agent of this directory meanwhile.
  if (FindLockHolder(output_directory / kSupervisorLock)) return plan;
  WriteLaunchPlan(output_directory, *plan);
  WriteHolderState(output_directory,
                   {.session = plan->session, .master_index = latest->master_index, .has_seen_master = true});
  std::filesystem::remove(output_directory / kRunStatusFile);
  return plan;
}

}  // namespace

std::optional<LaunchPlan> JoinLiveRun(const Path& output_directory) {
  const Path job_directory = output_directory / kJobDirectory;
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  if (!run_file || !std::filesystem::exists(job_directory / kJobFile) ||
      !std::filesystem::exists(job_directory / kSecretFile) || FindOriginalDirectory(output_directory))
    return std::nullopt;
  const ProcessContext context{.job = ReadJobDescription(job_directory),
                               .secret = ReadFile(job_directory / kSecretFile),
                               .host = GetHostName(),
                               .run = run_file->run};
  if (!HasTakeoverPorts(context.job)) return std::nullopt;
  if (context.job.HasReplicaSites()) {
    if (std::optional<LaunchPlan> plan = JoinRunOfReplicaSites(output_directory, context.job)) return plan;
  }
  const ProbeResult result = ProbeHolders(context);
  const auto master =
      std::ranges::find_if(result.reports, [](const auto& entry) { return entry.second.IsMaster(); });
  if (!result.plan || master == result.reports.end() ||
      !context.job.ListOriginLocations().contains(master->second.origin_location))
    return std::nullopt;
  WriteLaunchPlan(output_directory, *result.plan);
  WriteHolderState(output_directory, {.session = result.plan->session,
                                      .master_index = master->first,
                                      .has_seen_master = context.job.HasReplicaSites()});
  std::filesystem::remove(output_directory / kRunStatusFile);
  return result.plan;
}

}  // namespace metacomm
