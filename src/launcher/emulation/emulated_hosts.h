// The hosts of a testbed, in DIR/testbed/hosts. A host is the processes that have its directory in
// kEmulatedHostVariable, and their descendants that lack the variable.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

struct EmulatedHost {
  enum class Kind : uint8_t { kCompute, kLogin, kOrigin };  // The origin is the host of `metacomm run`.

  std::string name, site;
  Kind kind = Kind::kCompute;
  std::vector<std::string> variables;  // Describe its resources.
  bool has_ssh_to_other_sites = true;
  METACOMM_FIELDS(name, site, kind, variables, has_ssh_to_other_sites)
};

class EmulatedHosts {
 public:
  static void WriteHostTable(const Path& output_directory, const Config& config);

  // It has no hosts if the run has no table.
  explicit EmulatedHosts(Path output_directory);

  const std::vector<EmulatedHost>& hosts() const { return hosts_; }
  // Returns null for an unknown name.
  const EmulatedHost* FindHost(const std::string& name) const;
  Path GetHostDirectory(const std::string& name) const { return output_directory_ / "testbed/hosts" / name; }
  // The assignments that start a process on `host`.
  std::vector<std::string> ListVariables(const EmulatedHost& host) const;

  bool IsDown(const std::string& name) const;
  // Whether `target` is up, and the link between the two hosts' sites is not cut in either direction.
  bool CanReach(const EmulatedHost& source, const EmulatedHost& target) const;

  // Suspends every process of these hosts, so that their connections stay open and silent. With
  // `erases_disks`, also removes their spools and replicas, and the directory of a site that has no host
  // left.
  void StopHosts(const std::vector<std::string>& names, bool erases_disks) const;
  // Reboots those of the hosts that are down.
  void RestoreHosts(const std::vector<std::string>& names) const;
  void RestoreAllHosts() const;
  void KillProcesses(const std::vector<std::string>& names) const;

 private:
  // Goes on until no new process appears, and returns all.
  std::set<pid_t> SuspendProcesses(const std::vector<std::string>& names) const;
  std::set<pid_t> ListProcesses(const std::vector<std::string>& names) const;
  void EraseDisks(const std::vector<std::string>& names, const std::set<pid_t>& processes) const;

  Path output_directory_;
  std::vector<EmulatedHost> hosts_;
};

}  // namespace metacomm
