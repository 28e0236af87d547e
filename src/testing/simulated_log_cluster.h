#pragma once

#include <deque>
#include <map>
#include <set>

#include "result_log/replication/log_replica.h"
#include "result_log/replication/result_log.h"
#include "testing/manual_executor.h"
#include "testing/simulated_file_system.h"

namespace metacomm {

// Masters and replicas of one log on simulated disks and connections, in one thread. Each node has a disk and
// at most one process. Any node can run a master or a replica. Nodes 2 and 3 are both origins, as after a
// move of the output directory, and the others hold the job's replicas.
class SimulatedLogCluster {
 public:
  static constexpr size_t kMasterNode = 2;
  static constexpr size_t kSpareMasterNode = 3;
  static constexpr size_t kSpareReplicaNode = 4;
  static constexpr size_t kNodeCount = 7;
  static constexpr std::array<HolderIndex, kNodeCount> kHolderIndexes = {
      1, 2, kOriginHolder, kOriginHolder, 3, 4, 5};

  struct Node {
    SimulatedFileSystem disk;
    HolderMemory memory;  // Of its agent. Clear it to simulate a reboot.
    std::unique_ptr<ManualExecutor> executor;
    std::unique_ptr<ResultLog> master;
    std::unique_ptr<LogReplica> replica;
    std::optional<Error> error;  // Why its latest process failed or could not start.
    bool is_paused = false;      // It takes no steps, and its connections stay open.
    bool is_isolated = false;    // It runs, but no frame reaches or leaves it.
    bool is_disk_hung = false;   // No disk task completes, and a step that would block on the disk waits.
    bool needs_flush = false;

    bool IsRunning() const { return master || replica; }
  };

  explicit SimulatedLogCluster(uint64_t seed);

  // These apply to processes that start later. The sizes are small, so that short runs reach every case.
  LogOptions log_options = {"log", 77, 4096, 16384, 1024, 64};
  ReplicationOptions replication_options = {.window_size = 4096};
  TimePoint now;
  std::multiset<std::pair<size_t, size_t>> cuts;  // No frame passes from the first node to the second.

  Node& GetNode(size_t index) { return nodes_[index]; }
  // A process that fails has its `error` set and ends.
  void StartMaster(size_t index, std::function<void(uint64_t, CommitPoint)> on_commit = nullptr);
  void StartReplica(size_t index);
  // Kills the process. Frames that it has sent may still arrive.
  void StopProcess(size_t index);
  void ResetConnection(size_t master_index, size_t replica_index);

  // Takes one step of a node: a frame, a disk task, a completion, a connection attempt or a flush. Returns
  // false if it has none.
  bool RunStep(size_t index);
  // Takes steps in random order until there are none.
  void RunUntilIdle();
  // Advances `now` and calls the timers of the nodes that are not paused.
  void AdvanceTime(Duration duration);
  // The bytes in transit from a master to a replica.
  size_t GetQueuedSize(size_t master_index, size_t replica_index) const;

 private:
  // Side 0 is the master and side 1 the replica.
  struct Link {
    std::array<size_t, 2> nodes{};
    std::array<bool, 2> is_open = {true, true};
    std::array<std::deque<SharedBytes>, 2> inputs;
  };

  LogOptions MakeOptions(size_t index);
  std::optional<uint64_t> FindLink(size_t master_index, HolderIndex holder_index) const;
  void SendFrame(uint64_t link_id, size_t side, ByteView header, ByteView payload);
  void CloseSide(uint64_t link_id, size_t side);
  void ReceiveFrame(uint64_t link_id, size_t side);
  bool CanReceive(const Link& link, size_t side) const;
  void RunAction(size_t index, const std::function<void()>& action);

  std::mt19937_64 random_;
  std::array<Node, kNodeCount> nodes_;
  std::map<uint64_t, Link> links_;
  uint64_t next_id_ = 1;
};

// Returns what a master would find on `disk` after a power loss, with every intact record visible to readers.
SimulatedFileSystem CopyDurableRecords(const SimulatedFileSystem& disk);

}  // namespace metacomm
