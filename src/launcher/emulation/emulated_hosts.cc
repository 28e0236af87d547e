#include "launcher/emulation/emulated_hosts.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <ranges>

#include "base/system/emulated_host.h"
#include "base/system/process_status.h"
#include "base/text.h"
#include "launcher/config/emulated_site.h"
#include "result_log/reader/log_location.h"
#include "testbed/emulator.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr const char* kHostTableFile = "testbed/hosts.bin";
constexpr const char* kDownFile = "down";

std::optional<std::string> ReadProcessVariable(pid_t pid, std::string_view name) {
  const std::string prefix = fmt::format("{}=", name);
  std::ifstream environment(fmt::format("/proc/{}/environ", pid));
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry.starts_with(prefix)) return entry.substr(prefix.size());
  }
  return std::nullopt;
}

// A signal to a traced process stops only one thread while its tracer is stopped.
void SuspendThreads(pid_t pid) {
  std::error_code has_exited;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", pid), has_exited), end;
       entry != end; entry.increment(has_exited))
    syscall(SYS_tgkill, pid, std::stoi(entry->path().filename()), SIGSTOP);
}

std::vector<std::string> DescribeResources(const SiteEmulation& emulation) {
  return {fmt::format("METACOMM_EMULATED_CORES={}", emulation.core_count),
          fmt::format("METACOMM_EMULATED_MEMORY={}", emulation.memory_size),
          fmt::format("CUDA_VISIBLE_DEVICES={}", fmt::join(std::views::iota(0U, emulation.gpu_count), ","))};
}

}  // namespace

void EmulatedHosts::WriteHostTable(const Path& output_directory, const Config& config) {
  using enum EmulatedHost::Kind;
  std::vector<EmulatedHost> hosts = {{GetHostName(), config.sites[config.master_site].name, kOrigin}};
  for (const SiteConfig& site : config.sites) {
    if (!site.emulation) continue;
    const bool has_ssh = site.emulation->has_ssh_to_other_sites;
    for (const std::string& name : site.emulation->compute_hosts)
      hosts.push_back({name, site.name, kCompute, DescribeResources(*site.emulation), has_ssh});
    for (const std::string& name : site.emulation->login_hosts)
      hosts.push_back({name, site.name, kLogin, {}, has_ssh});
  }
  CreatePrivateDirectory(output_directory / "testbed");
  const EmulatedHosts previous_table(output_directory);
  for (const EmulatedHost& host : hosts)
    std::filesystem::create_directories(previous_table.GetHostDirectory(host.name));
  ReplaceFile(output_directory / kHostTableFile, AsText(Serialize(hosts)), {.is_durable = false});
}

EmulatedHosts::EmulatedHosts(Path output_directory) : output_directory_(std::move(output_directory)) {
  const std::string table = ReadFileIfExists(output_directory_ / kHostTableFile).value_or("");
  if (table.empty()) return;
  output_directory_ = std::filesystem::canonical(output_directory_);
  hosts_ = Deserialize<std::vector<EmulatedHost>>(SharedBytes::Copy(AsBytes(table)));
}

const EmulatedHost* EmulatedHosts::FindHost(const std::string& name) const {
  const auto host = std::ranges::find(hosts_, name, &EmulatedHost::name);
  return host == hosts_.end() ? nullptr : &*host;
}

std::vector<std::string> EmulatedHosts::ListVariables(const EmulatedHost& host) const {
  std::vector<std::string> variables = host.variables;
  variables.push_back(fmt::format("{}={}", kEmulatedHostVariable, GetHostDirectory(host.name).string()));
  return variables;
}

bool EmulatedHosts::IsDown(const std::string& name) const {
  return access((GetHostDirectory(name) / kDownFile).c_str(), F_OK) == 0;
}

bool EmulatedHosts::CanReach(const EmulatedHost& source, const EmulatedHost& target) const {
  return !IsDown(target.name) && !IsLinkCut(output_directory_, source.site, target.site);
}

