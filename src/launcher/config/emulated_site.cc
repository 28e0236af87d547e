#include "launcher/config/emulated_site.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quantity.h"
#include "launcher/config/config_table.h"

namespace metacomm {
namespace {

constexpr uint32_t kMaxEmulatedHostCount = 10'000, kMaxEmulatedWorkerCount = 200'000;

void ParseEmulatedBatch(const ConfigTable& table, SiteConfig& site) {
  const uint32_t host_count = site.emulation->compute_hosts.size();
  EmulatedBatch& batch = site.emulation->batch.emplace();
  if (table.Contains("time_limit"))
    batch.time_limit = table.GetParsed("time_limit", Duration(), ParseDuration);
  if (batch.time_limit && *batch.time_limit < 1s) table.RejectKey("time_limit", "must be at least 1s");
  batch.queue_wait = table.GetParsed("queue_wait", Duration(), ParseDuration);
  batch.announces_limit = table.GetBoolean("announces_limit", true);
  site.launcher = LauncherKind::kBatch;
  site.batch.system = BatchSystemKind::kEmulated;
  site.batch.submit_host = site.emulation->login_hosts.front();
  site.batch.node_count = host_count;
  site.batch.nodes_per_allocation = table.GetInteger("hosts_per_allocation", 1, 1, host_count);
}

}  // namespace

void ParseEmulatedSite(const ConfigTable& table, SiteConfig& site) {
  const auto hosts =
      table.GetTable("emulate_hosts", {"count", "cores", "memory", "gpus", "ssh_to_other_sites"});
  const auto batch = table.GetTable("emulate_batch",
                                    {"hosts_per_allocation", "time_limit", "queue_wait", "announces_limit"});
  if (batch && !hosts) table.RejectKey("emulate_batch", "needs emulate_hosts");
  if (!hosts) return;
  if (site.launcher != LauncherKind::kLocal) table.RejectKey("emulate_hosts", R"(needs launcher = "local")");
  for (const char* key : {"workers", "address"}) {
    if (table.Contains(key)) table.RejectKey(key, "emulate_hosts determines this key; remove it");
  }
  SiteEmulation& emulation = site.emulation.emplace();
  emulation.core_count = hosts->GetInteger("cores", site.cores_per_worker, site.cores_per_worker, 4096);
  emulation.memory_size = hosts->GetParsed("memory", uint64_t{0}, ParseSize);
  emulation.has_ssh_to_other_sites = hosts->GetBoolean("ssh_to_other_sites", true);
  emulation.gpu_count = hosts->GetInteger("gpus", 0, 0, 64);
  const uint32_t workers_per_host = emulation.core_count / site.cores_per_worker;
  const uint32_t host_count = hosts->GetInteger(
      "count", 1, 1, std::min(kMaxEmulatedHostCount, kMaxEmulatedWorkerCount / workers_per_host));
  for (uint32_t index = 0; index < host_count; ++index)
    emulation.compute_hosts.push_back(fmt::format("{}-{}", site.name, index));
  for (int index = 0; index < 3; ++index)
    emulation.login_hosts.push_back(fmt::format("{}-login{}", site.name, index));

  site.worker_count = host_count * workers_per_host;
  site.address = "127.0.0.1";
  site.ssh_command = {GetExecutablePath(), kEmulatedShellCommand, ""};
  for (uint32_t index = 0; index < site.gateway_count; ++index)
    site.gateway_hosts.push_back(emulation.login_hosts[index % emulation.login_hosts.size()]);
  if (batch) return ParseEmulatedBatch(*batch, site);
  site.launcher = LauncherKind::kSsh;
  site.hosts = emulation.compute_hosts;
}

bool HasEmulatedHosts(const Config& config) {
  return std::ranges::any_of(config.sites, [](const SiteConfig& site) { return site.emulation.has_value(); });
}

Path GetEmulatedSiteDirectory(const Path& output_directory, const std::string& site_name) {
  return output_directory / "testbed/sites" / site_name;
}

void BindEmulatedSites(const Path& output_directory, Config& config) {
  for (SiteConfig& site : config.sites) {
    if (!site.emulation) continue;
    site.emulation->output_directory = site.ssh_command.back() = output_directory;
    site.directory = GetEmulatedSiteDirectory(output_directory, site.name);
  }
}

}  // namespace metacomm
