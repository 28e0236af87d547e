// What an agent leaves in its directory about its latest launch. A site's supervisor that has missed the end
// of the job, as on a host that was suspended, learns it from there instead of starting the site again.
#pragma once

#include "launcher/config/host.h"

namespace metacomm {

struct LaunchRecord {
  uint64_t session = 0;
  bool has_ended = false;

  // Whether the launch `other_session` is over.
  bool Supersedes(uint64_t other_session) const {
    return session > other_session || (session == other_session && has_ended);
  }
};

// In place of an agent's name: the launch whose job files the directory has. A site's hosts may share it.
inline const std::string kJobFilesRecordName;

// Returns an empty record if there is none.
LaunchRecord ReadLaunchRecord(const Path& directory, const std::string& agent_name);
// Logs a failure: an agent works on a full disk.
void WriteLaunchRecord(const Path& directory, const std::string& agent_name, const LaunchRecord& record);

}  // namespace metacomm
