// Decides which run an output directory belongs to: its own, a live one, an adopted one or a new one.
#pragma once

#include "launcher/config/config.h"
#include "launcher/config/host.h"

namespace metacomm {

struct RunRequest {
  const Config& config;
  CommandLine master_command;
  bool may_share_job = true;  // False if the job directory was just created, so that no other run has it.
  bool adopts_run = false;    // --adopt.
  bool accepts_changes = false;
};

// The path of the executable does not count, since it may differ on the master's next host.
uint64_t ComputeCommandDigest(const CommandLine& command);

bool HasLog(const Path& output_directory);
// Whether the directory has a run that may have saved results, here or on another holder.
bool HasStartedRun(const Path& output_directory);
[[noreturn]] void ThrowMissingRun();

// For a run that the replicas have, and whose output directory is lost. `held_command` may be empty.
bool IsOtherExperiment(const CommandLine& held_command, const CommandLine& command);
void AnnounceRestoration(const Path& output_directory);
// The directory may have been moved, and still need the results that a new revision would discard.
[[noreturn]] void ThrowChangedRestoration(const Path& output_directory);

// Call with `output_directory` locked and its job directory written. Stores and returns the run. Throws
// kInvalidArgument if another experiment is live at the job's addresses, or if there is no run to adopt.
RunIdentity SelectRun(const Path& output_directory, const RunRequest& request);

}  // namespace metacomm
