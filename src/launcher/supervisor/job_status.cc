#include "launcher/supervisor/job_status.h"

#include <fmt/format.h>

#include <csignal>

#include "base/quantity.h"
#include "launcher/config/job_files.h"
#include "launcher/config/layout.h"
#include "launcher/supervisor/supervisor.h"
#include "result_log/reader/result_reader.h"

namespace metacomm {
namespace {

// A master rewrites its status several times a second.
constexpr double kStaleStatusSeconds = 10;

uint64_t GetCount(const Json& object, const char* key) { return object.value(key, uint64_t{0}); }

Json GetInitialStatus(const JobDescription& job) {
  Json status = {
      {"version", 1}, {"state", "starting"}, {"message", ""}, {"rate", 0.0}, {"eta_seconds", nullptr}};
  for (const char* key : {"unit_count", "saved_count", "failed_count", "duplicate_count", "reissue_count",
                          "worker_death_count", "conversion_refusal_count", "running_count", "saved_bytes"}) {
    status[key] = 0;
  }
  for (const SiteDescription& site : job.sites) {
    status["sites"].push_back({{"name", site.name}, {"state", "waiting"}, {"worker_count", 0}});
  }
  return status;
}

std::string GetState(const Json& master, const Json& run, bool is_supervised) {
  std::string state = master.value("state", "starting");
  const bool is_final = state != "starting" && state != "running" && state != "paused";
  const bool is_current = master.value("incarnation", Json()) == run.value("master_incarnation", Json(0));
  if (run.contains("exit_status")) {
    constexpr std::array kStates = {"complete", "failed", "refused", "interrupted"};
    return is_current && is_final ? state : kStates.at(run["exit_status"]);
  }
  if (is_supervised) return run.value("mode", "") == "mpi" ? "running" : is_current ? state : "starting";
  const double age = GetUnixMicroseconds() * 1e-6 - master.value("updated_at", 0.0);
  return is_final || age < kStaleStatusSeconds ? state : "interrupted";
}

// The last status of a master that was stopped or killed lags behind its log.
void ReadCountsFromLog(const Path& output_directory, Json& status) {
  try {
    const ResultReader reader(output_directory);
    const LogState& state = reader.state();
    status.update({{"unit_count", state.job ? state.job->unit_count : 0},
                   {"saved_count", state.saved_units.size()},
                   {"failed_count", state.failed_units.size()},
                   {"saved_bytes", state.saved_size}});
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) status["message"] = error.what();
  }
}

void AddProcesses(const Path& output_directory, bool is_supervised, Json& status) {
  // After a reboot, the recorded ids belong to other processes.
  Json document = is_supervised || FindLivePlan(output_directory)
                      ? ReadJsonFile(output_directory / kProcessesFile)
                      : Json::object();
  const std::string host = GetHostName();
  for (const char* key : {"processes", "agents"}) {
    status[key] = Json::array();
    for (Json& process : document[key]) {
      const bool is_running =
          process["host"] == host ? kill(process["pid"], 0) == 0 || errno == EPERM : is_supervised;
      if (is_running) status[key].push_back(std::move(process));
    }
  }
}

std::string FormatRate(double rate) { return fmt::format("{:.{}f}/s", rate, rate < 100 ? 1 : 0); }

std::string FormatSavedCount(const Json& status) {
  const uint64_t unit_count = GetCount(status, "unit_count");
  const uint64_t saved_count = GetCount(status, "saved_count");
  std::string text = fmt::format("saved {} of {}", saved_count, unit_count);
  if (unit_count > 0) text += fmt::format(" ({}%)", saved_count * 100 / unit_count);
  if (const uint64_t count = GetCount(status, "failed_count")) text += fmt::format(", {} failed", count);
  return text;
}

std::string FormatRateAndEta(const Json& status) {
  const Json& eta = status.at("eta_seconds");
  return fmt::format("{}, ETA {}", FormatRate(status.at("rate")),
                     eta.is_number() && eta < 1e9 ? FormatDuration(FromSeconds(eta)) : "unknown");
}

std::string FormatSiteTable(const Json& sites) {
  constexpr std::string_view kRow = "{:<12} {:<12} {:>8} {:>8} {:>8} {:>11} {:>10} {:>10}\n";
  std::string text =
      fmt::format(kRow, "site", "state", "workers", "running", "queued", "saved", "rate", "backlog");
  for (const Json& site : sites) {
    text += fmt::format(kRow, site.value("name", ""), site.value("state", ""), GetCount(site, "worker_count"),
                        GetCount(site, "running_count"), GetCount(site, "queued_count"),
                        GetCount(site, "saved_count"), FormatRate(site.value("rate", 0.0)),
                        FormatSize(site.value("backlog_bytes", 0.0)));
  }
  return text;
}

}  // namespace