void EmulatedHosts::StopHosts(const std::vector<std::string>& names, bool erases_disks) const {
  for (const std::string& name : names)
    ReplaceFile(GetHostDirectory(name) / kDownFile, "", {.is_durable = false});
  const std::set<pid_t> processes = SuspendProcesses(names);
  if (erases_disks) EraseDisks(names, processes);
}

void EmulatedHosts::EraseDisks(const std::vector<std::string>& names,
                               const std::set<pid_t>& processes) const {
  std::set<Path> directories;
  for (const pid_t pid : processes) {
    const Path directory = ReadProcessVariable(pid, "METACOMM_DATA_DIRECTORY").value_or("");
    // The others are those of the output directory.
    if (!directory.native().starts_with(GetEmulatedSiteDirectory(output_directory_, "").native())) continue;
    // A holder's log is in replicas/INDEX, and its other files are in holders/INDEX.
    const Path holder = directory.filename() == kResultLogDirectory ? directory.parent_path() : directory;
    const Path parent_name = holder.parent_path().filename();
    if (parent_name != kReplicasDirectory && parent_name != kHoldersDirectory) {
      directories.insert(directory);
      continue;
    }
    for (const char* name : {kReplicasDirectory, kHoldersDirectory})
      directories.insert(holder.parent_path().parent_path() / name / holder.filename());
  }
  for (const std::string& name : names) {
    const std::string& site = FindHost(name)->site;
    if (std::ranges::all_of(hosts_, [&](const auto& host) { return host.site != site || IsDown(host.name); }))
      directories.insert(GetEmulatedSiteDirectory(output_directory_, site));
  }
  for (const Path& directory : directories) std::filesystem::remove_all(directory);
}

void EmulatedHosts::RestoreHosts(const std::vector<std::string>& names) const {
  std::vector<std::string> down_names;
  std::ranges::copy_if(names, std::back_inserter(down_names), std::bind_front(&EmulatedHosts::IsDown, this));
  KillProcesses(down_names);
  for (const std::string& name : down_names) unlink((GetHostDirectory(name) / kDownFile).c_str());
}

void EmulatedHosts::RestoreAllHosts() const {
  const auto names = hosts_ | std::views::transform(&EmulatedHost::name);
  RestoreHosts({names.begin(), names.end()});
}

void EmulatedHosts::KillProcesses(const std::vector<std::string>& names) const {
  // No process may run between the deaths of two others.
  for (const pid_t pid : SuspendProcesses(names)) kill(pid, SIGKILL);
}

std::set<pid_t> EmulatedHosts::SuspendProcesses(const std::vector<std::string>& names) const {
  std::set<pid_t> processes;
  for (bool has_new_process = !names.empty(); std::exchange(has_new_process, false);) {
    for (const pid_t pid : ListProcesses(names)) {
      if (!processes.insert(pid).second) continue;
      SuspendThreads(pid);
      has_new_process = true;
    }
  }
  return processes;
}

std::set<pid_t> EmulatedHosts::ListProcesses(const std::vector<std::string>& names) const {
  constexpr size_t kParentField = 4;
  std::set<std::string> directories;
  for (const std::string& name : names) directories.insert(GetHostDirectory(name));
  std::vector<pid_t> processes;
  std::multimap<pid_t, pid_t> unmarked_children;
  for (const Path& path : std::filesystem::directory_iterator("/proc")) {
    const std::optional<pid_t> pid = ParseNumber<pid_t>(path.filename().native());
    if (!pid) continue;
    const std::optional<std::string> directory = ReadProcessVariable(*pid, kEmulatedHostVariable);
    if (!directory) unmarked_children.emplace(ReadStatField(*pid, kParentField), *pid);
    if (directory && directories.contains(*directory)) processes.push_back(*pid);
  }
  for (size_t index = 0; index < processes.size(); ++index) {
    const auto [begin, end] = unmarked_children.equal_range(processes[index]);
    for (auto child = begin; child != end; ++child) processes.push_back(child->second);
  }
  return {processes.begin(), processes.end()};
}

}  // namespace metacomm
