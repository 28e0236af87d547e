#include "ensemble/worker/resources/node_state.h"

#include <csignal>
#include <filesystem>

#include "base/system/process_status.h"
#include "ensemble/checkpoint/checkpoint_session.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/drain_signal.h"
#include "ensemble/worker/resources/unit_resources.h"

namespace metacomm {
namespace {

void ListOpenInodes(bool lists_other_processes, NodeState& state) {
  state.may_be_truncating = ReadBlockedActivity(getpid()).has_value();
  std::vector<pid_t> pids = ListDescendants();
  // The tasks of a job step are no descendants of its srun.
  if (lists_other_processes ||
      std::ranges::any_of(pids, [](pid_t pid) { return ReadProcessLink(pid, "exe").filename() == "srun"; })) {
    for (const auto& entry : std::filesystem::directory_iterator("/proc"))
      pids.push_back(static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10)));
  }
  for (const pid_t pid : pids) {
    for (const std::string& path : ListWritableFiles(pid))
      state.open_inode_numbers.insert(ReadFileVersion(path).inode_number);
  }
}

void AddNodeSnapshot(AttemptSnapshot other, AttemptSnapshot& snapshot) {
  for (const auto& [path, digest] : other.input_digests)
    snapshot.is_disturbed |= snapshot.input_digests.emplace(path, digest).first->second != digest;
  for (std::string& path : other.program_paths) {
    if (std::ranges::count(snapshot.program_paths, path) == 0)
      snapshot.program_paths.push_back(std::move(path));
  }
  snapshot.is_disturbed |= other.is_disturbed;
  snapshot.abandoned_versions.merge(other.abandoned_versions);
  snapshot.data_change_times.merge(other.data_change_times);
  if (snapshot.termination_time == 0s ||
      (other.termination_time > 0s && other.termination_time < snapshot.termination_time))
    snapshot.termination_time = other.termination_time;
  snapshot.has_unobserved_process |= other.has_unobserved_process;
  snapshot.extended_paths.merge(other.extended_paths);
  for (const auto& [directory, index] : other.token_indices) {
    uint32_t& first_index = snapshot.token_indices.emplace(directory, index).first->second;
    first_index = std::min(first_index, index);
  }
}

}  // namespace

void NodeState::AddNode(NodeState other) {
  commit.is_holding |= other.commit.is_holding;
  commit.has_committed |= other.commit.has_committed;
  commit.is_observed &= other.commit.is_observed;
  commit.answer = std::max(commit.answer, other.commit.answer);
  commit.has_deferred_termination |= other.commit.has_deferred_termination;
  if (commit.open_path.empty()) commit.open_path = other.commit.open_path;
  open_inode_numbers.merge(other.open_inode_numbers);
  may_be_truncating |= other.may_be_truncating;
  AddNodeSnapshot(std::move(other.snapshot), snapshot);
  if (outside_signal == 0 || other.outside_signal == SIGKILL) outside_signal = other.outside_signal;
  is_terminated |= other.is_terminated;
  is_host_ending |= other.is_host_ending;
  has_signaled |= other.has_signaled;
}

NodeState AnswerNodeQuery(const NodeQuery& query) {
  Observer& observer = Observer::GetInstance();
  NodeState state;
  if (query.records_abandoned_files) observer.RecordAbandonedFiles();
  if (query.commit) state.commit = observer.ExchangeCommitStatus(*query.commit);
  // A writer that has closed its files by dying is in the later snapshot.
  if (query.lists_open_files) ListOpenInodes(query.lists_other_processes, state);
  if (query.takes_snapshot) {
    state.snapshot = observer.TakeSnapshot();
    state.snapshot.has_unobserved_process |= !observer.is_active();
  }
  state.outside_signal = observer.GetOutsideSignal();
  state.is_terminated = WasTerminatedFromOutside();
  if (query.write_time) state.is_host_ending = CheckpointSession::Find()->IsHostEnding(*query.write_time);
  // The signal would end a process without a handler, such as the shell that waits for the model.
  if (query.signal_number != 0) {
    for (const pid_t pid : ListDescendantsWithHandler(query.signal_number))
      state.has_signaled |= kill(pid, query.signal_number) == 0;
  }
  return state;
}

size_t CountAttemptNodes() {
  const UnitResources* resources = UnitResources::Find();
  return resources != nullptr && resources->nodes() ? 1 + resources->nodes()->GetFurtherNodeCount() : 1;
}

std::optional<NodeState> QueryNode(size_t node_index, const NodeQuery& query) {
  if (node_index == 0) return AnswerNodeQuery(query);
  std::optional<Bytes> reply =
      UnitResources::Find()->nodes()->ExchangeQuery(node_index - 1, Serialize(query));
  return reply ? std::optional(Deserialize<NodeState>(std::move(*reply))) : std::nullopt;
}

// The others get the query also if one is silent, since it may release their threads.
std::optional<NodeState> QueryAllNodes(const NodeQuery& query) {
  NodeState state = AnswerNodeQuery(query);
  bool is_complete = true;
  for (size_t index = 1; index < CountAttemptNodes(); ++index) {
    std::optional<NodeState> other = QueryNode(index, query);
    if (other) state.AddNode(std::move(*other));
    is_complete &= other.has_value();
  }
  return is_complete ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace metacomm
