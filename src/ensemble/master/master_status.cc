#include "ensemble/master/master_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/files/file_system.h"
#include "base/files/status_file.h"
#include "ensemble/master/generations/retry_request.h"
#include "ensemble/master/resource_report.h"
#include "result_log/state/completeness.h"
#include "status/status_derivation.h"
#include "store/master_store.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Of each site's running units. Every reader parses them: 100,000 take 8 MB and a second.
constexpr size_t kMaxListedUnitCount = 1000;
constexpr Duration kMinRateWindow = 5s;
constexpr Duration kSyncInterval = 5s;
constexpr Duration kMaxFormatInterval = 1500ms;
// How long a restarted master waits for a site that its predecessor knew, before it shows it as unreachable.
constexpr Duration kReconnectionTimeout = 10s;

std::string GetStatusPath(const ProcessContext& context) {
  return context.output_directory + "/" + kMasterStatusFile;
}

std::string GetSyncedStatusPath(const ProcessContext& context) {
  return context.output_directory + "/master_status.synced.json";
}

std::string FormatDispatcherKey(size_t site_index, const std::pair<Incarnation, uint64_t>& key) {
  return fmt::format("{}-{}-{}", site_index, key.first, key.second);
}

std::string DescribeDrain(const SiteRecord& site) {
  if (!site.is_draining) return "";
  if (site.is_abandoned) return "abandoned";
  const bool is_empty = site.contact != SiteContact::kWaiting && site.directive.is_draining &&
                        site.leases.units().empty() && site.load.running_count == 0 &&
                        site.load.backlog_count == 0;
  return is_empty ? "drained" : "draining";
}

// `status` has mean_unit_seconds and queued_count.
void EstimateReserve(const SiteRecord& site, Duration autonomy, SiteStatus& status) {
  status.reserve_seconds.reset();
  status.reserve_limit.clear();
  if (!site.is_remote || site.load.usable_count == 0 || status.mean_unit_seconds == 0) return;
  const double seconds_per_unit = status.mean_unit_seconds / site.load.usable_count;
  const double storable_count = static_cast<double>(site.load.free_spool_size) /
                                std::max(static_cast<double>(site.directive.result_size), 1.0);
  std::tie(status.reserve_seconds, status.reserve_limit) = std::min<std::pair<double, std::string>>(
      {{static_cast<double>(status.queued_count) * seconds_per_unit, "inputs"},
       {storable_count * seconds_per_unit, "space"},
       {ToSeconds(autonomy), "site_autonomy"}});
}

}  // namespace

MasterStatus::MasterStatus(const ProcessContext& context) : context_(context) {
  try {
    // The status file is not synced, so a power loss may leave it empty.
    const std::string latest = ReadFileIfExists(GetStatusPath(context)).value_or("");
    const Json previous = Json::parse(
        Json::accept(latest) ? latest : ReadFileIfExists(GetSyncedStatusPath(context)).value_or("{}"));
    previous_status_ = previous.get<JobStatus>();
    counters_ = previous_counters_ = previous.get<CarriedCounters>();
    last_saved_at_ = previous_status_.last_saved_at;
  } catch (const Json::exception&) {
    LogMessage(
        "the previous master's status file is damaged; the counters of deaths and re-issues start again");
  }
}

void MasterStatus::RecordSave() {
  last_saved_at_ = GetUnixTime();
  if (!first_saved_at_) first_saved_at_ = last_saved_at_;
}

