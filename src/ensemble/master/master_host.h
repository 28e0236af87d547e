#pragma once

#include "base/event_scheduler.h"
#include "base/files/file_system.h"

namespace metacomm {

// What a master uses of its host, and the simulator replaces.
struct MasterHost {
  FileSystem& file_system;  // Of the log.
  EventScheduler& scheduler;
  std::function<Duration()> get_unix_time;
  uint32_t environment_id = 0;  // Identifies the variables and the operating system of the process.
};

}  // namespace metacomm
