#include "status/status_derivation.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>
#include <utility>

#include "base/quantity.h"
#include "status/queue_reason.h"

namespace metacomm {
namespace {

// Rates of a master that has been silent for this long are not shown.
constexpr double kRateExpirySeconds = 3;
// A link that keeps up has a backlog of about one round trip.
constexpr double kMinLinkQueueSeconds = 10;
constexpr double kMinLinkShare = 0.75;

void DeriveState(const RunStatus& run, bool is_supervised, double unix_time, JobStatus& status) {
  const bool is_current = status.incarnation != 0 && status.incarnation == run.master_incarnation;
  if (run.exit_status) {
    constexpr std::array kStates = {JobState::kComplete, JobState::kFailed, JobState::kRefused,
                                    JobState::kInterrupted};
    if (!is_current || !HasEnded(status.state)) status.state = kStates.at(*run.exit_status);
    status.message = run.message;
    return;
  }
  const double silence = unix_time - status.updated_at;
  if (!is_supervised) {
    if (HasEnded(status.state) || silence < kMasterSilenceSeconds) return;
    status.state = JobState::kInterrupted;
    status.message.clear();
    return;
  }
  // A supervisor has its lock before it has written `run`.
  const bool has_reported_in_run =
      run.started_at && status.updated_at >= *run.started_at && status.incarnation != 0;
  if (run.mode == JobMode::kMpi) {
    status.state = JobState::kRunning;
    status.message.clear();
  } else if (has_reported_in_run && silence >= kMasterSilenceSeconds &&
             !(is_current && HasEnded(status.state))) {
    status.state = JobState::kStalled;
    status.message = fmt::format(
        is_current ? fmt::runtime("the master on host {} has not reported for {}: it is stopped or "
                                  "dead, or its host or file system does not respond")
                   : fmt::runtime("the master on host {} ended {} ago, and its successor has not "
                                  "reported yet"),
        status.master_host, FormatDuration(FromSeconds(silence)));
  } else if (!is_current) {
    status.state = JobState::kStarting;
    status.message.clear();
  }
}

// A master lists no sites until its log is open, and the configuration may have changed since it wrote them.
std::vector<SiteStatus> ListSites(const JobDescription& job, const std::vector<SiteStatus>& reported_sites) {
  std::vector<SiteStatus> sites;
  for (const SiteDescription& description : job.sites) {
    const auto reported = std::ranges::find(reported_sites, description.name, &SiteStatus::name);
    SiteStatus& site = sites.emplace_back(reported != reported_sites.end() ? *reported : SiteStatus{});
    site.name = description.name;
    site.abi = description.abi;
    if (description.IsRetired())
      site = {.name = site.name, .state = SiteState::kStopped, .saved_count = site.saved_count};
  }
  return sites;
}

// Only connected sites count: the last report of an unreachable one is from before the cut.
LinkStatus DeriveLink(const std::array<const SiteStatus*, 2>& ends, bool is_known) {
  LinkStatus link{.sites = {ends[0]->name, ends[1]->name}};
  for (size_t index = 0; index < ends.size(); ++index) {
    const auto report = std::ranges::find(ends[index]->links, link.sites[1 - index], &PeerLinkStatus::peer);
    if (report == ends[index]->links.end()) continue;
    link.compression_ratios[index] = report->compression_ratio;
    if (!is_known || ends[index]->state != SiteState::kConnected) continue;
    link.state = std::max(link.state, !report->is_up        ? LinkState::kDown
                                      : report->is_detoured ? LinkState::kDetoured
                                                            : LinkState::kUp);
    link.round_trip_seconds = report->round_trip_seconds;
    link.bytes_per_second[index] = report->sent_bytes_per_second;
  }
  if (link.state != LinkState::kUp) {
    link.round_trip_seconds.reset();
    link.bytes_per_second = {std::nullopt, std::nullopt};
  }
  return link;
}

// After AddPendingReasons. A site that has workers, or waits in the queue, has had a request accepted since.
void AddRequestFailures(const std::map<std::string, std::string>& failures, JobStatus& status) {
  for (const SiteStatus& site : status.sites) {
    const auto failure = failures.find(site.name);
    if (failure == failures.end() || site.worker_count > 0 || !site.queue_reason.text.empty()) continue;
    status.warnings.push_back(
        fmt::format("the request for an allocation at site {} has failed, and is repeated{}", site.name,
                    failure->second.empty() ? "" : ": it " + failure->second));
  }
}

// The workers of such a site alternate between computing and waiting, so their momentary count shows nothing.
void AddLinkWarnings(JobStatus& status) {
  for (const SiteStatus& site : status.sites) {
    if (site.state != SiteState::kConnected || site.name == status.master_site || site.rate == 0 ||
        site.mean_unit_seconds == 0 ||
        static_cast<double>(site.backlog_count) < kMinLinkQueueSeconds * site.rate)
      continue;
    const double share = site.rate * site.mean_unit_seconds / static_cast<double>(site.worker_count);
    if (share >= kMinLinkShare || site.startable_count == 0) continue;
    status.warnings.push_back(fmt::format(
        "the link of site {} carries only {:.0f}% of the results that its workers can compute; "
        "keep large outputs at the site with store=, save fewer outputs, or declare their precision",
        site.name, 100 * share));
  }
}

}  // namespace

JobStatus DeriveJobStatus(const JobDescription& job, JobStatus status, const RunStatus& run,
                          bool is_supervised, double unix_time) {
  DeriveState(run, is_supervised, unix_time, status);
  status.mode = run.mode;
  status.exit_status = run.exit_status;
  status.supervisor = is_supervised ? run.supervisor : std::nullopt;
  status.started_at = run.started_at;
  status.ended_at = run.ended_at;
  const bool has_ended = HasEnded(status.state);
  if (has_ended && !status.ended_at && status.updated_at > 0) status.ended_at = status.updated_at;
  status.master_site = job.sites[job.master_site].name;
  status.sites = ListSites(job, status.sites);

  const double silence = std::max(unix_time - status.updated_at, 0.0);
  const bool is_active = !has_ended && status.state != JobState::kStarting;
  const bool has_rates = is_active && silence < kRateExpirySeconds;
  status.is_current = has_rates || !is_active || run.mode == JobMode::kMpi;
  if (!has_rates) status.rate = 0;
  if (!has_rates || status.state == JobState::kStalled) status.eta_seconds.reset();
  if (!is_active) {
    status.running_count = 0;
    status.running_units.clear();
    for (StageStatus& stage : status.stages) stage.ready_count += std::exchange(stage.running_count, 0);
  }
  for (RunningUnitStatus& unit : status.running_units) unit.age_seconds += silence;
  for (SiteStatus& site : status.sites) {
    if (!has_rates) site.rate = 0;
    if (!is_active) site.running_count = 0;
    if (!has_ended && status.updated_at > 0) site.last_contact_seconds += silence;
    if (status.state == JobState::kStarting && site.state == SiteState::kConnected)
      site.state = SiteState::kWaiting;
    if (has_ended && status.saved_count + status.failed_count == status.unit_count)
      site.queued_count = site.backlog_count = site.backlog_bytes = 0;
    if (run.mode == JobMode::kMpi && !has_ended && site.state != SiteState::kStopped) {
      const auto lost = run.lost_sites.find(site.name);
      const bool is_lost = lost != run.lost_sites.end();
      site.state = is_lost ? SiteState::kUnreachable : SiteState::kConnected;
      site.last_contact_seconds =
          is_lost ? std::max(unix_time - static_cast<double>(lost->second) / 1e6, 0.0) : 0;
    }
  }
  if (!has_ended) {
    AddPendingReasons(run.queue_reasons, status);
    AddRequestFailures(run.request_failures, status);
  }
  if (status.state == JobState::kRunning) AddLinkWarnings(status);
  status.links.clear();
  for (const LinkDescription& link : job.links) {
    const auto [first, second] = std::minmax(link.dialing_site, link.listening_site);
    status.links.push_back(DeriveLink({&status.sites[first], &status.sites[second]},
                                      is_active && silence < kMasterSilenceSeconds));
  }
  return status;
}

std::vector<uint64_t> ListSiteSavedCounts(const std::map<SiteIndex, uint64_t>& counts, size_t site_count) {
  std::vector<uint64_t> list(site_count);
  for (const auto& [site, count] : counts) {
    if (site < site_count) list[site] = count;
  }
  return list;
}

void ApportionSavedCount(const std::vector<uint64_t>& counts, JobStatus& status) {
  uint64_t remaining_weight = std::reduce(counts.begin(), counts.end());
  uint64_t remaining_count = status.saved_count;
  for (size_t index = 0; index < counts.size(); ++index) {
    const double share =
        static_cast<double>(counts[index]) / static_cast<double>(std::max<uint64_t>(remaining_weight, 1));
    remaining_count -= status.sites[index].saved_count =
        std::llround(share * static_cast<double>(remaining_count));
    remaining_weight -= counts[index];
  }
}

void CheckDiskSpace(uint64_t available_size, uint64_t capacity, JobStatus& status) {
  if (HasEnded(status.state)) status.disk_warning.clear();
  if (HasEnded(status.state) || !status.disk_warning.empty()) return;
  const auto remaining_count =
      static_cast<double>(status.unit_count - status.saved_count - status.failed_count);
  const double needed_size = remaining_count * static_cast<double>(status.saved_bytes) /
                             static_cast<double>(std::max<uint64_t>(status.saved_count, 1));
  const auto available = static_cast<double>(available_size);
  if (available >= std::max(needed_size, std::min(static_cast<double>(capacity) / 20, 1e9))) return;
  status.disk_warning = fmt::format(
      "the file system of the output directory has {} free, and the remaining results need about {}",
      FormatSize(available), FormatSize(needed_size));
}

JobStatus MarkSitesStoppedIfEnded(JobStatus status) {
  if (!HasEnded(status.state)) return status;
  for (SiteStatus& site : status.sites) {
    site.state = SiteState::kStopped;
    site.worker_count = site.queued_count = 0;
  }
  return status;
}

}  // namespace metacomm
