#include "launcher/ownership/manual_restoration.h"

#include <fmt/format.h>

#include <algorithm>

#include "ensemble/master/requested_steering.h"
#include "launcher/config/job_files.h"
#include "launcher/config/placement.h"
#include "launcher/ownership/run_selection.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kOfferInterval = 200ms;

}  // namespace

bool HasManualReplicas(const Path& output_directory) {
  const Config config = LoadStoredConfig(output_directory / kJobDirectory);
  return config.sites[config.master_site].launcher == LauncherKind::kManual && !config.replica_hosts.empty();
}

std::optional<RunIdentity> FindAwaitingRun(const std::vector<ServiceAnswer>& answers,
                                           const Path& output_directory, const CommandLine& master_command) {
  std::vector<ReplicaRun> runs;
  for (const ServiceAnswer& answer : answers) {
    std::ranges::copy_if(answer.runs, std::back_inserter(runs), [&](const ReplicaRun& run) {
      return Path(run.origin_directory) / "" == output_directory / "";
    });
  }
  // Of the holders of one epoch, any one may have missed its end.
  const auto latest = std::ranges::max_element(
      runs, {}, [](const ReplicaRun& run) { return std::pair(run.stored.epoch, !run.awaits_origin); });
  if (latest == runs.end() || !latest->awaits_origin ||
      IsOtherExperiment(latest->master_command, master_command))
    return std::nullopt;
  return latest->stored.run;
}

bool IsRunProvisional(const Path& output_directory) {
  return !HasStartedRun(output_directory) && HasManualReplicas(output_directory);
}

RunOffer::RunOffer(const Path& output_directory, const CommandLine& master_command)
    : output_directory_(output_directory) {
  if (!HasManualReplicas(output_directory)) return;
  const Path job_directory = output_directory / kJobDirectory;
  thread_ = std::thread(&RunOffer::OfferRun, this,
                        ProcessContext{.job = ReadJobDescription(job_directory),
                                       .secret = ReadFile(job_directory / kSecretFile),
                                       .host = GetHostName(),
                                       .run = ReadRunFile(output_directory).value().run},
                        master_command, IsRunProvisional(output_directory));
}

RunOffer::~RunOffer() {
  is_stopped_ = true;
  if (thread_.joinable()) thread_.join();
}

void RunOffer::OfferRun(const ProcessContext& context, const CommandLine& master_command,
                        bool is_provisional) {
  ProcessContext probe_context = context;
  probe_context.run = {};
  const auto is_stopped = [this] { return is_stopped_.load(); };
  const size_t service_count =
      context.job.CountActiveReplicas() + context.job.sites[context.job.master_site].gateways.size();
  for (; !is_stopped(); WaitUntil(kOfferInterval, is_stopped)) {
    const std::vector<ServiceAnswer> answers = ProbeServices(probe_context, is_stopped);
    const size_t bound_count =
        std::ranges::count_if(answers, [](const ServiceAnswer& answer) { return answer.peer.run.id != 0; });
    if (bound_count == service_count) return;
    if (is_provisional && !HaveVotersAnswered(answers, context.job)) continue;
    if (std::exchange(is_provisional, false) && FindAwaitingRun(answers, output_directory_, master_command)) {
      state_ = bound_count == 0 ? State::kReplaced : State::kBlocked;
      return;
    }
    if (bound_count < answers.size()) ProbeServices(context, is_stopped);
  }
}

std::string RunOffer::DescribeRefusal() const {
  return fmt::format(
      "the replicas have results of an earlier run in {}, but were started after this command; to restore "
      "them, restart the commands on the other hosts, and then repeat this one",
      output_directory_.string());
}

}  // namespace metacomm
