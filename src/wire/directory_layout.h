// Paths below an output directory, or below a site's directory on a remote host (docs/running.md).
#pragma once

namespace metacomm {

constexpr const char* kResultLogDirectory = "log";
constexpr const char* kJobDirectory = "job";
constexpr const char* kReplicasDirectory = "replicas";
constexpr const char* kStoresDirectory = "stores";  // Has a store for each site and run.
constexpr const char* kGatewaysDirectory = "gateways";
constexpr const char* kNeighborsDirectory = "neighbors";  // Has the checkpoints of other hosts' units.
constexpr const char* kLogsDirectory = "logs";
constexpr const char* kStandardOutputFile = "logs/stdout.log";
constexpr const char* kStandardErrorFile = "logs/stderr.log";
constexpr const char* kMasterStatusFile = "master_status.json";
constexpr const char* kRunStatusFile = "run_status.json";
constexpr const char* kStatusHistoryFile = "status_history.json";
constexpr const char* kProcessesFile = "processes.json";
constexpr const char* kControlFile = "control.json";  // Only releases 0.1.0 and 0.2.0 write it.
constexpr const char* kTakeoverFile = "takeover.json";
constexpr const char* kScriptLock = "script.owner";  // Of a Python script that calls metacomm.
constexpr const char* kTableFile = "table.bin";
// A table with appended rows, while the replicas copy its input files.
constexpr const char* kAppendedTableFile = "run/table.bin";
// Has the table.bin that a launch has replaced, until a master has committed the new one.
constexpr const char* kPreviousTableDirectory = "table.previous";
constexpr const char* kFirstCallFile = "calls/0000000000000000.call";
// Of the function of a call, which may have credentials among its variables. Mode 0600.
constexpr const char* kFunctionFileExtension = ".function";

// Locks, sockets and other files that only a running job needs. Mode 0700.
constexpr const char* kRunDirectory = "run";
constexpr const char* kCodeDirectory = "run/code";  // Has the pinned code of each launch, by session.
constexpr const char* kLaunchPlanFile = "run/launch_plan";
constexpr const char* kMasterCommandFile = "run/master_command";
constexpr const char* kHolderStateFile = "run/holder_state";
// In a replica that a later launch has dropped. It no longer stands for the output directory.
constexpr const char* kRetiredHolderFile = "run/retired";
constexpr const char* kLockExtension = ".owner";
constexpr const char* kLauncherLock = "run/launcher.owner";
constexpr const char* kSupervisorLock = "run/supervisor.owner";
constexpr const char* kMasterLock = "run/master.owner";
constexpr const char* kStandardInputFifo = "run/stdin";

// In a job directory.
constexpr const char* kJobFile = "job.json";
constexpr const char* kSecretFile = "secret";
constexpr const char* kConfigFile = "config.toml";

}  // namespace metacomm
