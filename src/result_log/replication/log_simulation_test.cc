// Runs the log and its replication under seeded faults. METACOMM_SEED_COUNT and METACOMM_FIRST_SEED select
// other seeds than the default ones.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "result_log/reader/result_reader.h"
#include "result_log/reader/verification.h"
#include "testing/simulated_log_cluster.h"
#include "testing/test_batches.h"

namespace metacomm {
namespace {

using Cluster = SimulatedLogCluster;

constexpr uint64_t kUnitCount = 400;
constexpr int kFaultStepCount = 4000;

// A unit's outcome: the checksum of its result, or of its failure message.
using Outcomes = std::map<uint64_t, uint64_t>;

Outcomes ReadOutcomes(FileSystem& disk) {
  Outcomes outcomes;
  ResultReader reader(disk, "log");
  reader.ScanResults(reader.state().saved_units, [&](uint64_t unit_id, const StoredResult& result) {
    outcomes[unit_id] = ComputeChecksum(result.bytes);
  });
  reader.state().failed_units.ForEach([&](uint64_t unit_id) {
    outcomes[unit_id] = ComputeChecksum(AsBytes(reader.ReadFailure(unit_id).message));
  });
  return outcomes;
}

class Simulation {
 public:
  explicit Simulation(uint64_t seed)
      : random_(seed), cluster_(seed), replica_count_(Draw(4) == 0 ? Draw(2) : 2) {
    cluster_.replication_options.replica_count = replica_count_;
    cluster_.log_options.segment_size = 200 << Draw(8);
    cluster_.log_options.checkpoint_interval = 4096 << Draw(6);
    // A block-level rollback cannot be seen on the disk itself, so it is tolerated only if all replicas are
    // heard.
    keeps_identities_ = Draw(4) == 0;
    if (keeps_identities_) cluster_.replication_options.quorum_timeout = 1000h;
    fault_interval_ = 20 << Draw(4);
  }

  void Run() {
    for (int step = 0; step < kFaultStepCount && !testing::Test::HasFailure(); ++step) {
      if (Draw(fault_interval_) == 0) InjectFault();
      if (Draw(30) == 0) StartProcess(DrawNode());
      if (Draw(40) == 0) cluster_.AdvanceTime(200ms);
      if (Draw(20) == 0) AppendSomething(Cluster::kMasterNode + Draw(2));
      if (Draw(400) == 0) Heal();
      for (size_t index = 0; index < Cluster::kNodeCount; ++index) {
        if (Draw(2) == 0) RunStep(index);
      }
    }
    Heal();
    if (!testing::Test::HasFailure()) Finish();
  }

 private:
  struct Client {
    std::multimap<uint64_t, RangeSet> pending_units;  // By sequence.
    Outcomes appended_outcomes;                       // What this process appended first for each unit.
    RangeSet required_units;                          // Acknowledged before this process started.
    CommitPoint required_point;
    bool is_checked = false;
  };

  uint64_t Draw(uint64_t limit) { return random_() % limit; }

  // With METACOMM_TRACE set, prints an event and each node's epoch, size and commit position.
  void Trace(const std::string& event, size_t node_index) {
    if (std::getenv("METACOMM_TRACE") == nullptr) return;
    std::cout << event << " on node " << node_index << ":";
    for (size_t index = 0; index < Cluster::kNodeCount; ++index) {
      const Cluster::Node& node = cluster_.GetNode(index);
      if (node.master) {
        std::cout << " " << node.master->epoch() << "/" << node.master->state().end_position << "/"
                  << node.master->commit_point().position;
      } else if (node.replica) {
        const LogStore& store = node.replica->store();
        std::cout << " " << store.promise().epoch << "/" << store.state().end_position << "/"
                  << store.commit_point().position;
      } else {
        std::cout << " down";
      }
    }
    std::cout << '\n' << std::flush;
  }

  size_t DrawNode() {
    const size_t index = Draw(Cluster::kNodeCount);
    const bool exists =
        index == Cluster::kSpareMasterNode ? replica_count_ > 0 && Draw(8) == 0 : index < replica_count_;
    return exists ? index : Cluster::kMasterNode;
  }

