#include "launcher/config/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/quantity.h"
#include "datatype/abi.h"
#include "launcher/config/batch_table.h"
#include "launcher/config/config_table.h"
#include "launcher/config/emulated_site.h"
#include "launcher/config/host.h"
#include "launcher/config/host_list.h"
#include "launcher/config/mpi_reissue_table.h"
#include "launcher/config/replica_sites.h"

namespace metacomm {
namespace {

constexpr uint32_t kMaximumWorkerCount =
    200'000;  // Per site; all sites stay below the ranks of late workers.
constexpr uint32_t kMaximumGatewayCount = 16;
constexpr uint32_t kMaximumSpareGatewayCount = 3;
constexpr uint64_t kUnlimitedSpoolSize = uint64_t{1} << 52;  // The free space of each disk still applies.
constexpr uint16_t kDefaultFirstPort = 7400;
static_assert(kMaximumGatewayCount + kMaximumSpareGatewayCount <= kSitePortOffset - kLinkPortOffset);

using HostList = std::vector<std::string>;

HostList ParseHosts(const ConfigTable& table, std::string_view key) {
  HostList hosts;
  for (const std::string& pattern : table.GetStrings(key)) {
    const HostList expanded = table.AttributeErrors(key, [&] { return ExpandHostPattern(pattern); });
    hosts.insert(hosts.end(), expanded.begin(), expanded.end());
  }
  return hosts;
}

std::string ParseHost(const ConfigTable& table, std::string_view key) {
  return table.GetParsed(key, std::string(), ParseSingleHost);
}

// Returns `count` hosts, taken from `hosts` in rotation.
HostList SelectHosts(const HostList& hosts, size_t count) {
  HostList selected;
  for (size_t index = 0; index < count; ++index) selected.push_back(hosts[index % hosts.size()]);
  return selected;
}

Duration ParseBoundedDuration(const ConfigTable& table, std::string_view key, Duration fallback,
                              Duration minimum) {
  const Duration duration = table.GetParsed(key, fallback, ParseDuration);
  if (duration < minimum) table.RejectKey(key, "must be at least " + FormatDuration(minimum));
  return duration;
}

std::string ParseSiteAbi(const ConfigTable& site) {
  std::string text;
  if (site.ContainsTable("abi")) {
    const std::vector<std::string_view> keys = {"byte_order", "int",         "long",
                                                "pointer",    "long_double", "wchar"};
    const ConfigTable table = *site.GetTable("abi", keys);
    for (const std::string_view key : keys) {
      if (!table.Contains(key)) continue;
      const bool is_size = key == "int" || key == "long" || key == "pointer";
      text += fmt::format("{}{}={}", text.empty() ? "" : ",", key,
                          is_size ? std::to_string(table.GetInteger(key, 0, 2, 8)) : table.GetString(key));
    }
  } else {
    text = site.GetString("abi");
  }
  site.AttributeErrors("abi", [&] { return ParseAbi(text); });
  return text;
}

// No shell reads these paths, so "~/runs" would create a directory with the name "~".
std::string ParsePath(const ConfigTable& table, std::string_view key) {
  std::string path = table.GetString(key);
  if (path.starts_with('~'))
    table.RejectKey(key, "'~' is not expanded; expected an absolute path, found " + path);
  return path;
}

void ParseLauncher(const ConfigTable& table, SiteConfig& site) {
  std::vector<std::string> names = {"local", "ssh", "manual"};
  for (const BatchSystemKind system : kLauncherBatchSystems) names.emplace_back(GetBatchTableName(system));
  const std::string name = table.GetChoice("launcher", names);
  site.launcher = name == "local"    ? LauncherKind::kLocal
                  : name == "ssh"    ? LauncherKind::kSsh
                  : name == "manual" ? LauncherKind::kManual
                                     : LauncherKind::kBatch;
  for (const BatchSystemKind system : kLauncherBatchSystems) {
    if (name == GetBatchTableName(system)) site.batch.system = system;
  }
}

void ParsePlacement(const ConfigTable& table, SiteConfig& site) {
  const auto require_launcher = [&](std::string_view key, bool is_allowed, const char* launchers) {
    if (table.Contains(key) && !is_allowed)
      table.RejectKey(key, fmt::format("needs launcher = {}", launchers));
  };
  const bool is_batch = site.launcher == LauncherKind::kBatch;
  const bool is_remote = site.launcher == LauncherKind::kSsh || is_batch;
  require_launcher("hosts", site.launcher != LauncherKind::kLocal && !is_batch, R"("ssh" or "manual")");
  require_launcher("gateway_hosts", site.launcher != LauncherKind::kLocal,
                   R"("ssh", "manual" or a batch system)");
  ParseBatchTable(table, site);
  for (const char* key : {"directory", "metacomm_path", "ssh_command", "site_ssh_command", "send_program"}) {
    require_launcher(key, is_remote, R"("ssh" or a batch system)");
  }
  if (site.launcher == LauncherKind::kLocal) return;

  site.hosts = ParseHosts(table, "hosts");
  if (std::set(site.hosts.begin(), site.hosts.end()).size() != site.hosts.size()) {
    table.RejectKey("hosts", "lists a host twice");
  }
  if (site.launcher == LauncherKind::kSsh && site.hosts.empty()) {
    table.RejectKey("hosts", R"(launcher = "ssh" needs at least one host)");
  }
  site.directory = ParsePath(table, "directory");
  site.sends_program = table.GetBoolean("send_program", false);
  site.metacomm_path = ParsePath(table, "metacomm_path");
  site.ssh_command = table.GetStrings("ssh_command", site.ssh_command);
  if (site.ssh_command.empty()) table.RejectKey("ssh_command", "must not be empty");
  if (table.Contains("site_ssh_command")) site.site_ssh_command = table.GetStrings("site_ssh_command");

  HostList candidates = ParseHosts(table, "gateway_hosts");
  site.has_named_gateway_hosts = !candidates.empty();
  if (!table.Contains("gateways") && candidates.size() > site.gateway_count) {
    site.gateway_count = std::min<size_t>(candidates.size(), kMaximumGatewayCount);
  }
  if (candidates.size() > site.gateway_count) {
    table.RejectKey("gateway_hosts", fmt::format("lists more hosts than gateways = {}", site.gateway_count));
  }
  if (candidates.empty()) candidates = site.hosts;
  if (candidates.empty() && is_batch) {
    candidates = {site.batch.submit_host.empty() ? GetHostName() : site.batch.submit_host};
  }
  if (candidates.empty() && !site.address.empty()) candidates = {site.address};
  if (candidates.empty()) {
    table.RejectKey("gateway_hosts", R"(launcher = "manual" needs gateway_hosts, hosts or address)");
  }
  site.gateway_hosts = SelectHosts(candidates, site.gateway_count);
}

UnobservedFiles ParseUnobservedFiles(const ConfigTable& parent) {
  const std::optional<ConfigTable> table = parent.GetTable("unobserved", {"inputs", "side_effects"});
  if (!table) return {};
  for (const char* key : {"inputs", "side_effects"}) {
    if (!table->Contains(key))
      table->RejectKey(key, "is missing; neither inputs nor side_effects has a default");
  }
  return {true, table->GetStrings("inputs"), table->GetBoolean("side_effects", true)};
}

SiteConfig ParseSite(const ConfigTable& table, SiteIndex index) {
  SiteConfig site;
  site.name = table.GetString("name");
  site.position = index;
  static const std::regex name_syntax(R"(\w[\w.-]{0,47})");
  if (!std::regex_match(site.name, name_syntax)) {
    table.RejectKey("name", "each site needs a name of 1 to 48 letters, digits, '_', '.' and '-'");
  }
  ParseLauncher(table, site);
  site.gateway_count = table.GetInteger("gateways", site.gateway_count, 1, kMaximumGatewayCount);
  site.transport = table.GetChoice("transport", {"tcp", "shm", "ofi"});
  site.abi = ParseSiteAbi(table);
  site.program = table.GetStrings("program");
  if (table.Contains("program") && site.program.empty()) table.RejectKey("program", "must not be empty");
  site.command_prefix = table.GetStrings("command_prefix");
  site.working_directory = ParsePath(table, "working_directory");
  site.address = ParseHost(table, "address");
  site.link_listen_address = ParseHost(table, "link_listen_address");
  site.is_dial_only = table.GetBoolean("dial_only", false);
  site.has_automatic_workers = table.ContainsString("workers");
  if (site.has_automatic_workers && table.GetString("workers") != "auto")
    table.RejectKey("workers", R"(expected an integer or "auto")");
  site.worker_count = site.has_automatic_workers ? kMaximumWorkerCount
                                                 : table.GetInteger("workers", 0, 0, kMaximumWorkerCount);
  site.cores_per_worker = table.GetInteger("cores_per_worker", 1, 1, 4096);
  site.store_directory = ParsePath(table, "store_directory");
  if (!site.store_directory.empty() && !site.store_directory.starts_with('/'))
    table.RejectKey("store_directory", "expected an absolute path, found " + site.store_directory);
  site.store_size = table.GetParsed("store_size", site.store_size, ParseSize);
  if (table.Contains("store_size") && site.store_size == 0) table.RejectKey("store_size", "must not be 0");
  ParsePlacement(table, site);
  ParseEmulatedSite(table, site);
  if (!table.Contains("workers") && !site.emulation) {
    if (site.hosts.empty()) table.RejectKey("workers", "each site needs a number of workers, which may be 0");
    site.worker_count = site.hosts.size();
  }
  if (site.has_automatic_workers) {
    if (site.launcher == LauncherKind::kManual && site.hosts.empty())
      table.RejectKey("workers", R"("auto" needs hosts; without them, use `metacomm worker --count auto`)");
    site.worker_count = site.hosts.empty() ? site.batch.node_count : site.hosts.size();
  }

  const HostList public_addresses = ParseHosts(table, "public_addresses");
  if (public_addresses.size() > 1 &&
      (public_addresses.size() < site.gateway_count ||
       public_addresses.size() > site.gateway_count + kMaximumSpareGatewayCount)) {
    table.RejectKey("public_addresses",
                    fmt::format("needs 1 address or {}, one per gateway, and then up to {} for the spares",
                                site.gateway_count, kMaximumSpareGatewayCount));
  }
  site.public_addresses = public_addresses;
  if (public_addresses.size() == 1)
    site.public_addresses.resize(site.gateway_count + kMaximumSpareGatewayCount, public_addresses.front());
  const uint16_t default_port = site.launcher == LauncherKind::kLocal || site.emulation
                                    ? 0
                                    : kDefaultFirstPort + index * kPortCountPerSite;
  site.first_port = table.GetInteger("first_port", default_port, 1, UINT16_MAX - kPortCountPerSite);
  return site;
}

SiteIndex FindSite(const Config& config, const ConfigTable& table, std::string_view key,
                   const std::string& name) {
  const auto site = std::ranges::find(config.sites, name, &SiteConfig::name);
  if (site == config.sites.end()) table.RejectKey(key, fmt::format("no site is named \"{}\"", name));
  return site - config.sites.begin();
}

bool CanDial(const SiteConfig& dialing, const SiteConfig& listening, bool is_emulated) {
  const bool is_dialing_local = dialing.launcher == LauncherKind::kLocal || dialing.emulation;
  const bool listens_on_loopback = listening.launcher == LauncherKind::kLocal && listening.address.empty() &&
                                   listening.link_listen_address.empty() &&
                                   listening.public_addresses.empty();
  return !listening.is_dial_only &&
         (is_dialing_local || !(listens_on_loopback || listening.emulation || is_emulated));
}

// Chooses which site dials. Where both can, the master's site listens.
std::optional<LinkConfig> OrientLink(const Config& config, SiteIndex first, SiteIndex second,
                                     const std::optional<LinkShape>& emulation) {
  if (second == config.master_site) std::swap(first, second);
  for (const LinkConfig link : {LinkConfig{second, first, emulation}, LinkConfig{first, second, emulation}}) {
    if (CanDial(config.sites[link.dialing_site], config.sites[link.listening_site], emulation.has_value())) {
      return link;
    }
  }
  return std::nullopt;
}

bool AreLinked(const Config& config, SiteIndex first, SiteIndex second) {
  return first == second || std::ranges::any_of(config.links, [&](const LinkConfig& link) {
           return std::minmax(link.dialing_site, link.listening_site) == std::minmax(first, second);
         });
}

LinkConfig ParseLink(const Config& config, const ConfigTable& table) {
  const std::vector<std::string> names = table.GetStrings("sites");
  if (names.size() != 2 || names[0] == names[1]) table.RejectKey("sites", "expected the names of two sites");
  const SiteIndex first = FindSite(config, table, "sites", names[0]);
  const SiteIndex second = FindSite(config, table, "sites", names[1]);
  if (AreLinked(config, first, second)) table.RejectKey("sites", "an earlier link joins the same sites");

  std::optional<LinkShape> emulation;
  if (const auto shape = table.GetTable("emulate", {"bandwidth", "delay", "queue"})) {
    emulation = {.bits_per_second = shape->GetParsed("bandwidth", 0.0, ParseBitRate),
                 .delay = shape->GetParsed("delay", Duration(), ParseDuration),
                 .queue = ParseBoundedDuration(*shape, "queue", LinkShape().queue, 1ms)};
    if (shape->Contains("bandwidth") && emulation->bits_per_second < 1000) {
      shape->RejectKey("bandwidth", "must be at least 1kbit/s");
    }
  }
  const auto link = OrientLink(config, first, second, emulation);
  if (!link) {
    table.RejectKey("sites", emulation ? "an emulated link needs a local site that can dial the other site"
                                       : "neither site can dial the other; see dial_only and address");
  }
  return *link;
}

void ParseLinks(const ConfigTable& root, const std::vector<ConfigTable>& site_tables, Config& config) {
  for (const ConfigTable& table : root.GetTables("link", {"sites", "emulate"})) {
    config.links.push_back(ParseLink(config, table));
  }
  const auto site_count = static_cast<SiteIndex>(config.sites.size());
  for (SiteIndex first = 0; first < site_count && !root.Contains("link"); ++first) {
    for (SiteIndex second = first + 1; second < site_count; ++second) {
      if (const auto link = OrientLink(config, first, second, std::nullopt)) config.links.push_back(*link);
    }
  }
  for (SiteIndex site = 0; site < site_count; ++site) {
    bool is_reachable = false;
    for (SiteIndex relay = 0; relay < site_count; ++relay) {
      is_reachable |= AreLinked(config, site, relay) && AreLinked(config, relay, config.master_site);
    }
    if (!is_reachable) {
      site_tables[site].RejectKey(
          "name", fmt::format("site \"{}\" has no link to the master's site, directly or through one other "
                              "site; see [[link]], dial_only and address",
                              config.sites[site].name));
    }
  }
}

void ParseReplicas(const ConfigTable& root, const ConfigTable& site_table, Config& config) {
  SiteConfig& site = config.sites[config.master_site];
  HostList candidates = ParseHosts(root, "replica_hosts");
  if (root.Contains("replica_hosts") && (candidates.size() < 2 || candidates.size() > kMaximumReplicaCount ||
                                         site.launcher == LauncherKind::kLocal || site.emulation)) {
    root.RejectKey("replica_hosts", "needs two to five hosts, and a master's site that is not local");
  }
  config.named_replica_hosts = candidates;
  // From the end of the list, because gateways take its beginning.
  HostList hosts = site.gateway_hosts;
  hosts.insert(hosts.end(), site.hosts.begin(), site.hosts.end());
  if (site.emulation) {
    // The first login host requests the allocations, so it is the spare.
    hosts = site.emulation->login_hosts;
    if (root.Contains("master_host"))
      root.RejectKey("master_host", "emulate_hosts determines this key; remove it");
  }
  const std::string master_host = config.master_host.empty() ? GetHostName() : config.master_host;
  for (auto host = hosts.rbegin(); host != hosts.rend() && candidates.size() < kMaximumReplicaCount; ++host) {
    // A batch site's default gateway host has the local name, whatever master_host is.
    if (*host == master_host || (site.launcher == LauncherKind::kBatch && *host == GetHostName())) continue;
    if (std::ranges::count(candidates, *host) == 0) candidates.push_back(*host);
  }
  config.replica_count = root.GetInteger("log_replicas", candidates.size() >= 2 ? 2 : 0, 0, 2);
  if (config.replica_count == 1) root.RejectKey("log_replicas", "expected 0 or 2, found 1");
  config.allows_replicas = config.replica_count != 0 || !root.Contains("log_replicas");
  // The others are spares.
  if (config.replica_count != 0) config.replica_count = std::max<uint32_t>(2, candidates.size());
  if (!hosts.empty()) {
    config.replica_hosts = SelectHosts(candidates.empty() ? hosts : candidates, config.replica_count);
  }
  // The gateways of a batch site would otherwise all be lost with the submit host. `address` and
  // `public_addresses` bind them to it.
  if (site.launcher == LauncherKind::kBatch && root.Contains("replica_hosts") && config.replica_count != 0 &&
      site.gateway_count > 1 && !site_table.Contains("gateway_hosts") && site.address.empty() &&
      site.public_addresses.empty()) {
    site.gateway_hosts.back() = config.replica_hosts.front();
  }
}

JobDescription ParseSettings(const ConfigTable& root) {
  JobDescription job;
  job.reissue_timeout = ParseBoundedDuration(root, "reissue_timeout", job.reissue_timeout, 100ms);
  job.site_autonomy = ParseBoundedDuration(root, "site_autonomy", job.site_autonomy, 100ms);
  job.stall_timeout = ParseBoundedDuration(root, "stall_timeout", job.stall_timeout, 1s);
  job.keeps_id_order = root.GetChoice("order", {"predicted", "id"}) == "id";
  if (root.Contains("unit_timeout"))
    job.unit_timeout = ParseBoundedDuration(root, "unit_timeout", {}, kMinUnitTimeout);
  job.checkpoint_interval = ParseBoundedDuration(root, "checkpoint_interval", job.checkpoint_interval, 10ms);
  job.live_variables = root.GetStrings("live_variables");
  job.max_attempts = root.GetInteger("max_attempts", job.max_attempts, 1, 1'000'000);
  job.spool_size_limit = root.GetParsed("spool_size", kUnlimitedSpoolSize, ParseSize);
  if (job.spool_size_limit < 1'000'000) root.RejectKey("spool_size", "must be at least 1MB");
  job.compression = root.GetBoolean("compression", job.compression);
  job.mpi_reissue = ParseMpiReissueTable(root);
  job.observes_units = root.GetBoolean("observe", true);
  job.result_tolerance = root.GetNonNegativeNumber("result_tolerance", job.result_tolerance);
  job.site_files = root.GetStrings("site_files");
  job.ignored_paths = root.GetStrings("ignored_paths");
  job.has_portable_bytes = root.GetBoolean("portable_bytes", false);
  return job;
}

// Spares take the other hosts of the site that have fixed addresses, which those of an allocation have not.
void SelectSpareGatewayHosts(SiteConfig& site, const HostList& replica_hosts) {
  HostList candidates = site.hosts;
  if (site.launcher == LauncherKind::kBatch)
    candidates = {site.batch.submit_host.empty() ? GetHostName() : site.batch.submit_host};
  if (site.emulation) candidates = site.emulation->login_hosts;
  candidates.insert(candidates.end(), replica_hosts.begin(), replica_hosts.end());
  for (const std::string& host : candidates) {
    if (site.spare_gateway_hosts.size() == kMaximumSpareGatewayCount) return;
    if (std::ranges::count(site.gateway_hosts, host) + std::ranges::count(site.spare_gateway_hosts, host) ==
        0)
      site.spare_gateway_hosts.push_back(host);
  }
}

}  // namespace

Config ParseConfig(std::string_view text, const std::string& file_name) {
  const toml::table document = ParseToml(text, file_name);
  const ConfigTable root(
      document, "",
      {"master_site",          "reissue_timeout",  "site_autonomy",       "stall_timeout", "order",
       "unit_timeout",         "max_attempts",     "log_replicas",        "replica_hosts", "master_host",
       "spool_size",           "notify",           "compression",         "site",          "link",
       "portable_bytes",       "result_tolerance", "site_files",          "ignored_paths", "observe",
       "unobserved",           "live_variables",   "checkpoint_interval", "mpi_reissue",   "replica_sites",
       "site_takeover_timeout"});
  Config config;
  config.text = text;
  config.settings = ParseSettings(root);
  config.notify_command = root.GetStrings("notify");
  config.master_host = ParseHost(root, "master_host");

  const std::vector<ConfigTable> site_tables = root.GetTables("site", {"name",
                                                                       "launcher",
                                                                       "workers",
                                                                       "cores_per_worker",
                                                                       "gateways",
                                                                       "transport",
                                                                       "abi",
                                                                       "program",
                                                                       "command_prefix",
                                                                       "unobserved",
                                                                       "working_directory",
                                                                       "address",
                                                                       "hosts",
                                                                       "gateway_hosts",
                                                                       "first_port",
                                                                       "public_addresses",
                                                                       "link_listen_address",
                                                                       "dial_only",
                                                                       "directory",
                                                                       "metacomm_path",
                                                                       "ssh_command",
                                                                       "site_ssh_command",
                                                                       "slurm",
                                                                       "pbs",
                                                                       "gridengine",
                                                                       "htcondor",
                                                                       "lsf",
                                                                       "send_program",
                                                                       "store_directory",
                                                                       "store_size",
                                                                       "emulate_hosts",
                                                                       "emulate_batch"});
  if (site_tables.empty() || site_tables.size() > kMaximumSiteCount) {
    root.RejectKey("site", fmt::format("expected 1 to {} [[site]] tables", kMaximumSiteCount));
  }
  for (const ConfigTable& table : site_tables) {
    SiteConfig site = ParseSite(table, config.sites.size());
    site.unobserved = ParseUnobservedFiles(table.Contains("unobserved") ? table : root);
    if (std::ranges::count(config.sites, site.name, &SiteConfig::name) != 0) {
      table.RejectKey("name", fmt::format("an earlier site is also named \"{}\"", site.name));
    }
    config.sites.push_back(std::move(site));
  }
  config.master_site =
      FindSite(config, root, "master_site", root.GetString("master_site", config.sites.front().name));
  ParseLinks(root, site_tables, config);
  ParseReplicas(root, site_tables[config.master_site], config);
  for (SiteConfig& site : config.sites)
    SelectSpareGatewayHosts(site,
                            &site == &config.sites[config.master_site] ? config.replica_hosts : HostList());
  ParseReplicaSites(root, config);
  return config;
}

Config LoadConfig(const std::string& path) { return ParseConfig(ReadTomlText(path, "--config"), path); }

std::filesystem::path GetSiteDirectory(const SiteConfig& site) {
  return site.directory.empty() ? ".metacomm" : site.directory;
}

std::string FormatLocalConfig(uint32_t worker_count) {
  return fmt::format("[[site]]\nname = \"local\"\nworkers = {}\n", worker_count);
}

}  // namespace metacomm
