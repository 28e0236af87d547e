#pragma once

#include "table/member/checkpoint_watcher.h"
#include "table/member/interruption.h"
#include "table/member/member_stager.h"
#include "table/member/pinning/pinned_executable.h"
#include "table/member/staging/storage_monitor.h"
#include "table/member/staging/worker_directories.h"
#include "table/output/output_collector.h"

namespace metacomm {

// Runs members on one host: prepares the scratch directory, runs the command, validates and packs the
// outputs.
class MemberRunner {
 public:
  struct Options {
    std::string site_name;
    std::filesystem::path working_directory;  // Relative paths in the command refer to it.
    std::filesystem::path scratch_root;
    // Shared by the workers of the host. Without one, every file is copied from its source.
    std::optional<FileCache> cache;
    std::string table_directory;  // See HostFiles.
    uint64_t revision_key = 0;    // See PinnedFiles.
    // If not empty, the only attempt runs in this new directory, which is kept.
    std::filesystem::path kept_directory;
    std::vector<std::string> variables;  // "NAME=VALUE", beside those of this process.
    CheckpointOptions checkpoint;
  };

  MemberRunner(MemberDefinition definition, Options options);

  // Puts the files that all members get on this host. If that fails, each attempt tries again.
  void PrepareHost();
  // Valid after PrepareHost.
  const CommandFiles& command_files() const { return stager_.command_files(); }
  const MemberDefinition& definition() const { return definition_; }

  // `input` comes from MemberInputReader::PackInput. On success, appends the packed result to `output`.
  ExecutionOutcome RunMember(uint64_t unit_id, ByteView input, Bytes& output);
  ExecutionOutcome RunMember(uint64_t unit_id, const LinkedMemberInput& input, Bytes& output);

  // Returns the ABI in which the command reads and writes raw numbers. Throws as FindProducerAbi does.
  Abi FindCommandAbi() const;
  // Stands for the names of the files that all members get.
  ObservedFile DescribeStagedListing() const;

  // The arguments and the outcome of the command of the latest attempt.
  const std::vector<std::string>& latest_arguments() const { return command_.process.arguments; }
  const CommandOutcome& latest_outcome() const { return outcome_; }

 private:
  // Returns nullopt if the attempt must be repeated, as after a change of an input file.
  std::optional<ExecutionOutcome> RunAttempt(uint64_t unit_id, const LinkedMemberInput& input, Bytes& output);
  // Checks the targets of a successful attempt's own files, and adds the other files that it has read to the
  // report.
  void CheckInputUse(const ScratchDirectory& scratch, const MemberStager::CommandLine& line,
                     ExecutionOutcome& result);
  // Runs the command and the check, and collects the outputs.
  ExecutionOutcome RunCommands(FinishedAttempt attempt, const ScratchDirectory& scratch, Bytes& output);
  // Returns the outcome of an attempt that a full file system may have damaged.
  std::optional<ExecutionOutcome> FindStorageFault();
  CommandOutcome RunCheckCommand();
  // Call when the member is staged. `scratch` must outlive the command.
  void WatchCheckpoints(const ScratchDirectory& scratch, const MemberStager::CommandLine& line);
  bool ShouldAbortCommand();
  // Tells the observer the directories of this runner, of which a worker may have several.
  void DeclarePrivateDirectories();
  // Passes the current paths of directories_ to the commands.
  void ApplyDirectories();
  // Returns the declared outputs that symbolic links put outside the scratch directory.
  std::vector<std::string> ListExternalOutputs(const std::vector<std::string>& patterns) const;
  // Whether the observer has seen all processes of the latest attempt.
  bool WasObserved() const;
  void SetAttemptVariables(uint64_t unit_id);

  const MemberDefinition definition_;
  const Options options_;
  OutputCollector collector_;
  WorkerDirectories directories_;
  MemberStager stager_;
  StorageMonitor storage_monitor_;
  MemoryKillCounter memory_kills_;
  CommandRunner command_runner_;
  std::vector<std::string> common_variables_;
  std::optional<PinnedExecutable> pinned_executable_;  // Without the observer.
  std::string scratch_prefix_;                         // See InputUse.
  bool has_read_own_file_ = false;                     // In a successful attempt.
  bool keeps_output_links_ = false;                    // See ScratchDirectory::KeepOutputLinks.
  Command command_;
  // Of the latest attempt.
  std::optional<CheckpointWatcher> checkpoints_;
  AttemptReport report_;
  CommandOutcome outcome_;
};

}  // namespace metacomm