SiteStatus MasterStatus::BuildSiteStatus(size_t index, const LeaseScheduler& scheduler, TimePoint now) {
  const JobDescription& job = context_.job;
  const SiteRecord& site = scheduler.sites()[index];
  const auto previous = std::ranges::find(previous_status_.sites, job.sites[index].name, &SiteStatus::name);
  SiteStatus status =
      previous != previous_status_.sites.end() ? *previous : SiteStatus{job.sites[index].name};
  const SiteLoad& load = site.load;
  const Duration unit_time = scheduler.GetUnitTime(index);
  status.rate = site_rates_[index].AddSample(site.saved_count,
                                             std::clamp<Duration>(2 * unit_time, kMinRateWindow, 1h), now);
  if (const StoreUsage usage = store != nullptr ? store->GetUsage(index) : StoreUsage(); usage.is_reported) {
    status.store_bytes = usage.used_size;
    status.store_capacity_bytes = usage.capacity;
    status.store_fetched_bytes = usage.fetched_size;
    status.store_refused_field = usage.refused_field;
  }
  DescribeSiteResources(scheduler, index, status);
  status.startable_count = scheduler.CountStartableUnits(index);
  status.drain = DescribeDrain(site);
  if (site.contact == SiteContact::kWaiting) {
    const bool is_lost = status.state == SiteState::kUnreachable ||
                         (status.last_contact_at && now - site.contact_time > kReconnectionTimeout);
    status.last_contact_seconds =
        status.last_contact_at ? GetUnixTime() - *status.last_contact_at : ToSeconds(now - site.contact_time);
    status.state = is_lost ? SiteState::kUnreachable : SiteState::kWaiting;
    if (is_lost && !HasEnded(previous_status_.state)) return status;
    status.worker_count = status.running_count = status.queued_count = 0;
    status.links.clear();
    return status;
  }
  status.state = site.contact == SiteContact::kConnected ? SiteState::kConnected : SiteState::kUnreachable;
  status.last_contact_seconds = ToSeconds(now - site.contact_time);
  status.last_contact_at = GetUnixTime() - status.last_contact_seconds;
  status.worker_count = load.worker_count;
  status.running_count = load.running_count;
  status.queued_count = site.leases[LeaseState::kQueued].size();
  status.backlog_count = load.backlog_count;
  status.backlog_bytes = load.backlog_size;
  status.shared_input_bytes = load.shared_size;
  status.received_shared_input_bytes =
      load.shared_size - std::min(load.missing_shared_size, load.shared_size);
  status.mean_unit_seconds = ToSeconds(unit_time);
  status.predicted_unit_seconds = scheduler.PredictUnitSeconds(index);
  EstimateReserve(site, job.site_autonomy, status);
  status.links.clear();
  for (const LinkReport& link : site.links) {
    if (link.peer >= job.sites.size()) continue;
    status.links.push_back({job.sites[link.peer].name, link.is_up, link.is_detoured,
                            ToSeconds(link.round_trip_time), link.sent_bytes, link.received_bytes,
                            static_cast<double>(link.sent_bytes_per_second)});
    if (link.outbound_bandwidth > 0) {
      status.links.back().outbound_bandwidth = static_cast<double>(link.outbound_bandwidth);
      status.links.back().inbound_bandwidth = static_cast<double>(link.inbound_bandwidth);
    }
    if (link.compression_percentage > 0)
      status.links.back().compression_ratio = static_cast<double>(link.compression_percentage) / 100;
  }
  return status;
}

void MasterStatus::AddSchedulerStatus(const MasterNode& node, JobStatus& status, TimePoint now) {
  const LeaseScheduler& scheduler = node.scheduler();
  status.saved_count = node.GetSavedCount();
  status.failed_count = node.GetFailedCount();
  auto duplicate_count = static_cast<int64_t>(status.duplicate_count + node.duplicate_count());
  counters_.master_reissue_count = previous_counters_.master_reissue_count + scheduler.reissue_count();
  status.sites.clear();
  for (size_t index = 0; index < scheduler.sites().size(); ++index) {
    SiteStatus& site = status.sites.emplace_back(BuildSiteStatus(index, scheduler, now));
    // These have arrived. A paused job does not check them, so `cancel --drain` must not wait for them.
    site.backlog_count -= std::min(site.backlog_count, node.CountHeldUnits(index));
    status.rate += site.rate;
    status.running_count += site.running_count;
    for (const auto& [key, counters] : scheduler.sites()[index].counters) {
      const std::string name = FormatDispatcherKey(index, key);
      counters_.dispatcher_counters[name] = {counters.death_count, counters.reissue_count};
      counters_.dispatcher_totals[name] = {counters.totals.success_seconds, counters.totals.lost_seconds,
                                           counters.totals.idle_seconds, counters.totals.duplicate_count};
    }
    duplicate_count += SumNewTotals(index, scheduler.sites()[index]).duplicate_count;
    const size_t previous_count = status.quarantined_workers.size();
    for (const QuarantinedWorkers& workers : scheduler.sites()[index].quarantined_workers) {
      status.quarantined_hosts.push_back(workers.host);
      workers.ranks.ForEach([&](uint64_t rank) {
        status.quarantined_workers.push_back({rank, site.name, workers.host, workers.reason});
      });
    }
    if (status.quarantined_workers.size() == previous_count) continue;
    const QuarantinedWorkerStatus& example = status.quarantined_workers.back();
    status.warnings.push_back(fmt::format("quarantined workers at site {}: {}; rank {} on host {}: {}",
                                          site.name, status.quarantined_workers.size() - previous_count,
                                          example.rank, example.host, example.reason));
  }
  std::ranges::move(scheduler.ListWarnings(), std::back_inserter(status.warnings));
  std::vector<size_t> listed_counts(status.sites.size());
  for (const RunningUnit& unit : scheduler.ListRunningUnits(now)) {
    if (++listed_counts[unit.site] > kMaxListedUnitCount) continue;
    status.running_units.push_back(
        {unit.unit_id, status.sites[unit.site].name, unit.host, ToSeconds(unit.age)});
  }
  if (std::optional<std::string> cause = scheduler.GetStallCause();
      cause && status.state == JobState::kRunning) {
    status.state = JobState::kStalled;
    status.message = std::move(*cause);
  }
  status.eta_seconds = scheduler.EstimateRemainingSeconds();
  if (amend_status) amend_status(status);
  if (!is_audit_pending) stall_detector_.UpdateState(status, now);
  status.eta_seconds = eta_gate_.FilterEstimate(status, status.eta_seconds);
  status.duplicate_count = std::max<int64_t>(duplicate_count, 0);
}

