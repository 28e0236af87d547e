#include "ensemble/master/master_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/file_system.h"

namespace metacomm {
namespace {

using Json = nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr Duration kMinRateWindow = 5s;
constexpr Duration kSyncInterval = 5s;

std::string GetStatusPath(const ProcessContext& context) {
  return context.output_directory + "/master_status.json";
}

std::string GetSyncedStatusPath(const ProcessContext& context) {
  return context.output_directory + "/master_status.synced.json";
}

double GetUnixTime() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

Json ToJson(const std::optional<double>& value) { return value ? Json(*value) : Json(); }

Json DescribeSite(const JobDescription& job, size_t index, const LeaseScheduler& scheduler, TimePoint now) {
  const LeaseScheduler::Site& site = scheduler.sites()[index];
  const SiteReport& report = site.report;
  Json links = Json::array();
  for (const LinkReport& link : report.links) {
    if (link.peer >= job.sites.size()) continue;
    links.push_back({{"peer", job.sites[link.peer].name},
                     {"is_up", link.is_up},
                     {"is_detoured", link.is_detoured},
                     {"round_trip_seconds", ToSeconds(link.round_trip_time)},
                     {"sent_bytes", link.sent_bytes},
                     {"received_bytes", link.received_bytes}});
  }
  return {{"name", job.sites[index].name},
          {"state", !site.was_heard                    ? "waiting"
                    : scheduler.IsReachable(site, now) ? "connected"
                                                       : "unreachable"},
          {"worker_count", report.worker_count},
          {"running_count", report.running_count},
          {"queued_count", report.queued_count},
          {"backlog_count", report.backlog_count},
          {"backlog_bytes", report.backlog_size},
          {"last_contact_seconds", ToSeconds(now - site.contact_time)},
          {"mean_unit_seconds", ToSeconds(report.unit_time)},
          {"links", links}};
}

}  // namespace

OperatorControl ReadOperatorControl(const std::string& output_directory) {
  const std::string path = output_directory + "/control.json";
  try {
    const Json control = Json::parse(ReadFileIfExists(path).value_or("{}"));
    return {control.value("paused", false), control.value("cancelled", false),
            control.value("recover", false), control.value("excluded_hosts", std::set<std::string>()),
            control.value("retry_generation", uint64_t{0})};
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, path + ": " + error.what());
  }
}

MasterStatus::MasterStatus(const ProcessContext& context) : context_(context) {
  try {
    // The status file is not synced, so a power loss may leave it empty.
    const std::string latest = ReadFileIfExists(GetStatusPath(context)).value_or("");
    const Json previous = Json::parse(
        Json::accept(latest) ? latest : ReadFileIfExists(GetSyncedStatusPath(context)).value_or("{}"));
    retry_generation = previous.value("retry_generation", uint64_t{0});
    previous_duplicate_count_ = previous.value("duplicate_count", uint64_t{0});
    previous_reissue_count_ = previous.value("master_reissue_count", uint64_t{0});
    dispatcher_counters_ = previous.value("dispatcher_counters", dispatcher_counters_);
    previous_saved_counts_ = previous.value("site_saved_counts", previous_saved_counts_);
    if (previous.value("last_saved_at", Json()).is_number())
      last_saved_at_ = previous["last_saved_at"].get<double>();
  } catch (const Json::exception&) {
    LogMessage(
        "the previous master's status file is damaged; the counters of deaths and re-issues start again");
  }
}

void MasterStatus::RecordSave() {
  last_saved_at_ = GetUnixTime();
  if (!first_saved_at_) first_saved_at_ = last_saved_at_;
}

