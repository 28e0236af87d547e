#include "launcher/config/batch_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/quantity.h"
#include "launcher/config/host.h"
#include "launcher/config/host_list.h"

namespace metacomm {
namespace {

// The options that would take a job away from metacomm, and what metacomm needs in their place.
std::pair<const char*, const char*> GetReservedOptions(BatchSystemKind system) {
  constexpr const char* kPilotReason = "metacomm sets the name, the script and the output of its jobs";
  switch (system) {
    case BatchSystemKind::kSlurm:
      return {R"(-[ino].*|--(input|output|pty|ntasks|multi-prog)(=.*)?|:)",
              "metacomm sets the tasks of srun, and uses its standard input and output"};
    case BatchSystemKind::kPbs:
      return {R"(-[NoeJtI].*|-z|--|.*block=true.*)", kPilotReason};
    case BatchSystemKind::kGridEngine:
      return {R"(-(N|o|e|t|b|S|sync|clear|verify))", kPilotReason};
    case BatchSystemKind::kHtCondor:
      return {
          R"(\s*(queue\b.*|(executable|arguments|output|error|initialdir|batch_name|transfer_input_files)\s*=.*))",
          "metacomm sets the name, the script and the files of its jobs; see transfer_files"};
    default:
      return {R"(-(J|o|oo|e|eo|K|I\w*))", kPilotReason};
  }
}

CommandLine ParseBatchOptions(const ConfigTable& table, BatchSystemKind system) {
  const auto [pattern, reason] = GetReservedOptions(system);
  const bool is_htcondor = system == BatchSystemKind::kHtCondor;
  const std::regex reserved_syntax(pattern, is_htcondor ? std::regex::icase : std::regex::ECMAScript);
  CommandLine options = table.GetStrings("options");
  for (const std::string& option : options) {
    if (std::regex_match(option, reserved_syntax))
      table.RejectKey("options", fmt::format("{} is not allowed: {}", option, reason));
    if (is_htcondor && (option.find('=') == std::string::npos || option.find('\n') != std::string::npos))
      table.RejectKey(
          "options",
          R"(expected one submit command in each entry, such as "request_disk = 4GB", found )" + option);
  }
  return options;
}

std::vector<std::string_view> ListBatchKeys(BatchSystemKind system) {
  std::vector<std::string_view> keys = {"submit_host", "nodes",        "nodes_per_allocation",
                                        "options",     "idle_timeout", "time_limit",
                                        "memory",      "gpus"};
  if (system == BatchSystemKind::kPbs) keys.emplace_back("torque");
  if (system == BatchSystemKind::kGridEngine)
    keys.insert(keys.end(), {"parallel_environment", "memory_resource", "gpu_resource"});
  if (system == BatchSystemKind::kHtCondor) keys.insert(keys.end(), {"shared_file_system", "transfer_files"});
  return keys;
}

Duration ParseBatchDuration(const ConfigTable& table, std::string_view key, Duration fallback) {
  const Duration duration = table.GetParsed(key, fallback, ParseDuration);
  if (duration < 1s) table.RejectKey(key, "must be at least " + FormatDuration(1s));
  return duration;
}

void ParseTransferredFiles(const ConfigTable& table, BatchConfig& batch) {
  batch.transferred_files = table.GetStrings("transfer_files");
  batch.has_shared_file_system = table.GetBoolean("shared_file_system", !table.Contains("transfer_files"));
  if (batch.has_shared_file_system && table.Contains("transfer_files"))
    table.RejectKey("transfer_files", "needs shared_file_system = false");
  for (const Path path : batch.transferred_files) {
    if (path.empty() || path.is_absolute() || std::ranges::count(path, "..") != 0)
      table.RejectKey("transfer_files",
                      "expected a path below the working directory, found " + path.string());
  }
}

}  // namespace

void ParseBatchTable(const ConfigTable& site_table, SiteConfig& site) {
  BatchConfig& batch = site.batch;
  for (const BatchSystemKind system : kLauncherBatchSystems) {
    const char* name = GetBatchTableName(system);
    if (site_table.Contains(name) && (site.launcher != LauncherKind::kBatch || batch.system != system))
      site_table.RejectKey(name, fmt::format(R"(needs launcher = "{}")", name));
  }
  const auto table = site_table.GetTable(GetBatchTableName(batch.system), ListBatchKeys(batch.system));
  if (!table) return;
  batch.submit_host = table->GetParsed("submit_host", std::string(), ParseSingleHost);
  batch.node_count = table->GetInteger("nodes", 1, 1, std::max(site.worker_count, 1U));
  // The parallel environment decides which hosts a job of Grid Engine has, and the default one has one.
  const bool has_one_node =
      batch.system == BatchSystemKind::kHtCondor || batch.system == BatchSystemKind::kGridEngine;
  batch.nodes_per_allocation =
      table->GetInteger("nodes_per_allocation", has_one_node ? 1 : INT32_MAX, 1, INT32_MAX);
  if (batch.system == BatchSystemKind::kHtCondor && batch.nodes_per_allocation != 1)
    table->RejectKey("nodes_per_allocation", "must be 1: HTCondor gets one job for each node");
  if (has_one_node && batch.nodes_per_allocation != 1 &&
      (site.has_automatic_workers || !table->Contains("parallel_environment"))) {
    table->RejectKey(
        "nodes_per_allocation",
        "needs a number of workers, and a parallel_environment that spans hosts; see `qconf -spl`");
  }
  batch.options = ParseBatchOptions(*table, batch.system);
  batch.idle_timeout = ParseBatchDuration(*table, "idle_timeout", batch.idle_timeout);
  if (table->Contains("time_limit")) batch.time_limit = ParseBatchDuration(*table, "time_limit", {});
  batch.memory_size = table->GetParsed("memory", uint64_t{0}, ParseSize);
  batch.gpu_count = table->GetInteger("gpus", 0, 0, 64);
  batch.is_torque = table->GetBoolean("torque", false);
  batch.parallel_environment = table->GetString("parallel_environment", batch.parallel_environment);
  batch.memory_resource = table->GetString("memory_resource", batch.memory_resource);
  batch.gpu_resource = table->GetString("gpu_resource", batch.gpu_resource);
  ParseTransferredFiles(*table, batch);
  if (!batch.has_shared_file_system && site_table.GetBoolean("send_program", false))
    site_table.RejectKey("send_program", "reaches only the submit host; list the program in transfer_files");
}

}  // namespace metacomm
