#include "testing/simulated_log_cluster.h"

#include <algorithm>

namespace metacomm {

SimulatedLogCluster::SimulatedLogCluster(uint64_t seed) : random_(seed) {
  for (Node& node : nodes_) node.disk = SimulatedFileSystem(random_());
}

LogOptions SimulatedLogCluster::MakeOptions(size_t index) {
  Node& node = nodes_[index];
  LogOptions options = log_options;
  options.memory = node.memory;
  options.holder_index = kHolderIndexes[index];
  options.new_token = next_id_++;
  options.save_memory = [&node](const HolderMemory& memory) { node.memory = memory; };
  return options;
}

void SimulatedLogCluster::StartMaster(size_t index, std::function<void(uint64_t, CommitPoint)> on_commit) {
  StopProcess(index);
  Node& node = nodes_[index];
  node.error.reset();
  node.executor = std::make_unique<ManualExecutor>();
  ReplicationOptions options = replication_options;
  options.incarnation = next_id_++;
  const auto send = [this, index](uint64_t holder_index, ByteView header, const SharedBytes& payload) {
    SendFrame(FindLink(index, holder_index).value(), 0, header, payload);
  };
  if (!on_commit) on_commit = [](uint64_t, CommitPoint) {};
  RunAction(index, [&] {
    node.master = std::make_unique<ResultLog>(
        ResultLog::Environment{node.disk, *node.executor, send, [&node] { node.needs_flush = true; }},
        MakeOptions(index), options,
        LogCallbacks{on_commit, [&node](const Error& error) { node.error = error; }}, now);
  });
}

void SimulatedLogCluster::StartReplica(size_t index) {
  StopProcess(index);
  Node& node = nodes_[index];
  node.error.reset();
  node.executor = std::make_unique<ManualExecutor>();
  RunAction(index, [&] {
    node.replica = std::make_unique<LogReplica>(
        node.disk, *node.executor, MakeOptions(index),
        [this](uint64_t link_id, ByteView header, const SharedBytes& payload) {
          SendFrame(link_id, 1, header, payload);
        },
        [&node](const Error& error) { node.error = error; });
  });
}

void SimulatedLogCluster::StopProcess(size_t index) {
  Node& node = nodes_[index];
  node.executor.reset();
  node.master.reset();
  node.replica.reset();
  node.is_paused = node.needs_flush = false;
  for (auto& [id, link] : links_) {
    for (const size_t side : {0, 1}) link.is_open[side] = link.is_open[side] && link.nodes[side] != index;
  }
}

void SimulatedLogCluster::ResetConnection(size_t master_index, size_t replica_index) {
  const auto link_id = FindLink(master_index, kHolderIndexes[replica_index]);
  if (!link_id) return;
  const size_t side = random_() % 2;
  auto& frames = links_[*link_id].inputs[1 - side];
  frames.resize(random_() % (frames.size() + 1));
  CloseSide(*link_id, side);
}

std::optional<uint64_t> SimulatedLogCluster::FindLink(size_t master_index, HolderIndex holder_index) const {
  for (const auto& [id, link] : links_) {
    if (link.is_open[0] && link.nodes[0] == master_index && kHolderIndexes[link.nodes[1]] == holder_index)
      return id;
  }
  return std::nullopt;
}

size_t SimulatedLogCluster::GetQueuedSize(size_t master_index, size_t replica_index) const {
  size_t size = 0;
  if (const auto link_id = FindLink(master_index, kHolderIndexes[replica_index])) {
    for (const SharedBytes& frame : links_.at(*link_id).inputs[1]) size += frame.size();
  }
  return size;
}

void SimulatedLogCluster::SendFrame(uint64_t link_id, size_t side, ByteView header, ByteView payload) {
  const auto entry = links_.find(link_id);
  if (entry == links_.end() || !entry->second.is_open[0] || !entry->second.is_open[1]) return;
  ByteWriter writer;
  writer.WriteRaw(header);
  writer.WriteRaw(payload);
  entry->second.inputs[1 - side].emplace_back(writer.TakeBytes());
}

void SimulatedLogCluster::CloseSide(uint64_t link_id, size_t side) {
  Link& link = links_.at(link_id);
  link.is_open[side] = false;
  if (side == 0) nodes_[link.nodes[0]].master->HandleDisconnect(kHolderIndexes[link.nodes[1]]);
}

void SimulatedLogCluster::ReceiveFrame(uint64_t link_id, size_t side) {
  Link& link = links_.at(link_id);
  if (link.inputs[side].empty()) return CloseSide(link_id, side);
  const SharedBytes frame = std::move(link.inputs[side].front());
  link.inputs[side].pop_front();
  Node& node = nodes_[link.nodes[side]];
  node.needs_flush = true;
  try {
    side == 0 ? node.master->HandleFrame(kHolderIndexes[link.nodes[1]], frame)
              : node.replica->HandleFrame(link_id, frame);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kProtocol) throw;
    CloseSide(link_id, side);
  }
}

