// Timed faults, read from a TOML file (docs/testbed.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "testbed/emulator.h"

namespace metacomm {

// Selects `count` processes at random among those that match.
struct ProcessSelector {
  static constexpr uint32_t kAll = UINT32_MAX;
  std::string role;
  std::string site;               // Empty matches any site.
  std::optional<uint32_t> index;  // The rank of a worker, or the index of a gateway, replica or host.
  uint32_t count = 1;

  // These roles select emulated hosts, with all their processes.
  bool SelectsHosts() const { return role == "host" || role == "master_host" || role == "site"; }
};

struct Fault {
  // It is due when both have been reached.
  Duration time = 0s;  // Since the start of the schedule.
  double saved_fraction = 0;

  std::string action;
  int signal = 0;  // Sent to `processes`; 0 for a link fault.
  ProcessSelector processes;
  LinkCommand link_command;
  std::optional<Duration> duration;  // After which a pause, cut, shape or kill of hosts is undone.
  bool erases_disks = false;
};

struct FaultSchedule {
  uint64_t seed = 1;
  std::vector<Fault> faults;  // Repetitions are expanded.
};

// Both throw kInvalidArgument with the file, line and key.
FaultSchedule ParseFaultSchedule(std::string_view text, const std::string& path);
FaultSchedule LoadFaultSchedule(const std::string& path);

}  // namespace metacomm
