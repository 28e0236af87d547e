// Runs some of a job's processes in the foreground, as batch scripts do (docs/manual-starts.md).
// They are restarted and reported like those of `metacomm run`.
#pragma once

#include "launcher/plan/launch_plan.h"

namespace metacomm {

struct ManualStartOptions {
  Path job;        // A job directory, or an output directory.
  Path directory;  // For data and logs; the output directory on the master's host. May be empty.
  std::string site;
  std::string host;         // The name under which this host is reported; empty for its host name.
  bool adopts_run = false;  // --adopt.
  CommandLine program;
  bool accepts_changes = false;
  bool recomputes = false;  // With accepts_changes: the outcomes of earlier revisions are discarded.
  std::optional<TimePoint> host_deadline;  // From --time-limit.
  bool skips_command_prefix = false;
};

// Each of these returns an exit status of `metacomm run`, when its ranks have ended or on SIGINT or SIGTERM.
int StartMaster(const ManualStartOptions& options);
// Without `first_rank`, the workers take random ranks above the world size. Without `worker_count`, there are
// as many as fit this host.
int StartWorkers(const ManualStartOptions& options, std::optional<Rank> first_rank,
                 std::optional<uint32_t> worker_count);
// `role` is kGateway or kReplica.
int StartService(const ManualStartOptions& options, ProcessRole role, uint32_t index);
// Runs every process that the configuration assigns to this host at a manual site.
int StartNode(const ManualStartOptions& options);

}  // namespace metacomm