void SimulatedLogCluster::RunAction(size_t index, const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    nodes_[index].error = error;
  }
  if (nodes_[index].error) StopProcess(index);
}

bool SimulatedLogCluster::CanReceive(const Link& link, size_t side) const {
  if (!link.is_open[side] || (link.inputs[side].empty() && link.is_open[1 - side])) return false;
  if (nodes_[link.nodes[0]].is_isolated || nodes_[link.nodes[1]].is_isolated ||
      cuts.contains({link.nodes[1 - side], link.nodes[side]})) {
    return false;
  }
  if (side == 0 || link.inputs[side].empty() || !nodes_[link.nodes[side]].is_disk_hung) return true;
  using enum ReplicationMessage::Kind;
  const auto kind = ReplicationMessage::Parse(link.inputs[side].front()).kind;
  return kind == kProbe || kind == kAppend;
}

bool SimulatedLogCluster::RunStep(size_t index) {
  Node& node = nodes_[index];
  if (!node.IsRunning() || node.is_paused || (node.is_disk_hung && node.master && !node.master->IsReady()))
    return false;
  std::erase_if(links_,
                [](const auto& entry) { return !entry.second.is_open[0] && !entry.second.is_open[1]; });
  std::vector<std::function<void()>> actions;
  const size_t side = node.master ? 0 : 1;
  for (const auto& [id, link] : links_) {
    if (link.nodes[side] == index && CanReceive(link, side)) {
      actions.emplace_back([this, id = id, side] { ReceiveFrame(id, side); });
    }
  }
  for (size_t other = 0; node.master && !node.is_isolated && other < kNodeCount; ++other) {
    const HolderIndex holder = kHolderIndexes[other];
    if (holder == kHolderIndexes[index] || holder > replication_options.replica_count ||
        FindLink(index, holder) || !nodes_[other].replica || nodes_[other].is_paused ||
        nodes_[other].is_isolated || cuts.contains({index, other}) || cuts.contains({other, index})) {
      continue;
    }
    actions.emplace_back([&, other, holder] {
      links_[next_id_++].nodes = {index, other};
      node.master->HandleConnect(holder);
    });
  }
  for (const auto queue : {Executor::Queue::kCommit, Executor::Queue::kSnapshot, Executor::Queue::kRead}) {
    if (!node.is_disk_hung && node.executor->HasStep(queue))
      actions.emplace_back([&, queue] { node.executor->RunStep(queue); });
  }
  if (node.needs_flush) {
    actions.emplace_back([&] {
      node.needs_flush = false;
      node.master ? node.master->Flush() : node.replica->Flush();
    });
  }
  if (actions.empty()) return false;
  RunAction(index, actions[random_() % actions.size()]);
  return true;
}

void SimulatedLogCluster::RunUntilIdle() {
  for (bool has_run = true; has_run;) {
    has_run = false;
    const size_t first_index = random_() % kNodeCount;
    for (size_t count = 0; count < kNodeCount && !has_run; ++count)
      has_run = RunStep((first_index + count) % kNodeCount);
  }
}

void SimulatedLogCluster::AdvanceTime(Duration duration) {
  now += duration;
  for (Node& node : nodes_) {
    if (node.master && !node.is_paused) node.master->HandleTimer(now);
    if (!node.replica || node.is_paused) continue;
    node.replica->HandleTimer();
    node.replica->PollCommands();
  }
}

SimulatedFileSystem CopyDurableRecords(const SimulatedFileSystem& disk) {
  SimulatedFileSystem copy;
  copy.CopyFrom(disk, true);
  copy.LosePower(true);
  const LogDirectory directory(copy, "log");
  LogSnapshot snapshot = directory.ReadSnapshot().value_or(LogSnapshot{});
  SegmentedStorage segments = directory.OpenSegments();
  IndexBuilder index;
  ReplayRecords(segments, segments.GetSize(), snapshot.state, index);
  LogDirectory::WriteCommitPoint(*directory.OpenCommitFile(OpenMode::kWrite), snapshot.GetCommitPoint());
  return copy;
}

}  // namespace metacomm