DispatcherTotals MasterStatus::SumNewTotals(size_t index, const SiteRecord& site) const {
  DispatcherTotals sum;
  for (const auto& [key, counters] : site.counters) {
    const auto entry = previous_counters_.dispatcher_totals.find(FormatDispatcherKey(index, key));
    const auto previous = entry != previous_counters_.dispatcher_totals.end()
                              ? std::make_from_tuple<DispatcherTotals>(entry->second)
                              : DispatcherTotals();
    sum.success_seconds += counters.totals.success_seconds - previous.success_seconds;
    sum.lost_seconds += counters.totals.lost_seconds - previous.lost_seconds;
    sum.idle_seconds += counters.totals.idle_seconds - previous.idle_seconds;
    sum.duplicate_count += counters.totals.duplicate_count - previous.duplicate_count;
  }
  return sum;
}

void MasterStatus::SetWorkerSeconds(const LeaseScheduler& scheduler, const LogState& state,
                                    JobStatus& status) const {
  status.worker_seconds = {};
  for (size_t index = 0; index < status.sites.size(); ++index) {
    SiteStatus& site = status.sites[index];
    const DispatcherTotals totals = SumNewTotals(index, scheduler.sites()[index]);
    const auto entry = state.site_saved_microseconds.find(index);
    const double saved =
        entry == state.site_saved_microseconds.end() ? 0 : static_cast<double>(entry->second) / 1e6;
    // BuildSiteStatus has left the previous master's figures.
    const WorkerSeconds& previous = site.worker_seconds;
    const double unsaved = static_cast<double>(site.backlog_count) * site.mean_unit_seconds;
    // A result may be saved before its execution is reported, which must not reduce the other losses.
    const double duplicated = std::max(previous.saved + totals.success_seconds - saved - unsaved, 0.0);
    site.worker_seconds = {saved, previous.discarded + totals.lost_seconds + duplicated,
                           previous.idle + totals.idle_seconds};
    status.worker_seconds.saved += site.worker_seconds.saved;
    status.worker_seconds.discarded += site.worker_seconds.discarded;
    status.worker_seconds.idle += site.worker_seconds.idle;
  }
}

const std::map<SiteIndex, uint64_t>& MasterStatus::CountHiddenResults(const LogState& state,
                                                                      Duration timeout) {
  RangeSet units = state.saved_units.Intersect({state.GetUnitLimit(), INT64_MAX});
  if (context_.job.sites.size() > 1 && !hidden_scan_.valid() && units != hidden_units_) {
    hidden_units_ = std::move(units);
    hidden_scan_ = std::async(std::launch::async, CountSiteResults, context_.data_directory, hidden_units_);
  }
  if (hidden_scan_.valid() && hidden_scan_.wait_for(timeout) == std::future_status::ready)
    hidden_counts_ = hidden_scan_.get();
  return hidden_counts_;
}