Json GetJobStatus(const Path& output_directory, bool includes_processes) {
  Json status = GetInitialStatus(ReadJobDescription(FindJobDirectory(output_directory)));
  const bool is_supervised = FindLockHolder(output_directory / kSupervisorLockFile).has_value();
  const Json run = ReadJsonFile(output_directory / kRunStatusFile);
  const Json master = ReadJsonFile(output_directory / kMasterStatusFile);
  status.update(master);
  status["state"] = GetState(master, run, is_supervised);
  status["mode"] = run.value("mode", "unknown");
  status["supervisor"] = is_supervised ? run.value("supervisor", Json()) : Json();
  status["exit_status"] = run.value("exit_status", Json());
  if (run.contains("exit_status")) status["message"] = run["message"];
  if (status["state"] != "running" && status["state"] != "paused") {
    status.update({{"rate", 0.0}, {"eta_seconds", nullptr}, {"running_count", 0}});
    for (Json& site : status["sites"]) site.update({{"rate", 0.0}, {"running_count", 0}});
  }
  if (status["state"] == "interrupted") ReadCountsFromLog(output_directory, status);
  if (includes_processes) AddProcesses(output_directory, is_supervised, status);
  return status;
}

std::string FormatProgress(const Json& status) {
  if (status.at("state") == "starting") return "starting";
  std::string line = FormatSavedCount(status) + ", " +
                     (status.at("state") == "paused" ? "paused" : FormatRateAndEta(status));
  for (const Json& site : status.at("sites")) {
    const std::string state = site.value("state", "");
    const uint64_t worker_count = GetCount(site, "worker_count");
    line += fmt::format(" | {}: {}", site.value("name", ""),
                        state != "connected" ? state
                        : worker_count == 1  ? "1 worker"
                                             : fmt::format("{} workers", worker_count));
  }
  return line;
}

std::string FormatSummary(const Json& status) {
  return fmt::format("{}; worker deaths {}, re-issues {}, duplicates discarded {}, conversions refused {}",
                     FormatSavedCount(status), GetCount(status, "worker_death_count"),
                     GetCount(status, "reissue_count"), GetCount(status, "duplicate_count"),
                     GetCount(status, "conversion_refusal_count"));
}

std::string FormatStatusReport(const Json& status) {
  std::string text = "state: " + status.value("state", "");
  const std::string message = status.value("message", "");
  if (!message.empty() && message != status.value("state", "")) text += " (" + message + ")";
  text += "\n";
  if (status.at("mode") != "mpi") {
    text += FormatSummary(status) + "\n";
    if (status.at("state") == "running") text += "rate " + FormatRateAndEta(status) + "\n";
    const auto hosts = status.value("quarantined_hosts", std::vector<std::string>());
    if (!hosts.empty()) text += fmt::format("quarantined hosts: {}\n", fmt::join(hosts, ", "));
    text += FormatSiteTable(status.at("sites"));
  }
  std::map<std::string, size_t> counts;
  for (const Json& process : status.value("processes", Json::array())) ++counts[process.at("role")];
  const char* separator = "processes: ";
  for (const auto& [role, count] : counts) {
    text += fmt::format("{}{} {}{}", std::exchange(separator, ", "), count, role, count == 1 ? "" : "s");
  }
  return counts.empty() ? text : text + "\n";
}

}  // namespace metacomm