  LogMaster* GetReadyMaster(size_t index) {
    const Cluster::Node& node = cluster_.GetNode(index);
    return node.master && !node.is_paused && node.master->IsReady() ? node.master.get() : nullptr;
  }

  void StartProcess(size_t index) {
    Cluster::Node& node = cluster_.GetNode(index);
    node.is_paused = false;
    if (node.IsRunning()) return;
    if (index == Cluster::kSpareMasterNode) {
      // A master on another node lacks the first one's disk, so this counts as the one tolerated disk loss.
      if (is_disk_lost_) return;
      is_spare_used_ = true;
    }
    node.disk.ClearFailures();
    if (Draw(8) == 0) node.disk.ScheduleFailures(Draw(30));
    index < Cluster::kMasterNode ? cluster_.StartReplica(index) : StartMaster(index);
  }

  void StartMaster(size_t index) {
    Trace("start", index);
    clients_[index] = {.required_point = latest_point_};
    for (const auto& [unit_id, outcome] : acknowledged_) clients_[index].required_units.Insert(unit_id);
    cluster_.replication_options.minimum_epoch = Draw(2) == 0 ? 1 : ++clock_epoch_;
    cluster_.StartMaster(
        index, [this, index](uint64_t sequence, CommitPoint point) { HandleCommit(index, sequence, point); });
  }

  void RunStep(size_t index) {
    cluster_.RunStep(index);
    const auto& error = cluster_.GetNode(index).error;
    if (error && error->code() != ErrorCode::kSystem && error->code() != ErrorCode::kFenced) {
      FAIL() << "node " << index << ": " << error->what();
    }
    LogMaster* master = GetReadyMaster(index);
    if (master == nullptr || std::exchange(clients_[index].is_checked, true)) return;
    const RangeSet lost_units = clients_[index]
                                    .required_units.Subtract(master->state().saved_units)
                                    .Subtract(master->state().failed_units);
    ASSERT_TRUE(lost_units.empty()) << "lost units " << FormatUnitIds(lost_units);
    ASSERT_TRUE(master->Contains(clients_[index].required_point));
  }

  void AppendSomething(size_t index) {
    LogMaster* master = GetReadyMaster(index);
    if (master == nullptr) return;
    Client& client = clients_[index];
    AppendTestJob(*master, kUnitCount);
    const uint64_t first_unit = Draw(kUnitCount);
    if (Draw(10) == 0) {
      master->AppendAttempts(first_unit, {1, 2});
    } else if (Draw(20) == 0) {
      const std::string message = "failure " + std::to_string(++execution_);
      if (!master->state().HasOutcome(first_unit)) {
        client.appended_outcomes[first_unit] = ComputeChecksum(AsBytes(message));
      }
      client.pending_units.emplace(master->AppendFailure({first_unit, message}), RangeSet::Of(first_unit));
    } else {
      RangeSet units(first_unit, std::min(kUnitCount, first_unit + 1 + Draw(3)));
      if (Draw(2) == 0) units.Insert(Draw(kUnitCount));
      AppendResults(index, units);
    }
  }

  void AppendResults(size_t index, const RangeSet& units) {
    const ResultBatch batch =
        MakeTestBatch(units, ++execution_, Draw(20) == 0 ? 5000 : Draw(100), Draw(2) == 0);
    const auto outcome = AppendTestBatch(*GetReadyMaster(index), batch);
    batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
      if (outcome.new_units.Contains(unit_id))
        clients_[index].appended_outcomes[unit_id] = ComputeChecksum(result);
    });
    clients_[index].pending_units.emplace(outcome.sequence, units);
  }

  void HandleCommit(size_t index, uint64_t sequence, CommitPoint point) {
    Client& client = clients_[index];
    RangeSet units;
    while (!client.pending_units.empty() && client.pending_units.begin()->first <= sequence) {
      units.Insert(client.pending_units.extract(client.pending_units.begin()).mapped());
    }
    latest_point_ = std::max(latest_point_, point);
    units.ForEach([&](uint64_t unit_id) {
      // 0 stands for an outcome that an earlier process appended, until a read shows it.
      const auto appended = client.appended_outcomes.find(unit_id);
      RecordOutcome(unit_id, appended == client.appended_outcomes.end() ? 0 : appended->second);
    });
    if (!units.empty() && !is_disk_lost_ && Draw(8) == 0) CheckDurability(index, units);
  }

