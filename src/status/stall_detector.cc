#include "status/stall_detector.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/quantity.h"

namespace metacomm {
namespace {

// Far above the control traffic of an idle site.
constexpr double kMinTransferBytesPerSecond = 20'000;

bool IsComputing(const SiteStatus& site) {
  return site.state == SiteState::kConnected && site.running_count > 0;
}

bool IsTransferring(const SiteStatus& site) {
  return site.state == SiteState::kConnected &&
         std::ranges::any_of(site.links, [](const PeerLinkStatus& link) {
           return link.sent_bytes_per_second >= kMinTransferBytesPerSecond;
         });
}

std::string DescribeSite(const SiteStatus& site, const JobStatus& status) {
  if (site.state != SiteState::kConnected) return fmt::format("no gateway of site {} answers", site.name);
  if (site.backlog_count > 0)
    return fmt::format("{} results wait at site {} for their link or the log", site.backlog_count, site.name);
  const auto unit = std::ranges::find(status.running_units, site.name, &RunningUnitStatus::site);
  if (unit != status.running_units.end()) {
    return fmt::format("the oldest attempt at site {}, of {} {} on host {}, has run for {}", site.name,
                       unit->stage.empty() ? "unit" : unit->stage + " row", unit->unit_id, unit->host,
                       FormatDuration(FromSeconds(unit->age_seconds)));
  }
  if (site.worker_count == 0) return fmt::format("site {} has no worker", site.name);
  if (site.queued_count > 0) return fmt::format("the workers of site {} start none of its units", site.name);
  return fmt::format("the master gives site {} no unit", site.name);
}

}  // namespace

StallDetector::StallDetector(Duration reissue_timeout)
    : minimum_timeout_(std::max<Duration>(2 * reissue_timeout, 20s)) {}

bool StallDetector::HasProgressed(const JobStatus& status) {
  uint64_t transfer_size = 0;
  for (const SiteStatus& site : status.sites)
    transfer_size += site.backlog_bytes + site.shared_input_bytes - site.received_shared_input_bytes;
  const bool has_transferred = transfer_size < std::exchange(transfer_size_, transfer_size);
  const uint64_t outcome_count = status.saved_count + status.failed_count;
  // Between two rounds, the program takes as long as it likes.
  return std::exchange(outcome_count_, outcome_count) != outcome_count || has_transferred ||
         outcome_count >= status.unit_count;
}

void StallDetector::UpdateState(JobStatus& status, TimePoint now) {
  const Duration step = now - update_time_.value_or(now);
  if (HasProgressed(status) || status.state == JobState::kPaused || !update_time_) {
    progress_time_ = now;
    idle_time_ = computing_time_ = 0s;
  } else if (std::ranges::any_of(status.sites, IsComputing)) {
    idle_time_ = 0s;
    computing_time_ += step;
  } else if (std::ranges::none_of(status.sites, IsTransferring)) {
    idle_time_ += step;
  }
  update_time_ = now;

  double unit_seconds = 0;
  for (const SiteStatus& site : status.sites) unit_seconds = std::max(unit_seconds, site.mean_unit_seconds);
  // Until a unit has ended, only attempts that are lost again and again show a stall.
  if (!status.running_units.empty())
    longest_attempt_seconds_ = std::max(longest_attempt_seconds_, status.running_units.front().age_seconds);
  if (unit_seconds == 0) unit_seconds = longest_attempt_seconds_;
  for (const StageStatus& stage : status.stages) {
    if (stage.running_count > 0)
      unit_seconds = std::max(unit_seconds, stage.mean_seconds.value_or(longest_attempt_seconds_));
  }
  const Duration computing_timeout = std::max(minimum_timeout_, FromSeconds(kUnitTimeFactor * unit_seconds));
  if (status.state != JobState::kRunning ||
      (idle_time_ < minimum_timeout_ && computing_time_ < computing_timeout))
    return;
  std::vector<std::string> causes;
  causes.reserve(status.sites.size());
  for (const SiteStatus& site : status.sites) causes.push_back(DescribeSite(site, status));
  status.state = JobState::kStalled;
  status.message = fmt::format("nothing has been saved for {}: {}", FormatDuration(now - progress_time_),
                               fmt::join(causes, "; "));
}

}  // namespace metacomm
