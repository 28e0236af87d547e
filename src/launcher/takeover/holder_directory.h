// The directory of a holder. That of the origin is the output directory. Every other one is an equivalent of
// it, holders/R below its agent's directory, so that each command works on each holder's host.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"
#include "launcher/takeover/leadership.h"
#include "result_log/reader/log_location.h"
#include "wire/run_identity.h"

namespace metacomm {

// What the origin runs as the master, in run/master_command.
struct MasterCommand {
  CommandLine command;
  std::string working_directory;
  std::string output_directory;  // The origin's.
  std::string origin_host;
  std::string origin_status_host;  // What the status of the origin's master calls that host, as after --host.
  METACOMM_FIELDS(command, working_directory, output_directory, origin_host, origin_status_host)
};

// In a replica's directory, from the start of a master until the job stops with its origin up to date.
constexpr const char* kAwaitsOriginFile = "awaits_origin";

constexpr const char* kSupersededMessage =
    "another master has taken over the job, in another output directory";

// What a holder's agent tells the supervisor of the same directory, in run/holder_state.
struct HolderState {
  uint64_t session = 0;
  HolderIndex index = kOriginHolder;
  std::string agent_name;
  std::optional<HolderIndex> master_index;  // The latest holder that was known to have the master.
  bool has_live_master = false;             // This holder hears one that commits.
  std::vector<HolderIndex> reachable_holders;
  std::optional<JobOutcome> outcome;  // Of the whole run.
  bool has_seen_master = false;       // In this launch.
  uint64_t takeover_count = 0;        // Of its log.
  bool operator==(const HolderState&) const = default;
  METACOMM_FIELDS(session, index, agent_name, master_index, has_live_master, reachable_holders, outcome,
                  has_seen_master, takeover_count)

  bool IsReachable(HolderIndex holder) const { return std::ranges::count(reachable_holders, holder) != 0; }
  bool IsReplica() const { return index != kOriginHolder; }
  // Whether the master was last known to be another holder's.
  bool IsStandby() const { return master_index.value_or(kOriginHolder) != index; }
};

// Whether the directory has a supervisor, and an agent that runs.
bool IsHolderLive(const Path& holder_directory);
// Returns nullopt if the file is missing or invalid.
std::optional<MasterCommand> ReadMasterCommand(const Path& holder_directory);
// Returns the output directory of the latest launch that a holder's directory knows of, or an empty path.
Path ReadOriginDirectory(const Path& holder_directory);
// Whether the directory has no supervisor, and its latest launch had another host or path.
bool IsRelocated(const Path& output_directory);
// Whether it is relocated, and not merely renamed or seen from another host of a shared file system.
bool MayBeCopy(const Path& output_directory);
// Returns 0 if the path does not exist.
uint64_t ReadInode(const Path& path);
// Returns `fallback` if the file is missing or invalid, as in an output directory without takeover.
HolderState ReadHolderState(const Path& holder_directory, const HolderState& fallback = {});
void WriteHolderState(const Path& holder_directory, const HolderState& state);

// Creates or resets the directory of a replica whose log is in `log_directory`, and returns it. It keeps the
// master's command and inputs if they are those of the launch `kept_session`.
Path PrepareHolderDirectory(const Path& agent_directory, HolderIndex index, const Path& job_directory,
                            const Path& log_directory, const RunFile& run_file, uint64_t kept_session = 0);

// Returns the directory on this host that stands for `path`, which may also be the directory of a replica's
// agent or the origin's path on another host. That is a holder whose agent runs; else `path`, if it is an
// output directory and not `prefers_latest_log`; else the holder with the latest log; else `path`.
Path ResolveOutputDirectory(const Path& path, bool prefers_latest_log);

// Returns the directory of a replica whose agent runs on this host, for a path that ResolveOutputDirectory
// takes.
std::optional<Path> FindLiveHolderDirectory(const Path& path);

// Returns the directory in which `metacomm run --output path` runs. On the origin's host that is `path`.
Path ResolveRunDirectory(const Path& path);

}  // namespace metacomm
