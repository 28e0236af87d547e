// The user's TOML configuration (docs/configuration.md), validated and with defaults applied.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launcher/config/batch_config.h"
#include "testbed/emulator_configuration.h"
#include "wire/job_description.h"

namespace metacomm {

using CommandLine = std::vector<std::string>;

inline void AppendWords(CommandLine& command, const CommandLine& words) {
  command.insert(command.end(), words.begin(), words.end());
}

// Offsets from a site's first_port: gateway G listens for other sites on kLinkPortOffset + G, and so on.
constexpr uint16_t kLinkPortOffset = 0;
constexpr uint16_t kSitePortOffset = 20;
constexpr uint16_t kPilotPortOffset = 39;  // On the submit host. Added workers count down from it.
constexpr uint16_t kReplicaPortOffset = 40;
constexpr uint16_t kTakeoverPortOffset = 45;
constexpr uint16_t kPortCountPerSite = 50;

constexpr uint32_t kMaximumSiteCount = 64;
constexpr size_t kMaximumReplicaCount = kTakeoverPortOffset - kReplicaPortOffset;

enum class LauncherKind : uint8_t { kLocal, kSsh, kBatch, kManual };

struct EmulatedBatch {
  std::optional<Duration> time_limit;
  Duration queue_wait{};
  bool announces_limit = true;
};

// See emulated_site.h.
struct SiteEmulation {
  std::vector<std::string> compute_hosts, login_hosts;
  uint32_t core_count = 1, gpu_count = 0;  // Of each compute host.
  uint64_t memory_size = 0;                // 0 is unspecified.
  bool has_ssh_to_other_sites = true;      // The host of `metacomm run` always has.
  std::optional<EmulatedBatch> batch;
  std::string output_directory;
};

struct SiteConfig {
  std::string name;
  SiteIndex position = 0;   // In the file, which orders the ranks. See placement.h for its index.
  bool is_retired = false;  // It is not in the file, and has only a name.
  LauncherKind launcher = LauncherKind::kLocal;
  uint32_t worker_count = 0;
  bool has_automatic_workers = false;  // worker_count is then the number of hosts.
  uint32_t cores_per_worker = 1;
  uint32_t gateway_count = 2;
  std::string transport = "tcp";
  std::string abi;      // In the syntax of ParseAbi; empty for native ranks.
  CommandLine program;  // Replaces PROGRAM, but not its arguments.
  bool sends_program = false;
  CommandLine sent_program;  // Set by DeployToSites: `program` for the workers, with the path of the copy.
  CommandLine command_prefix;
  UnobservedFiles unobserved;
  std::string address;

  std::vector<std::string> hosts;          // Ranges are expanded.
  std::vector<std::string> gateway_hosts;  // One per gateway; empty for a local site.
  bool has_named_gateway_hosts = false;    // The file has gateway_hosts.
  std::vector<std::string> spare_gateway_hosts;
  std::vector<std::string> public_addresses;  // Where other sites dial each gateway; by default, its host.
  std::string link_listen_address;  // Where its gateways listen for other sites; empty for their host.
  uint16_t first_port = 0;          // 0 selects free ports.
  bool is_dial_only = false;        // Its gateways accept no connections from other sites.
  std::string directory;            // For job files, spools and logs on its hosts.
  std::string store_directory;
  uint64_t store_size = 0;
  std::string working_directory;
  std::string metacomm_path;
  CommandLine ssh_command = {"ssh"};
  std::optional<CommandLine> site_ssh_command;  // Between its own hosts. Empty for no site supervisor.
  BatchConfig batch;
  std::optional<SiteEmulation> emulation;
};

struct LinkConfig {
  SiteIndex dialing_site = 0;
  SiteIndex listening_site = 0;
  std::optional<LinkShape> emulation;
  bool operator==(const LinkConfig&) const = default;
};

constexpr Duration kMinUnitTimeout = 100ms;

struct Config {
  std::string text;  // The file's content.
  SiteIndex master_site = 0;
  JobDescription settings;  // DescribeJob adds the id, the master's site, and all hosts and addresses.
  CommandLine notify_command;
  uint32_t replica_count = 0;  // Spares included.
  std::string master_host;     // The name of the output directory's host, if configured.
  std::vector<std::string>
      replica_hosts;  // One per replica, or "" for an unused index; empty for a local site.
  std::vector<std::string> named_replica_hosts;  // As the file lists them.
  bool allows_replicas = true;                   // False with log_replicas = 0.
  std::vector<SiteConfig> sites;
  std::vector<LinkConfig> links;  // Every pair of sites if the file lists none.
};

// Throws kInvalidArgument with a message that starts with "<file_name>:<line>: <key>: ".
Config ParseConfig(std::string_view text, const std::string& file_name);
Config LoadConfig(const std::string& path);

// The directory, on the hosts of `site`, that has one subdirectory for each run. It may be relative to the
// home.
std::filesystem::path GetSiteDirectory(const SiteConfig& site);

// The text of the configuration with one local site.
std::string FormatLocalConfig(uint32_t worker_count);

}  // namespace metacomm