  void RecordOutcome(uint64_t unit_id, uint64_t outcome) {
    uint64_t& known_outcome = acknowledged_[unit_id];
    if (known_outcome == 0) known_outcome = outcome;
    EXPECT_TRUE(outcome == 0 || outcome == known_outcome) << "unit " << unit_id << " was replaced";
  }

  bool HasUnits(FileSystem& disk, const RangeSet& units) {
    try {
      const Outcomes outcomes = ReadOutcomes(disk);
      bool has_all = true;
      units.ForEach([&](uint64_t unit_id) { has_all = has_all && outcomes.contains(unit_id); });
      return has_all;
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), ErrorCode::kNotFound) << error.what();
      return false;
    }
  }

  bool HasUnitsAfterPowerLoss(size_t index, const RangeSet& units) {
    SimulatedFileSystem disk;
    disk.CopyFrom(cluster_.GetNode(index).disk, true);
    disk.LosePower(true);
    return HasUnits(disk, units);
  }

  void CheckDurability(size_t index, const RangeSet& units) {
    EXPECT_TRUE(HasUnits(cluster_.GetNode(index).disk, units)) << "a reader misses acknowledged units";
    EXPECT_TRUE(HasUnitsAfterPowerLoss(index, units)) << "acknowledged before the local sync";
    EXPECT_TRUE(replica_count_ == 0 || HasUnitsAfterPowerLoss(0, units) || HasUnitsAfterPowerLoss(1, units))
        << "acknowledged before any replica's sync";
  }

  void InjectFault() {
    const size_t index = DrawNode();
    Cluster::Node& node = cluster_.GetNode(index);
    const auto kind = Draw(10);
    Trace("fault " + std::to_string(kind), index);
    switch (kind) {
      case 0:
        return cluster_.StopProcess(index);
      case 1:
        cluster_.StopProcess(index);
        return node.disk.LosePower();
      case 2:
        for (size_t other = 0; other < Cluster::kNodeCount && Draw(8) != 0; ++other) {
          cluster_.StopProcess(other);
          cluster_.GetNode(other).disk.LosePower();
        }
        return;
      case 3:
        node.is_paused = node.IsRunning();
        return;
      case 4:
        return cluster_.ResetConnection(Cluster::kMasterNode + Draw(2), Draw(2));
      case 5:
        return node.disk.ScheduleFailures(Draw(10), Draw(2) == 0 ? 1 : UINT64_MAX);
      case 6:
        return node.disk.SetCapacity(node.disk.GetUsedSize() + Draw(500));
      case 7:
        if (!is_disk_lost_) snapshots_[index].CopyFrom(node.disk, true);
        return;
      default:
        // Two copies tolerate the loss of one, until Heal has restored it.
        if (replica_count_ > 0 && index != Cluster::kSpareMasterNode && !is_spare_used_ &&
            !std::exchange(is_disk_lost_, true))
          LoseDisk(index);
    }
  }

  void LoseDisk(size_t index) {
    SimulatedFileSystem& disk = cluster_.GetNode(index).disk;
    const std::vector<std::string> names = disk.ListDirectory("log");
    const bool has_current_commit_file = index != Cluster::kMasterNode || GetReadyMaster(index) != nullptr;
    cluster_.StopProcess(index);
    Trace("lose disk", index);
    disk.ClearFailures();
    if (Draw(3) == 0) return disk.CopyFrom(SimulatedFileSystem(), false);
    if (Draw(2) == 0 || names.empty()) return disk.CopyFrom(snapshots_[index], keeps_identities_);
    if (!keeps_identities_) {
      // Damage after a stale commit point looks like a torn tail, and so is as invisible as a rollback.
      if (!has_current_commit_file) return;
      disk.OpenFile("log/commit", OpenMode::kWrite)->Sync();
      disk.SyncDirectory("log");
    }
    for (uint64_t count = 1 + Draw(3); count > 0; --count) {
      const std::string path = "log/" + names[Draw(names.size())];
      const auto file = disk.OpenFile(path, OpenMode::kRead);
      if (file && Draw(4) != 0) {
        disk.DamageFile(path, Draw(file->GetSize() + 1), Bytes(1 + Draw(300), Draw(2) * 0xa5));
      } else {
        disk.RemoveFile(path);
      }
    }
  }

  // Ends all faults, and requires that one master becomes ready and that every disk is repaired.
  void Heal() {
    Trace("heal", 0);
    cluster_.StopProcess(Cluster::kSpareMasterNode);
    for (size_t index = 0; index < Cluster::kNodeCount; ++index) {
      cluster_.GetNode(index).disk.ClearFailures();
      cluster_.GetNode(index).is_paused = false;
    }
    // A running master may still have to report an earlier fault.
    for (int round = 0; round < 4; ++round) {
      for (size_t index = 0; index < replica_count_; ++index) {
        if (!cluster_.GetNode(index).IsRunning()) cluster_.StartReplica(index);
      }
      if (!cluster_.GetNode(Cluster::kMasterNode).IsRunning()) StartMaster(Cluster::kMasterNode);
      cluster_.AdvanceTime(100ms);
      cluster_.RunUntilIdle();
      RunStep(Cluster::kMasterNode);
    }
    LogMaster* master = GetReadyMaster(Cluster::kMasterNode);
    ASSERT_TRUE(master != nullptr && master->IsVerified());
    ASSERT_EQ(master->GetUncommittedSize(), 0U);
    for (size_t index = 0; index <= Cluster::kMasterNode; ++index) {
      if (index < replica_count_ || index == Cluster::kMasterNode) CheckDisk(index, *master);
    }
    is_disk_lost_ = is_spare_used_ = false;
  }

  void CheckDisk(size_t index, const LogMaster& master) {
    SCOPED_TRACE("node " + std::to_string(index));
    SimulatedFileSystem& disk = cluster_.GetNode(index).disk;
    const VerificationReport report = VerifyLog(LogDirectory(disk, "log"));
    ASSERT_TRUE(report.damaged_ranges.empty()) << DescribeDamage(report.damaged_ranges[0]);
    ASSERT_TRUE(report.duplicate_units.empty());
    ASSERT_TRUE(report.is_checkpoint_consistent);
    ASSERT_EQ(Serialize(report.state), Serialize(master.state()));
    const Outcomes outcomes = ReadOutcomes(disk);
    for (const auto& [unit_id, outcome] : acknowledged_) {
      ASSERT_TRUE(outcomes.contains(unit_id)) << "unit " << unit_id << " was lost";
      RecordOutcome(unit_id, outcomes.at(unit_id));
    }
  }

  void Finish() {
    AppendTestJob(*GetReadyMaster(Cluster::kMasterNode), kUnitCount);
    AppendResults(Cluster::kMasterNode, RangeSet(0, kUnitCount));
    Heal();
    EXPECT_EQ(acknowledged_.size(), kUnitCount);
  }

  std::mt19937_64 random_;
  Cluster cluster_;
  size_t replica_count_;
  bool keeps_identities_ = false;
  uint64_t fault_interval_ = 0;
  std::array<Client, Cluster::kNodeCount> clients_;
  std::array<SimulatedFileSystem, Cluster::kNodeCount> snapshots_;
  Outcomes acknowledged_;
  CommitPoint latest_point_;
  Incarnation execution_ = 0;
  uint64_t clock_epoch_ = 0;
  bool is_disk_lost_ = false;
  bool is_spare_used_ = false;
};

uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(LogSimulationTest, KeepsAcknowledgedOutcomesUnderFaults) {
  const uint64_t first_seed = GetEnvironmentNumber("METACOMM_FIRST_SEED", 0);
  const uint64_t seed_count = GetEnvironmentNumber("METACOMM_SEED_COUNT", 200);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    EXPECT_NO_THROW(Simulation(seed).Run());
  }
}

}  // namespace
}  // namespace metacomm
