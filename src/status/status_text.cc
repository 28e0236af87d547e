#include "status/status_text.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <span>

#include "base/quantity.h"
#include "base/text.h"
#include "status/status_derivation.h"

namespace metacomm {
namespace {

std::string FormatRate(double rate) { return fmt::format("{:.{}f}/s", rate, rate < 100 ? 1 : 0); }
std::string FormatSeconds(double seconds) { return FormatDuration(FromSeconds(seconds)); }
std::string FormatUnixTime(double time) {
  return fmt::format("{:%F %T %Z}", fmt::localtime(static_cast<time_t>(time)));
}

std::string FormatSavedCount(const JobStatus& status) {
  std::string text = fmt::format("saved {} of {}", status.saved_count, status.unit_count);
  if (status.unit_count > 0) text += fmt::format(" ({}%)", status.saved_count * 100 / status.unit_count);
  if (status.failed_count > 0) text += fmt::format(", {} failed", status.failed_count);
  return text;
}

// Returns an empty string unless only the study's summaries are left.
std::string FormatSummaryTransfer(const JobStatus& status) {
  uint64_t committed_count = 0, at_master_count = 0;
  for (const StageStatus& stage : status.stages) {
    if (stage.waiting_count + stage.ready_count + stage.running_count > 0) return "";
    for (const SummaryStatus& summary : stage.summaries) {
      committed_count += summary.committed_count;
      at_master_count += summary.at_master_count;
    }
  }
  if (committed_count == 0) return "";
  if (at_master_count == committed_count) return "writing the summaries";
  return fmt::format("sending the summaries, of which {}% have arrived",
                     at_master_count * 100 / committed_count);
}

std::string FormatRateAndEta(const JobStatus& status) {
  if (const std::string transfer = FormatSummaryTransfer(status); !transfer.empty())
    return fmt::format("{}, {}", FormatRate(status.rate), transfer);
  const double eta_seconds = status.eta_seconds.value_or(1e9);
  return fmt::format("{}, ETA {}", FormatRate(status.rate),
                     eta_seconds < 1e9 ? FormatSeconds(eta_seconds) : "unknown");
}

bool IsReceivingSharedInputs(const SiteStatus& site) {
  return site.received_shared_input_bytes < site.shared_input_bytes;
}

std::string FormatSharedInputProgress(const SiteStatus& site) {
  return fmt::format("{} of {} of shared inputs",
                     FormatSize(static_cast<double>(site.received_shared_input_bytes)),
                     FormatSize(static_cast<double>(site.shared_input_bytes)));
}

std::string FormatResources(const SiteStatus& site) {
  constexpr size_t kMaxListedClassCount = 4;
  if (!site.resources || site.state != SiteState::kConnected) return "";
  const ResourceStatus& use = *site.resources;
  std::string text =
      use.host_count == 0
          ? ""
          : fmt::format(
                "site {} uses {} of {} cores, {} of {} of memory{}{}\n", site.name, use.used_core_count,
                use.core_count, FormatSize(static_cast<double>(use.used_memory_bytes)),
                FormatSize(static_cast<double>(use.memory_bytes)),
                use.gpu_count > 0 ? fmt::format(", {} of {} GPUs", use.used_gpu_count, use.gpu_count) : "",
                use.reserved_host_count > 0 ? fmt::format("; {} of {} hosts are reserved for larger members",
                                                          use.reserved_host_count, use.host_count)
                                            : "");
  for (size_t index = 0;
       index < std::min(site.waiting_classes.size(), kMaxListedClassCount) && use.host_count > 0; ++index) {
    const WaitingClassStatus& units = site.waiting_classes[index];
    text += fmt::format("  {} with {} {} {}\n",
                        units.unit_count == 1 ? "1 member" : fmt::format("{} members", units.unit_count),
                        units.needs, units.unit_count == 1 ? "waits" : "wait", units.reason);
  }
  return text;
}

std::string FormatSiteTable(const std::vector<SiteStatus>& sites) {
  constexpr std::string_view kRow = "{:<12} {:<12} {:>8} {:>8} {:>8} {:>11} {:>10} {:>10}\n";
  std::string text =
      fmt::format(kRow, "site", "state", "workers", "running", "queued", "saved", "rate", "backlog");
  std::string notes;
  for (const SiteStatus& site : sites) {
    text += fmt::format(kRow, site.name, GetStatusName(site.state), site.worker_count, site.running_count,
                        site.queued_count, site.saved_count, FormatRate(site.rate),
                        FormatSize(static_cast<double>(site.backlog_bytes)));
    notes += FormatResources(site);
    if (IsReceivingSharedInputs(site))
      notes += fmt::format("site {} has received {}\n", site.name, FormatSharedInputProgress(site));
    if (site.store_capacity_bytes) {
      notes += fmt::format(
          "the store of site {} holds {} of {}{}\n", site.name,
          FormatSize(static_cast<double>(site.store_bytes)),
          FormatSize(static_cast<double>(*site.store_capacity_bytes)),
          site.store_refused_field.empty() ? "" : ", and has no room for " + site.store_refused_field);
    }
    if (!site.drain.empty()) notes += fmt::format("site {} is {}\n", site.name, site.drain);
    if (site.reserve_seconds &&
        (site.state == SiteState::kConnected || site.state == SiteState::kUnreachable)) {
      const double silence = site.state == SiteState::kConnected ? 0 : site.last_contact_seconds;
      const double seconds = *site.reserve_seconds - silence;
      notes += fmt::format("site {} has {} without the master, limited by {}\n", site.name,
                           seconds > 0 ? "a reserve of " + FormatSeconds(seconds) : "no reserve",
                           site.reserve_limit);
    }
    if (site.state == SiteState::kUnreachable && site.last_contact_at) {
      notes += fmt::format("site {} is shown as it last reported, at {} ({} ago)\n", site.name,
                           FormatUnixTime(*site.last_contact_at), FormatSeconds(site.last_contact_seconds));
    }
  }
  return text + notes;
}

std::string FormatStageTable(const JobStatus& status) {
  if (status.stages.empty()) return "";
  constexpr std::string_view kRow = "{:<12} {:>8} {:>8} {:>8} {:>11} {:>8} {:>7} {:>8} {:>8} {:>10}\n";
  std::string text = fmt::format(kRow, "stage", "waiting", "ready", "running", "provisional", "saved",
                                 "failed", "skipped", "blocked", "ETA");
  std::string notes;
  const bool has_ended = HasEnded(status.state);
  for (const StageStatus& stage : status.stages) {
    text += fmt::format(kRow, stage.name, stage.waiting_count, stage.ready_count, stage.running_count,
                        stage.provisional_count, stage.saved_count, stage.failed_count, stage.skipped_count,
                        stage.blocked_count,
                        has_ended || stage.eta_seconds == 0.0 ? "-"
                        : stage.eta_seconds                   ? FormatSeconds(*stage.eta_seconds)
                                                              : "unknown");
    if (!stage.waits_for.empty() && !has_ended)
      notes += fmt::format("stage {} waits for {}\n", stage.name, stage.waits_for);
    for (const SummaryStatus& summary : stage.summaries) {
      notes += fmt::format("summary {} counts {} of {} results; {} are at the master, in {}\n", summary.name,
                           summary.counted_count, summary.committed_count, summary.at_master_count,
                           FormatSize(static_cast<double>(summary.transferred_bytes)));
    }
  }
  return text + notes;
}

std::string FormatProcessCounts(const std::vector<ProcessStatus>& processes) {
  std::map<std::string, size_t> counts;
  for (const ProcessStatus& process : processes) ++counts[process.role];
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [role, count] : counts)
    parts.push_back(fmt::format("{} {}{}", count, role, count == 1 ? "" : "s"));
  return parts.empty() ? "" : fmt::format("processes: {}\n", fmt::join(parts, ", "));
}

}  // namespace

