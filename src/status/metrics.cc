#include "status/metrics.h"

#include <fmt/format.h>

namespace metacomm {
namespace {

struct Metric {
  std::string_view name;  // A counter if it ends with "_total", otherwise a gauge.
  const char* key;
  const char* help;
};

constexpr Metric kJobMetrics[] = {
    {"units", "unit_count", "Units in the ensemble."},
    {"saved_units", "saved_count", "Units with a saved result."},
    {"failed_units", "failed_count", "Units with a saved failure."},
    {"running_units", "running_count", "Units that workers are computing."},
    {"saved_bytes", "saved_bytes", "Size of the saved results."},
    {"units_per_second", "rate", "Recent rate of saved results."},
    {"eta_seconds", "eta_seconds", "Remaining time at the recent rate."},
    {"last_saved_timestamp_seconds", "last_saved_at", "Unix time of the latest saved result."},
    {"worker_deaths_total", "worker_death_count", "Workers that have died."},
    {"reissues_total", "reissue_count", "Units that were issued again."},
    {"duplicates_total", "duplicate_count", "Duplicate results that were discarded."},
    {"conversion_refusals_total", "conversion_refusal_count", "Values that an ABI could not hold."},
};

constexpr Metric kSiteMetrics[] = {
    {"site_workers", "worker_count", "Connected workers."},
    {"site_running_units", "running_count", "Units that the site's workers are computing."},
    {"site_queued_units", "queued_count", "Units that the site has leased and not started."},
    {"site_saved_units", "saved_count", "Saved results from the site."},
    {"site_units_per_second", "rate", "Recent rate of saved results from the site."},
    {"site_backlog_bytes", "backlog_bytes", "Results at the site that are not yet saved."},
    {"site_last_contact_seconds", "last_contact_seconds", "Time since the master heard from the site."},
};

std::string FormatLabel(const char* name, const Json& value) {
  std::string text;
  for (const char byte : value.get<std::string>()) {
    if (byte == '\\' || byte == '"' || byte == '\n') text += '\\';
    text += byte == '\n' ? 'n' : byte;
  }
  return fmt::format("{}=\"{}\"", name, text);
}

class MetricWriter {
 public:
  void BeginMetric(std::string_view name, const char* help) {
    name_ = name;
    text_ += fmt::format("# HELP metacomm_{0} {1}\n# TYPE metacomm_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }

  // Omits a value that is not a number.
  void AddSample(const Json& value, const std::string& labels = "") {
    if (!value.is_number()) return;
    text_ += fmt::format("metacomm_{}{} {}\n", name_, labels.empty() ? "" : "{" + labels + "}", value.dump());
  }

  const std::string& text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

void AddLinkMetrics(const Json& links, MetricWriter& writer) {
  const auto format_labels = [](const Json& link) {
    return FormatLabel("site", link["sites"][0]) + "," + FormatLabel("peer", link["sites"][1]);
  };
  writer.BeginMetric("link_up", "1 if the direct link is up, 0 if it is down; absent if that is unknown.");
  for (const Json& link : links) {
    if (link["state"] != "unknown") writer.AddSample(link["state"] == "up" ? 1 : 0, format_labels(link));
  }
  writer.BeginMetric("link_round_trip_seconds", "Round-trip time of a link that is up.");
  for (const Json& link : links) writer.AddSample(link["round_trip_seconds"], format_labels(link));
}

}  // namespace

std::string FormatMetrics(const Json& status) {
  MetricWriter writer;
  writer.BeginMetric("state", "1 for the current state of the job.");
  for (const char* state : {"starting", "running", "paused", "complete", "failed", "interrupted", "cancelled",
                            "refused", "error"}) {
    writer.AddSample(status["state"] == state ? 1 : 0, FormatLabel("state", state));
  }
  for (const Metric& metric : kJobMetrics) {
    writer.BeginMetric(metric.name, metric.help);
    writer.AddSample(status.value(metric.key, Json()));
  }
  writer.BeginMetric("quarantined_hosts", "Hosts that get no units because of repeated failures.");
  writer.AddSample(status.value("quarantined_hosts", Json::array()).size());
  writer.BeginMetric("site_connected", "1 if the master is in contact with the site.");
  for (const Json& site : status["sites"]) {
    writer.AddSample(site["state"] == "connected" ? 1 : 0, FormatLabel("site", site["name"]));
  }
  for (const Metric& metric : kSiteMetrics) {
    writer.BeginMetric(metric.name, metric.help);
    for (const Json& site : status["sites"]) {
      writer.AddSample(site.value(metric.key, Json()), FormatLabel("site", site["name"]));
    }
  }
  AddLinkMetrics(status["links"], writer);
  return writer.text();
}

}  // namespace metacomm
