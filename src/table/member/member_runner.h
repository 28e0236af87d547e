#pragma once

#include <set>

#include "ensemble/ensemble.h"
#include "table/input/text_template.h"
#include "table/member/command_runner.h"
#include "table/member/scratch_directory.h"
#include "table/output/output_collector.h"

namespace metacomm {

// Returns the absolute path of an executable file, given a path relative to `working_directory` or a name in
// PATH.
std::optional<std::string> FindExecutable(const std::string& name,
                                          const std::filesystem::path& working_directory);

// Runs members on one host: prepares the scratch directory, runs the command, validates and packs the
// outputs.
class MemberRunner {
 public:
  struct Options {
    std::string site_name;
    std::filesystem::path working_directory;  // Relative paths in the command refer to it.
    std::filesystem::path cache_directory;    // See ScratchDirectory::AddSharedInput.
    bool keeps_scratch_directories = false;
  };

  MemberRunner(MemberDefinition definition, Options options);

  // Runs one attempt in the new directory `scratch_path`. On success, appends the packed result to `output`.
  // An executable that cannot start is a refusal, so that the member moves to another site.
  ExecutionOutcome RunMember(uint64_t unit_id, std::string_view packed_row,
                             const std::filesystem::path& scratch_path, Bytes& output);

  // The arguments and the outcome of the command of the latest attempt.
  const std::vector<std::string>& latest_arguments() const { return command_.arguments; }
  const CommandOutcome& latest_outcome() const { return outcome_; }

 private:
  void ResolveExecutable();
  void FindLinkedPaths();
  void PrepareAttempt(uint64_t unit_id, std::span<const std::string_view> cells, ScratchDirectory& scratch);
  ExecutionOutcome RunAttempt(uint64_t unit_id, std::string_view packed_row,
                              const std::filesystem::path& scratch_path, Bytes& output);
  CommandOutcome RunCheckCommand() const;

  MemberDefinition definition_;
  Options options_;
  OutputCollector collector_;
  std::vector<std::string> program_;  // Replaces the first argument.
  std::vector<TextTemplate> argument_templates_, file_templates_;
  std::set<std::string> linked_names_;   // Entries of the working directory that the command names.
  std::set<std::string> watched_paths_;  // Paths that the command names below those entries.
  std::string executable_digest_;
  size_t inherited_variable_count_ = 0;
  Command command_;
  CommandOutcome outcome_;
};

}  // namespace metacomm
