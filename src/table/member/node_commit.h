// Finds a commit of a member that has several nodes (docs/internals/checkpoints.md). No I/O.
#pragma once

#include <functional>

#include "base/clock.h"
#include "ensemble/observer/commit_gate.h"

namespace metacomm {

// The nodes share no order of their writes. So the thread that would write the commit file is held until the
// other nodes are frozen, with no file open. Its node's commit is then that of all nodes.
class NodeCommit {
 public:
  // It returns nullopt if the node is silent.
  using Exchange = std::function<std::optional<CommitStatus>(size_t node_index, const CommitRequest&)>;

  // The other nodes wait for a commit for at most `timeout`.
  NodeCommit(size_t node_count, Duration timeout, Exchange exchange)
      : node_count_(node_count), timeout_(timeout), exchange_(std::move(exchange)) {}

  enum class Outcome : uint8_t {
    kWaiting,
    kCommitted,  // No file changes until Release.
    kFailed,
  };
  // Call repeatedly while a checkpoint is due, and Release after any outcome but kWaiting.
  Outcome Poll(TimePoint now);
  // After kCommitted: the status of the committing node, whose serial is 0 unless the commit still holds.
  CommitStatus QueryCommit() const;
  // With `holds_commit`, the next commit waits for Poll.
  void Release(bool holds_commit);

 private:
  struct Candidate {
    size_t node_index = 0;
    uint64_t previous_serial = 0;
    TimePoint deadline;
  };

  const size_t node_count_;
  const Duration timeout_;
  const Exchange exchange_;
  std::optional<Candidate> candidate_;
};

}  // namespace metacomm
