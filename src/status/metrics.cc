#include "status/metrics.h"

#include <fmt/format.h>

namespace metacomm {
namespace {

std::string FormatLabel(const char* name, const std::string& value) {
  std::string text;
  for (const char byte : value) {
    if (byte == '\\' || byte == '"' || byte == '\n') text += '\\';
    text += byte == '\n' ? 'n' : byte;
  }
  return fmt::format("{}=\"{}\"", name, text);
}

class MetricWriter {
 public:
  // A counter if `name` ends with "_total", otherwise a gauge.
  void BeginMetric(std::string_view name, const char* help) {
    name_ = name;
    text_ += fmt::format("# HELP metacomm_{0} {1}\n# TYPE metacomm_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }

  // Omits an empty optional.
  void AddSample(const Json& value, const std::string& labels = "") {
    if (value.is_null()) return;
    text_ += fmt::format("metacomm_{}{} {}\n", name_, labels.empty() ? "" : "{" + labels + "}", value.dump());
  }

  void AddMetric(std::string_view name, const Json& value, const char* help) {
    BeginMetric(name, help);
    AddSample(value);
  }

  const std::string& text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

void AddJobMetrics(const JobStatus& status, MetricWriter& writer) {
  writer.BeginMetric("state", "1 for the current state of the job.");
  for (uint8_t index = 0; index <= static_cast<uint8_t>(JobState::kError); ++index) {
    const auto state = static_cast<JobState>(index);
    writer.AddSample(status.state == state ? 1 : 0, FormatLabel("state", GetStatusName(state)));
  }
  writer.AddMetric("units", status.unit_count, "Units in the ensemble.");
  writer.AddMetric("saved_units", status.saved_count, "Units with a saved result.");
  writer.AddMetric("failed_units", status.failed_count, "Units with a saved failure.");
  writer.AddMetric("running_units", status.running_count, "Units that workers are computing.");
  writer.AddMetric("saved_bytes", status.saved_bytes, "Size of the saved results.");
  writer.AddMetric("units_per_second", status.rate, "Recent rate of saved results.");
  writer.AddMetric("eta_seconds", status.eta_seconds, "Predicted remaining time.");
  writer.AddMetric("last_saved_timestamp_seconds", status.last_saved_at,
                   "Unix time of the latest saved result.");
  writer.AddMetric("worker_deaths_total", status.worker_death_count, "Workers that have died.");
  writer.AddMetric("reissues_total", status.reissue_count, "Units that were issued again.");
  writer.AddMetric("duplicates_total", status.duplicate_count, "Duplicate results that were discarded.");
  writer.AddMetric("conversion_refusals_total", status.conversion_refusal_count,
                   "Values that an ABI could not hold.");
  writer.AddMetric("quarantined_hosts", status.quarantined_hosts.size(),
                   "Hosts that get no units because of repeated failures.");
}

void AddStageMetrics(const std::vector<StageStatus>& stages, MetricWriter& writer) {
  if (stages.empty()) return;
  writer.BeginMetric("stage_rows", "Rows of a study's stage in each state.");
  for (const StageStatus& stage : stages) {
    const Json counts = stage;
    for (const std::string state :
         {"waiting", "ready", "running", "provisional", "saved", "failed", "skipped", "blocked"})
      writer.AddSample(counts[state + "_count"],
                       FormatLabel("stage", stage.name) + "," + FormatLabel("state", state));
  }
  writer.BeginMetric("stage_eta_seconds", "Predicted time until the stage ends.");
  for (const StageStatus& stage : stages)
    writer.AddSample(stage.eta_seconds, FormatLabel("stage", stage.name));
  writer.BeginMetric("summary_members",
                     "Results that a summary must count, has counted, and has at the master.");
  for (const StageStatus& stage : stages) {
    for (const SummaryStatus& summary : stage.summaries) {
      for (const std::string state : {"committed", "counted", "at_master"})
        writer.AddSample(Json(summary)[state + "_count"],
                         FormatLabel("summary", summary.name) + "," + FormatLabel("state", state));
    }
  }
}

void AddSiteMetrics(const std::vector<SiteStatus>& sites, MetricWriter& writer) {
  const auto add_metric = [&](std::string_view name, auto get_value, const char* help) {
    writer.BeginMetric(name, help);
    for (const SiteStatus& site : sites)
      writer.AddSample(std::invoke(get_value, site), FormatLabel("site", site.name));
  };
  add_metric(
      "site_connected", [](const SiteStatus& site) { return site.state == SiteState::kConnected ? 1 : 0; },
      "1 if the master is in contact with the site.");
  add_metric("site_workers", &SiteStatus::worker_count, "Connected workers.");
  add_metric("site_running_units", &SiteStatus::running_count,
             "Units that the site's workers are computing.");
  add_metric("site_queued_units", &SiteStatus::queued_count,
             "Units that the site has leased and not started.");
  add_metric("site_saved_units", &SiteStatus::saved_count, "Saved results from the site.");
  add_metric("site_units_per_second", &SiteStatus::rate, "Recent rate of saved results from the site.");
  add_metric("site_backlog_bytes", &SiteStatus::backlog_bytes, "Results at the site that are not yet saved.");
  add_metric("site_shared_input_bytes", &SiteStatus::shared_input_bytes,
             "Large shared inputs that the site needs.");
  add_metric("site_received_shared_input_bytes", &SiteStatus::received_shared_input_bytes,
             "Those that it has.");
  add_metric("site_store_bytes", &SiteStatus::store_bytes, "Stored fields and their copies at the site.");
  add_metric("site_store_capacity_bytes", &SiteStatus::store_capacity_bytes,
             "The room of a store that is in use.");
  for (const auto& [name, member, help] :
       {std::tuple("site_cores", &ResourceStatus::core_count,
                   "Cores of the site's hosts, in a job that declares resources."),
        {"site_used_cores", &ResourceStatus::used_core_count, "Those that running units have."},
        {"site_memory_bytes", &ResourceStatus::memory_bytes, "Memory of the site's hosts."},
        {"site_used_memory_bytes", &ResourceStatus::used_memory_bytes,
         "What running units have declared of it."},
        {"site_gpus", &ResourceStatus::gpu_count, "GPUs of the site's hosts."},
        {"site_used_gpus", &ResourceStatus::used_gpu_count, "Those that running units have."}}) {
    add_metric(
        name,
        [field = member](const SiteStatus& site) {
          return site.resources ? Json(*site.resources.*field) : Json();
        },
        help);
  }
  add_metric("site_last_contact_seconds", &SiteStatus::last_contact_seconds,
             "Time since the master heard from the site.");
}

void AddLinkMetrics(const std::vector<LinkStatus>& links, MetricWriter& writer) {
  const auto format_labels = [](const LinkStatus& link, size_t sender = 0) {
    return FormatLabel("site", link.sites[sender]) + "," + FormatLabel("peer", link.sites[1 - sender]);
  };
  writer.BeginMetric("link_up", "1 if the direct link is up, 0 if it is down; absent if that is unknown.");
  for (const LinkStatus& link : links) {
    if (link.state != LinkState::kUnknown)
      writer.AddSample(link.state == LinkState::kUp ? 1 : 0, format_labels(link));
  }
  writer.BeginMetric("link_round_trip_seconds", "Round-trip time of a link that is up.");
  for (const LinkStatus& link : links) writer.AddSample(link.round_trip_seconds, format_labels(link));
  const auto add_directed_metric = [&](std::string_view name, auto values, const char* help) {
    writer.BeginMetric(name, help);
    for (const LinkStatus& link : links) {
      for (const size_t sender : {0, 1})
        writer.AddSample((link.*values)[sender], format_labels(link, sender));
    }
  };
  add_directed_metric("link_bytes_per_second", &LinkStatus::bytes_per_second,
                      "Recent rate from site to peer.");
  add_directed_metric("link_compression_ratio", &LinkStatus::compression_ratios,
                      "Size of the results from site to peer, divided by their compressed size.");
}

}  // namespace

std::string FormatMetrics(const JobStatus& status) {
  MetricWriter writer;
  AddJobMetrics(status, writer);
  AddStageMetrics(status.stages, writer);
  AddSiteMetrics(status.sites, writer);
  AddLinkMetrics(status.links, writer);
  return writer.text();
}

}  // namespace metacomm
