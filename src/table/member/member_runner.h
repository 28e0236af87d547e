#pragma once

#include "table/member/attempt_blame.h"
#include "table/member/member_stager.h"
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
    uint64_t revision_key = 0;  // See PinnedFiles.
    // If not empty, the only attempt runs in this new directory, which is kept.
    std::filesystem::path kept_directory;
    std::vector<std::string> variables;  // "NAME=VALUE", beside those of this process.
  };

  MemberRunner(MemberDefinition definition, Options options);

  // Puts the files that all members get on this host. If that fails, each attempt tries again.
  void PrepareHost();
  // The digests of the command's files, as members get them. Valid after PrepareHost.
  std::map<std::string, std::string> ListPinnedDigests() const {
    return ListDigests(stager_.command_files());
  }

  // Whether those may have become more since the previous call.
  bool TakeObservation() { return std::exchange(has_observed_code_, false); }

  // `input` comes from MemberInputReader::PackInput. On success, appends the packed result to `output`.
  ExecutionOutcome RunMember(uint64_t unit_id, ByteView input, Bytes& output);

  // The arguments and the outcome of the command of the latest attempt.
  const std::vector<std::string>& latest_arguments() const { return command_.process.arguments; }
  const CommandOutcome& latest_outcome() const { return outcome_; }

 private:
  // Returns nullopt if an input file changed during the attempt, which must then be repeated.
  std::optional<ExecutionOutcome> RunAttempt(uint64_t unit_id, const MemberInput& input, Bytes& output);
  // Runs the command and the check, and collects the outputs.
  ExecutionOutcome RunCommands(FinishedAttempt attempt, const ScratchDirectory& scratch, Bytes& output);
  // Returns the outcome of an attempt that a full file system may have damaged.
  std::optional<ExecutionOutcome> FindStorageFault();
  CommandOutcome RunCheckCommand();
  void SetAttemptVariables(uint64_t unit_id);

  const MemberDefinition definition_;
  const Options options_;
  OutputCollector collector_;
  MemberStager stager_;
  WorkerDirectories directories_;
  StorageMonitor storage_monitor_;
  MemoryKillCounter memory_kills_;
  CommandRunner command_runner_;
  std::vector<std::string> common_variables_;
  std::optional<ObservedCode> observed_code_ = ObservedCode();  // While attempts are observed.
  int observed_failure_count_ = 0;
  bool has_observed_code_ = false;
  TimePoint attempt_start_time_;
  Command command_;
  bool has_lost_privileges_ = false;  // In the latest attempt; see TraceReport.
  CommandOutcome outcome_;
};

}  // namespace metacomm
