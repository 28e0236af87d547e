// What the workers of a table run and of a study have in common.
#pragma once

#include <deque>

#include "table/member/member_runner.h"
#include "wire/job_description.h"

namespace metacomm {

// Inputs and the shared input are arrays of bytes.
EnsembleDefinition DefineByteInputs();
// Returns what workers get of `definition`, for MemberWorker::AddRunner.
Bytes SerializeForWorkers(const MemberDefinition& definition);

// A process has one. Give it static storage: RunEnsemble calls exit, which then removes the directories.
class MemberWorker {
 public:
  // Starts the observer.
  explicit MemberWorker(ProcessContext context);

  // The caller adds accept_shared_input, describe_code, scale_input and compute_result.
  EnsembleDefinition DefineEnsemble();
  // Call in accept_shared_input. Puts the common files on this host.
  MemberRunner& AddRunner(ByteView serialized_definition, const CheckpointOptions& checkpoint);
  Fingerprint DescribeCode(const MemberRunner& runner) const;
  // Logs a problem of this site or host, unless the previous one was the same.
  void LogSiteProblem(const ExecutionOutcome& outcome);

  const std::string& site_name() const { return context_.job.sites.at(context_.site).name; }
  std::deque<MemberRunner>& runners() { return runners_; }

 private:
  const ProcessContext context_;
  const std::filesystem::path data_directory_;
  FileCache::Source read_from_master_;
  FileCache::Announcer announce_files_;
  std::string reported_problem_;
  std::deque<MemberRunner> runners_;
};

}  // namespace metacomm