std::string MasterStatus::Format(const std::string& run_state, const std::string& message,
                                 const MasterNode* node, const LogState* state) {
  const TimePoint now = GetMonotonicTime();
  const uint64_t unit_count = state != nullptr && state->job ? state->job->unit_count : 0;
  uint64_t saved_count = state != nullptr ? state->saved_units.size() : 0;
  uint64_t failed_count = state != nullptr ? state->failed_units.size() : 0;
  uint64_t duplicate_count = previous_duplicate_count_, master_reissue_count = previous_reissue_count_,
           running_count = 0;
  std::map<std::string, uint64_t> saved_counts = previous_saved_counts_;
  double total_rate = 0;
  std::optional<double> eta_seconds;
  Json sites = Json::array(), quarantined_hosts = Json::array();
  if (node != nullptr) {
    const LeaseScheduler& scheduler = node->scheduler();
    saved_count = node->GetSavedCount();
    failed_count = node->GetFailedCount();
    duplicate_count += node->duplicate_count();
    master_reissue_count += scheduler.reissue_count();
    Duration rate_window = kMinRateWindow;
    Sample& sample = samples_.emplace_back(Sample{now});
    for (const LeaseScheduler::Site& site : scheduler.sites()) {
      sample.saved_counts.push_back(site.saved_count);
      rate_window = std::max(rate_window, std::min<Duration>(2 * site.report.unit_time, 1h));
    }
    while (samples_.size() > 2 && now - samples_.front().time > rate_window) samples_.pop_front();
    const double seconds = std::max(ToSeconds(now - samples_.front().time), 1e-3);
    for (size_t index = 0; index < scheduler.sites().size(); ++index) {
      const LeaseScheduler::Site& site = scheduler.sites()[index];
      const double rate =
          static_cast<double>(site.saved_count - samples_.front().saved_counts[index]) / seconds;
      Json& description = sites.emplace_back(DescribeSite(context_.job, index, scheduler, now));
      description["rate"] = rate;
      description["saved_count"] = saved_counts[context_.job.sites[index].name] += site.saved_count;
      total_rate += rate;
      running_count += site.report.running_count;
      for (const auto& [key, counters] : site.counters) {
        dispatcher_counters_[fmt::format("{}-{}-{}", index, key.first, key.second)] = {
            counters.death_count, counters.reissue_count};
      }
    }
    for (const auto& [host, end_time] : scheduler.quarantine().hosts())
      quarantined_hosts.push_back(host.second);
    if (total_rate > 0)
      eta_seconds = static_cast<double>(unit_count - saved_count - failed_count) / total_rate;
  }
  uint64_t death_count = 0, reissue_count = master_reissue_count;
  for (const auto& [key, counters] : dispatcher_counters_) {
    death_count += counters.first;
    reissue_count += counters.second;
  }
  const Json status = {{"version", kFormatVersion},
                       {"incarnation", context_.incarnation},
                       {"updated_at", GetUnixTime()},
                       {"state", run_state},
                       {"message", message},
                       {"unit_count", unit_count},
                       {"saved_count", saved_count},
                       {"failed_count", failed_count},
                       {"duplicate_count", duplicate_count},
                       {"reissue_count", reissue_count},
                       {"worker_death_count", death_count},
                       {"conversion_refusal_count", conversion_refusal_count},
                       {"running_count", running_count},
                       {"rate", total_rate},
                       {"eta_seconds", ToJson(eta_seconds)},
                       {"saved_bytes", state != nullptr ? state->saved_size : 0},
                       {"first_saved_at", ToJson(first_saved_at_)},
                       {"last_saved_at", ToJson(last_saved_at_)},
                       {"quarantined_hosts", quarantined_hosts},
                       {"sites", sites},
                       {"retry_generation", retry_generation},
                       {"master_reissue_count", master_reissue_count},
                       {"dispatcher_counters", dispatcher_counters_},
                       {"site_saved_counts", saved_counts}};
  return status.dump(1, ' ', false, Json::error_handler_t::replace);
}

void MasterStatus::Write(const std::string& contents, bool must_sync) {
  try {
    if (must_sync || GetMonotonicTime() >= next_sync_time_) {
      next_sync_time_ = GetMonotonicTime() + kSyncInterval;
      ReplaceFile(GetSyncedStatusPath(context_), contents);
    }
    ReplaceFile(GetStatusPath(context_), contents, {.is_durable = false});
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

}  // namespace metacomm
