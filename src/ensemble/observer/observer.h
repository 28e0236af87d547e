// A rank's side of the observer (docs/internals/observer.md).
#pragma once

#include <memory>

#include "base/bytes.h"
#include "ensemble/observer/fence_status.h"
#include "ensemble/observer/observed_files.h"

namespace metacomm {

struct CommitRequest;
struct CommitStatus;
class DeclaredInputs;
class HostFiles;
class WrapperInputs;
struct JobDescription;
struct ObserverPage;
struct RuleDirectories;
struct TracerOptions;

// The directory of the tables of HostFiles for the rank with `data_directory`.
std::string GetFileTableDirectory(const std::string& data_directory, bool is_master);
// For a process that is no rank, and repeats saved units of the run whose local workers have
// `table_directory`. See StartRepetitionTracer.
void RedirectRepeatedAppends(const std::string& table_directory, uint64_t run_id, bool has_other_sites);

// Used on the thread that runs the ensemble's callbacks, apart from the const methods. While it is not
// active, it reports only the inputs that its site declares.
class Observer {
 public:
  static Observer& GetInstance();

  enum class Scope : uint8_t {
    kRank,
    kMembers,  // Only the descendants that call InstallFilter.
  };
  // Starts the process that traces the calling thread and its future descendants. Only the first call has an
  // effect.
  void Start(Scope scope);
  void InstallFilter() const;
  bool is_active() const { return page_ != nullptr; }
  // Empty if it is active, or was never started.
  const std::string& inactive_reason() const { return inactive_reason_; }
  // Returns the message that ends the run if units are neither observed nor declared, or an empty string.
  std::string GetRefusal() const;
  bool is_added_worker() const { return is_added_worker_; }
  bool has_declared_side_effects() const { return has_declared_side_effects_; }
  // See DeclaredInputs::TakeNewVersions.
  std::vector<ObservedFile> TakeNewDeclaredInputs();
  // For `files` from `first_index` on that the tracer has not reported: appends the full digests that sites
  // compare.
  void AppendFullDigests(std::vector<ObservedFile>& files, size_t first_index = 0);
  // As of the first use of this object.
  const std::string& working_directory() const { return working_directory_; }

  // Each is absolute, and ends with a slash. Returns those that they replace.
  std::vector<std::string> SetPrivateDirectories(std::vector<std::string> directories);
  // See CopyOnWrite.
  void SetSharedInodes(SharedInodes inodes);
  // The next report tells whether the attempt has appended to these private files, whose paths have no links.
  void WatchOldOutputs(std::vector<std::string> paths);
  // See FileRules::SetRevision.
  void SetRevision(uint32_t revision, bool allows_changes);
  // The following units get their code from the snapshot of `round`; see CodeView.
  void SetCodeRound(uint64_t round);
  uint64_t GetCodeRound() const;
  void SetCodeScope(CodeScope scope);
  // The following units call the Python function with this `digest`.
  void SetFunction(uint64_t digest);
  // See SeenFiles. HasChangedSeenFile costs no system call if the rank has seen none.
  void RecordSeenFiles();
  bool HasChangedSeenFile();
  // Returns those of `paths`, which a report has had, whose files this process has open or mapped.
  std::set<std::string> SelectOpenPaths(std::set<std::string> paths);
  // Until the end, the calling thread's paths are no seen files. Returns false if its search has begun
  // before.
  bool BeginModuleSearch();
  void EndModuleSearch();
  void BeginAttempt(uint64_t unit_id);
  // Also ends the attempt, if one has begun. Throws kSystem if the calling thread is not traced.
  AttemptReport TakeReport();
  // Ends the attempt if it has neither a report nor an outside signal. If this returns false, call
  // TakeReport.
  bool EndEmptyAttempt();
  // Makes paths below the working directory relative, since a job may move.
  void PrepareForLog(std::vector<ObservedFile>& files) const;
  // Returns the files of TakeReport and TakeNewDeclaredInputs, prepared for the log.
  std::vector<ObservedFile> TakeLoggedFiles();

  // Any one thread at a time may call this during an attempt. The files at `read_paths` then count as read,
  // and those of them at `program_paths` as executed.
  AttemptSnapshot TakeSnapshot(const std::vector<std::string>& read_paths = {},
                               const std::vector<std::string>& program_paths = {});
  // For the programs that start from now on; see AttemptSnapshot.
  void RecordAbandonedFiles();
  // See CommitGate. A rule lasts until the next report.
  CommitStatus ExchangeCommitStatus(const CommitRequest& request);
  // Any thread may call this, also in a child process. See CommitGate::DefersTermination.
  bool DefersTermination() const;
  // The attempt continues a checkpoint with these AttemptSnapshot::token_indices. Returns false if it must
  // not, because another site may have overwritten its files.
  bool InheritTokens(std::map<std::string, uint32_t> indices);

  // The attempts until EndFence are one execution (docs/internals/fences.md).
  void BeginFence(const FenceExecution& execution);
  // Any thread may call this meanwhile. `granted_epoch` is the master's latest for the execution, or 0.
  FenceStatus UpdateFence(uint32_t granted_epoch) const;
  // Returns the epoch of the result, or nullopt if that must be dropped.
  std::optional<uint32_t> EndFence(FenceEnding ending);

  // These are as of now, since BeginAttempt.
  bool HasFixedOutputPath() const;
  // A termination signal that a descendant got from outside the job, or 0.
  int GetOutsideSignal() const;
  // Whether this process has got SIGTERM from outside the job, whichever handler has taken it.
  bool WasRankTerminated() const;

 private:
  Observer();
  void StartInJob(Scope scope, const JobDescription& job);
  // Returns the reason if that fails.
  std::string StartTracer(const TracerOptions& options);
  void ReportWrapperInputs();
  Bytes SendRequest(ByteView request);

  std::string working_directory_;
  bool is_started_ = false;
  std::string inactive_reason_;
  ObserverPage* page_ = nullptr;
  std::string site_name_;
  std::string wrapper_failure_;  // Why a process of the wrapper is not traced.
  bool is_added_worker_ = false;
  bool has_declared_side_effects_ = false;
  bool is_in_declared_attempt_ = false;
  std::unique_ptr<RuleDirectories> directories_;  // Null unless the job has several sites.
  std::unique_ptr<HostFiles> host_files_;
  std::unique_ptr<DeclaredInputs> declared_inputs_;
  std::vector<std::string> private_directories_;  // Null unless the site has the setting.
  std::unique_ptr<WrapperInputs> wrapper_inputs_;
};

std::string DescribeOutsideSignal(int signal_number);

}  // namespace metacomm
