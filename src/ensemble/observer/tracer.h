// The observer process. It traces one rank and its descendants, and applies FileRules to their system calls.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <csignal>

#include "ensemble/observer/commit_gate.h"
#include "ensemble/observer/fence_guard.h"
#include "ensemble/observer/file_rules.h"

namespace metacomm {

// A part of a request or a reply. Any signal stops the rank until the observer continues it, so the observer
// must never wait for the rank, as it would on a socket.
class MessageChunk {
 public:
  // Stores as much of `message` as fits, and removes that from it.
  void WriteFrom(ByteView& message);
  // Returns whether `message` is now complete.
  bool AppendTo(Bytes& message) const;

 private:
  size_t size_ = 0;
  bool is_last_ = false;
  std::array<uint8_t, 64 << 10> bytes_;
};

// Memory that a rank shares with its observer, so that an attempt without files costs no system call. The
// observer writes it while the tracee concerned is stopped.
struct ObserverPage {
  // From the rank.
  std::atomic<bool> has_request;  // The observer clears it.
  std::atomic<bool> is_in_attempt;
  std::atomic<uint32_t> unit_id_low, unit_id_high;  // A 32-bit host has no lock-free atomic of 64 bits.
  std::atomic<uint32_t> revision;                   // See FileRules::SetRevision for this and the next.
  std::atomic<bool> allows_changes;
  std::atomic<uint32_t> function_id;          // See FileRules::SetFunctionId.
  std::atomic<bool> records_abandoned_files;  // See AttemptSnapshot. It costs a stop per process.
  std::atomic<CodeScope> code_scope;
  std::atomic<uint32_t> code_round_low, code_round_high;  // See Observer::SetCodeRound.
  std::atomic<bool> records_seen_files;
  std::atomic<pid_t> searching_thread_id;  // See Observer::BeginModuleSearch.
  // From the observer. The rank clears the last one.
  std::atomic<uint32_t> architecture;  // For InstallSystemCallFilter.
  std::atomic<bool> has_report;
  std::atomic<bool> has_seen_files;
  std::atomic<bool> has_fixed_output_path;  // See FileRules.
  std::atomic<bool> defers_termination;     // See CommitGate::DefersTermination.
  std::atomic<bool> was_rank_terminated;    // The rank itself got SIGTERM from outside the job.
  std::atomic<int> outside_signal;  // A termination signal that a descendant got from outside the job.
  // In both directions.
  FencePage fence;
  MessageChunk chunk;
};

// The observer waits only for its tracees. So a rank sets has_request and raises this after it has written
// each chunk of a request, and for each chunk of the reply but the first.
constexpr int kRequestSignal = SIGURG;

// The signals with which an operator, a batch system or the kernel ends a process.
bool IsTerminationSignal(int signal_number);

struct TracerOptions {
  pid_t process_id = 0, thread_id = 0;
  RuleDirectories directories;
  std::string table_directory;  // See HostFiles for this and the next.
  uint64_t run_id = 0;
  std::string unobservable_path;  // Gets the reason if the rank must start again without an observer.
  std::string working_directory;
  std::string pin_directory;        // If not empty, the directory of each round's CodeSnapshot.
  bool has_declared_files = false;  // Units may use processes that are not its descendants.
  bool is_rank_filtered = false;    // Units run in the rank's own process.
};

struct ObserverRequest {
  bool is_snapshot = false;
  std::vector<std::string>
      paths;  // For a snapshot, files that count as read; otherwise the private directories.
  std::vector<std::string> program_paths;  // Those of the former that count as executed.
  // If one of these is set, the other members are not.
  std::optional<SharedInodes> shared_inodes;
  std::optional<std::vector<std::string>> old_outputs;
  std::optional<CommitRequest> commit;      // Its reply is a CommitStatus.
  std::optional<FenceEnding> fence_ending;  // Its reply is the value of FenceGuard::EndExecution.
  bool checks_seen_files = false;           // Its reply is the value of SeenFiles::HasChangedPath.
  std::optional<std::map<std::string, uint32_t>> inherited_tokens;  // See FenceGuard::InheritTokens.
  std::optional<std::set<std::string>> candidate_paths;             // See Observer::SelectOpenPaths.
  METACOMM_FIELDS(candidate_paths, inherited_tokens, checks_seen_files, fence_ending, is_snapshot, paths,
                  program_paths, shared_inodes, old_outputs, commit)
};

// On `socket`, sends an empty message once it traces the thread, or else the reason. Then, through
// page.chunk, answers an empty request with an AttemptReport, and an ObserverRequest with an AttemptSnapshot
// or an empty reply. Returns when the last tracee has ended. All signals must be blocked.
void RunTracer(TracerOptions options, ObserverPage& page, int socket);

}  // namespace metacomm