std::string FormatProgress(const JobStatus& status) {
  if (status.state == JobState::kStarting) return "starting";
  // A study whose members have ended may wait for a site, and the message has the remedy.
  const bool is_waiting =
      status.state == JobState::kRunning && !status.stages.empty() && !status.message.empty();
  std::string line = FormatSavedCount(status) + ", " +
                     (status.state == JobState::kPaused    ? "paused"
                      : status.state == JobState::kStalled ? "stalled: " + status.message
                      : is_waiting                         ? status.message
                                                           : FormatRateAndEta(status));
  for (const SiteStatus& site : status.sites) {
    line += fmt::format(" | {}: {}", site.name,
                        site.state != SiteState::kConnected ? GetStatusName(site.state)
                        : IsReceivingSharedInputs(site)     ? FormatSharedInputProgress(site)
                        : site.worker_count == 1            ? "1 worker"
                                                            : fmt::format("{} workers", site.worker_count));
  }
  return line;
}

std::string FormatSummary(const JobStatus& status) {
  return fmt::format("{}; worker deaths {}, re-issues {}, duplicates discarded {}, conversions refused {}",
                     FormatSavedCount(status), status.worker_death_count, status.reissue_count,
                     status.duplicate_count, status.conversion_refusal_count);
}

std::string FormatTakeover(const TakeoverStatus& takeover) {
  if (!takeover.is_available) return "master takeover is not available: " + takeover.reason;
  std::vector<std::string> hosts;
  for (const HolderStatus& holder : takeover.holders) {
    if (holder.role == HolderRole::kVoter) hosts.push_back(holder.host);
  }
  return fmt::format("master takeover is available, on {}", fmt::join(hosts, " and "));
}