void MasterStatus::SetSiteSavedCounts(const MasterNode& node, const LogState& state, JobStatus& status) {
  std::vector<uint64_t> counts = ListSiteSavedCounts(state.site_saved_counts, status.sites.size());
  if (!uncounted_results_) {
    uncounted_results_.emplace(counts.size());
    const bool is_incomplete = std::reduce(counts.begin(), counts.end()) < state.saved_units.size();
    // BuildSiteStatus has left the previous master's counts in `status`.
    for (size_t index = 0; is_incomplete && index < counts.size(); ++index)
      (*uncounted_results_)[index] = std::max(status.sites[index].saved_count, counts[index]) - counts[index];
  }
  counts = ListSiteSavedCounts(node.CountDurableSiteResults(), counts.size());
  std::ranges::transform(counts, *uncounted_results_, counts.begin(), std::plus());
  const std::vector<uint64_t> hidden_counts =
      ListSiteSavedCounts(CountHiddenResults(state, HasEnded(status.state) ? 1s : 0s), counts.size());
  for (size_t index = 0; index < counts.size(); ++index)
    counts[index] -= std::min(counts[index], hidden_counts[index]);
  ApportionSavedCount(counts, status);
}

std::string MasterStatus::Format(JobState job_state, const std::string& message, const MasterNode* node,
                                 const LogState* state, TimePoint now) {
  const TimePoint start_time = GetMonotonicTime();
  JobStatus status{.incarnation = context_.incarnation,
                   .updated_at = GetUnixTime(),
                   .state = job_state,
                   .message = message,
                   .master_host = context_.host,
                   .duplicate_count = previous_status_.duplicate_count,
                   .conversion_refusal_count = conversion_refusal_count,
                   .first_saved_at = first_saved_at_,
                   .last_saved_at = last_saved_at_,
                   .sites = previous_status_.sites,
                   .previous_master_host = previous_status_.master_host};
  if (state != nullptr) {
    status.unit_count = state->job ? state->CountNeededUnits() : 0;
    status.saved_count = state->saved_units.size();
    status.failed_count = state->failed_units.size();
    status.saved_bytes = state->saved_size;
    status.revision = state->generations.GetRevision();
    status.result_warnings = AssessCompleteness(*state).ListResultWarnings();
    if (!resume_warning.empty()) status.result_warnings.push_back(resume_warning);
    for (const auto& [id, context] : state->contexts.contexts()) {
      if (context.record.verdict == ContextVerdict::kFailed)
        status.failed_sites[context.record.site] = context.record.message;
    }
  }
  if (node != nullptr) AddSchedulerStatus(*node, status, now);
  // The units of a study's log include folds and replaced results, so it has set the counts itself.
  if (node != nullptr && status.stages.empty()) SetSiteSavedCounts(*node, *state, status);
  if (node != nullptr) SetWorkerSeconds(node->scheduler(), *state, status);
  status.reissue_count = counters_.master_reissue_count;
  for (const auto& [key, counters] : counters_.dispatcher_counters) {
    status.worker_death_count += counters.first;
    status.reissue_count += counters.second;
  }
  status.rejected_workers = rejected_workers;
  if (node != nullptr)
    std::ranges::move(node->slow_hosts().ListWarnings(context_.job), std::back_inserter(status.warnings));
  std::ranges::copy(observation_warnings, std::back_inserter(status.warnings));
  if (is_disk_full)
    status.disk_warning = "the file system of the output directory is full, or its quota is used up";
  Json document = status;
  document.update(counters_);
  std::string contents = document.dump(-1, ' ', false, Json::error_handler_t::replace);
  next_format_time_ = start_time + std::min(20 * (GetMonotonicTime() - start_time), kMaxFormatInterval);
  return contents;
}

void MasterStatus::Write(const std::string& contents, bool must_sync) {
  try {
    if (must_sync || GetMonotonicTime() >= next_sync_time_) {
      next_sync_time_ = GetMonotonicTime() + kSyncInterval;
      StoreStatusFile(GetSyncedStatusPath(context_), contents, true);
    }
    StoreStatusFile(GetStatusPath(context_), contents, false);
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

}  // namespace metacomm
