// What a checkpoint depends on, on all nodes of the running attempt (docs/internals/checkpoints.md).
#pragma once

#include "ensemble/observer/commit_gate.h"
#include "ensemble/observer/observed_files.h"

namespace metacomm {

struct NodeQuery {
  std::optional<CommitRequest> commit;
  bool records_abandoned_files = false;  // See Observer::RecordAbandonedFiles.
  bool lists_open_files = false;
  bool lists_other_processes = false;  // Their open files count too, since a daemon starts the member's.
  bool takes_snapshot = false;
  std::optional<Duration> write_time;  // For CheckpointSession::IsHostEnding.
  int signal_number = 0;               // For the member's processes that handle it.
  METACOMM_FIELDS(commit, records_abandoned_files, lists_open_files, lists_other_processes, takes_snapshot,
                  write_time, signal_number)
};

// It has only what its query has asked for.
struct NodeState {
  CommitStatus commit;
  std::set<uint64_t> open_inode_numbers;  // Of the files that are open or mapped for writing.
  // open(2) may wait for the disk after it has truncated a file, and before it installs the descriptor.
  bool may_be_truncating = false;
  AttemptSnapshot snapshot;
  int outside_signal = 0;      // See Observer::GetOutsideSignal.
  bool is_terminated = false;  // The worker has got SIGTERM from outside.
  bool is_host_ending = false, has_signaled = false;
  METACOMM_FIELDS(commit, open_inode_numbers, may_be_truncating, snapshot, outside_signal, is_terminated,
                  is_host_ending, has_signaled)

  // Makes this the state of both nodes. The serials of `commit` belong to one node, and stay.
  void AddNode(NodeState other);
};

// For this node. Call it where Observer::TakeSnapshot is allowed, and without the loop's mutex.
NodeState AnswerNodeQuery(const NodeQuery& query);

// For the first node of an attempt, which has the index 0. A query returns nullopt if a node is silent.
size_t CountAttemptNodes();
std::optional<NodeState> QueryNode(size_t node_index, const NodeQuery& query);
std::optional<NodeState> QueryAllNodes(const NodeQuery& query);

}  // namespace metacomm