std::string FormatStatusReport(const JobStatus& status) {
  const std::string state = GetStatusName(status.state);
  std::string text = "state: " + state;
  if (!status.message.empty() && status.message != state) text += " (" + status.message + ")";
  text += "\n";
  if (!status.disk_warning.empty()) text += "warning: " + status.disk_warning + "\n";
  for (const std::string& warning : status.warnings) text += "warning: " + warning + "\n";
  if (status.ended_at && status.started_at) {
    text += fmt::format("ended at {}, after {}\n", FormatUnixTime(*status.ended_at),
                        FormatSeconds(std::max(*status.ended_at - *status.started_at, 0.0)));
  }
  if (status.mode != JobMode::kMpi) {
    text += FormatSummary(status) + "\n";
    if (status.state == JobState::kRunning) text += "rate " + FormatRateAndEta(status) + "\n";
    if (!HasEnded(status.state) && !status.master_host.empty())
      text += "master host: " + status.master_host + "\n";
    if (!HasEnded(status.state)) text += FormatTakeover(status.takeover) + "\n";
    if (!status.quarantined_hosts.empty())
      text += fmt::format("quarantined hosts: {}\n", fmt::join(status.quarantined_hosts, ", "));
    for (const QuarantinedWorkerStatus& worker :
         std::span(status.quarantined_workers).first(std::min<size_t>(status.quarantined_workers.size(), 3)))
      text += fmt::format("  rank {} on {}: {}\n", worker.rank, worker.host,
                          worker.reason.substr(0, worker.reason.find('\n')));
    if (const auto [saved, discarded, idle] = status.worker_seconds; saved + discarded + idle > 0) {
      text += fmt::format("worker time: {} saved, {} discarded, {} idle\n", FormatSeconds(saved),
                          FormatSeconds(discarded), FormatSeconds(idle));
    }
    if (status.revision > 1) text += fmt::format("revision: {}\n", status.revision);
    text += FormatStageTable(status);
    text += FormatSiteTable(MarkSitesStoppedIfEnded(status).sites);
  }
  return EscapeTerminalText(text + FormatProcessCounts(status.processes));
}

std::string FormatRunningUnits(const JobStatus& status) {
  constexpr std::string_view kRow = "{:>12} {:<12} {:<24} {:>10}\n";
  std::string text = fmt::format(kRow, "unit", "site", "host", "age");
  for (const RunningUnitStatus& unit : status.running_units)
    text += fmt::format(kRow, fmt::format("{}{}{}", unit.stage, unit.stage.empty() ? "" : " ", unit.unit_id),
                        unit.site, unit.host, FormatSeconds(unit.age_seconds));
  return text;
}

}  // namespace metacomm
