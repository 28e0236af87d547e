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
      : random_(seed), cluster_(seed), replica_count_(Draw(4) == 0 ? Draw(2) : 2 + Draw(2)) {
    cluster_.replication_options.replica_count = replica_count_;
    cluster_.log_options.segment_size = 200 << Draw(8);
    cluster_.log_options.snapshot_interval = 4096 << Draw(6);
    cluster_.replication_options.holder_timeout = 800ms;
    // Steps that are smaller than a segment let the scrubber store what it has checked.
    if (seed % 4 >= 2) cluster_.log_options.read_size = 300;
    // Odd seeds scrub while they append.
    if (seed % 2 == 1) {
      cluster_.replication_options.unscrubbed_size = 2000;
      cluster_.replication_options.unscrubbed_rate = 0;
    }
    fault_interval_ = 20 << Draw(4);
  }

  void Run() {
    for (int step = 0; step < kFaultStepCount && !testing::Test::HasFailure(); ++step) {
      if (Draw(fault_interval_) == 0) InjectFault();
      if (Draw(30) == 0) StartProcess(DrawNode());
      if (Draw(40) == 0) cluster_.AdvanceTime(200ms);
      if (Draw(20) == 0) AppendSomething();
      if (Draw(100) == 0) CheckReader(DrawNode());
      if (Draw(400) == 0) Heal();
      if (Draw(1000) == 0) RollBackOnlyWitness();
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

  bool IsInJob(size_t index) const {
    return index != Cluster::kSpareMasterNode && Cluster::kHolderIndexes[index] <= replica_count_;
  }

  size_t DrawNode() {
    const size_t index = Draw(Cluster::kSpareReplicaNode + 1);
    const bool exists =
        index == Cluster::kSpareMasterNode ? replica_count_ > 0 && Draw(8) == 0 : IsInJob(index);
    return exists ? index : Cluster::kMasterNode;
  }

  ResultLog* GetReadyMaster(size_t index) {
    const Cluster::Node& node = cluster_.GetNode(index);
    return node.master && !node.is_paused && node.master->IsReady() ? node.master.get() : nullptr;
  }

  void StartProcess(size_t index) {
    Cluster::Node& node = cluster_.GetNode(index);
    node.is_paused = node.is_isolated = false;
    // Any holder may be elected at any time, also while another master runs.
    bool has_master = false;
    for (size_t other = 0; other < Cluster::kNodeCount; ++other)
      has_master |= cluster_.GetNode(other).master != nullptr;
    const bool is_elected = replica_count_ == 0 || Draw(has_master ? 20 : 2) == 0;
    if (node.master ? replica_count_ == 0 || Draw(8) != 0 : node.replica && !is_elected) return;
    if (index == Cluster::kSpareMasterNode) {
      // Another origin lacks the first one's disk, so this counts as the one tolerated disk loss.
      if (is_disk_lost_) return;
      is_spare_used_ = true;
    }
    node.disk.ClearFailures();
    if (Draw(8) == 0) node.disk.ScheduleFailures(Draw(30));
    is_elected ? StartMaster(index) : cluster_.StartReplica(index);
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
    if (error && error->code() != ErrorCode::kSystem && error->code() != ErrorCode::kDiskFull &&
        error->code() != ErrorCode::kFenced) {
      FAIL() << "node " << index << ": " << error->what();
    }
    ResultLog* master = GetReadyMaster(index);
    if (master == nullptr || std::exchange(clients_[index].is_checked, true)) return;
    const RangeSet lost_units = clients_[index]
                                    .required_units.Subtract(master->state().saved_units)
                                    .Subtract(master->state().failed_units);
    ASSERT_TRUE(lost_units.empty()) << "lost units " << FormatUnitIds(lost_units);
    ASSERT_TRUE(master->Contains(clients_[index].required_point));
    if (master->epoch() > latest_history_.GetEpochAt(UINT64_MAX))
      latest_history_ = {master->state().epochs, UINT64_MAX};
  }

  void AppendSomething() {
    for (size_t index = 0; index < Cluster::kNodeCount; ++index) {
      if (GetReadyMaster(index) != nullptr) AppendRecord(index);
    }
  }

  void AppendRecord(size_t index) {
    ResultLog* master = GetReadyMaster(index);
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
    const bool is_compressed = Draw(2) == 0;
    const size_t large_size = is_compressed && units.size() < kUnitCount ? kMaxLogBlockSize + 500 : 5000;
    ResultBatch batch =
        MakeTestBatch(units, ++execution_, Draw(20) == 0 ? large_size : Draw(100), Draw(2) == 0);
    if (is_compressed && Draw(4) != 0) batch = SmoothPayload(batch);
    const auto outcome = AppendTestBatch(*GetReadyMaster(index), batch, is_compressed);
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
    EXPECT_TRUE(point.epoch > latest_history_.GetEpochAt(UINT64_MAX) || latest_history_.Contains(point))
        << "a master acknowledged what its successor lacks";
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
    SimulatedFileSystem disk = CopyDurableRecords(cluster_.GetNode(index).disk);
    return HasUnits(disk, units);
  }

  void CheckDurability(size_t index, const RangeSet& units) {
    EXPECT_TRUE(HasUnits(cluster_.GetNode(index).disk, units)) << "a reader misses acknowledged units";
    SimulatedFileSystem disk;
    disk.CopyFrom(cluster_.GetNode(index).disk, true);
    disk.LosePower(true);
    EXPECT_TRUE(HasUnits(disk, units)) << "acknowledged before the local sync";
    size_t copy_count = 0;
    for (size_t other = 0; other < Cluster::kNodeCount; ++other) {
      if (IsInJob(other) || is_spare_used_) copy_count += HasUnitsAfterPowerLoss(other, units) ? 1 : 0;
    }
    EXPECT_TRUE(replica_count_ == 0 || copy_count >= 2) << "acknowledged before any replica's sync";
  }

  // What a reader sees on any disk at any time counts as acknowledged.
  void CheckReader(size_t index) {
    try {
      for (const auto& [unit_id, outcome] : ReadOutcomes(cluster_.GetNode(index).disk))
        RecordOutcome(unit_id, outcome);
    } catch (const Error& error) {
      EXPECT_TRUE(error.code() == ErrorCode::kNotFound || is_disk_lost_ ||
                  (error.code() == ErrorCode::kCorruption && unverified_disks_.contains(index)) ||
                  index == Cluster::kSpareMasterNode)
          << error.what();
    }
  }

  void InjectFault() {
    const size_t index = DrawNode();
    Cluster::Node& node = cluster_.GetNode(index);
    const auto kind = Draw(11);
    Trace("fault " + std::to_string(kind), index);
    switch (kind) {
      case 0:
        return cluster_.StopProcess(index);
      case 1:
        return LosePower(index);
      case 2:
        for (size_t other = 0; other < Cluster::kNodeCount && Draw(8) != 0; ++other) LosePower(other);
        return;
      case 3:
        node.is_paused = node.IsRunning();
        return;
      case 4:
        return cluster_.ResetConnection(index, DrawNode());
      case 5:
        return node.disk.ScheduleFailures(Draw(10), Draw(2) == 0 ? 1 : UINT64_MAX);
      case 6:
        return node.disk.SetCapacity(node.disk.GetUsedSize() + Draw(500));
      case 7:
        if (!is_disk_lost_) backups_[index].CopyFrom(node.disk, true);
        return;
      case 8:
        node.is_isolated = true;
        return;
      default:
        // Two copies tolerate the loss of one, until Heal has restored it.
        if (replica_count_ > 0 && index != Cluster::kSpareMasterNode && !is_spare_used_ &&
            !std::exchange(is_disk_lost_, true))
          LoseDisk(index);
    }
  }

  // The order of events that a rollback needs to do harm: while the master is cut off, two other holders save
  // results, and one of those then returns to the old master with an earlier disk.
  void RollBackOnlyWitness() {
    Heal();
    if (replica_count_ != 2 || testing::Test::HasFailure()) return;
    const size_t old_master = master_index_, new_master = (old_master + 1) % 3,
                 witness = (old_master + 2) % 3;
    Trace("roll back the only witness", witness);
    backups_[witness].CopyFrom(cluster_.GetNode(witness).disk, true);
    cluster_.GetNode(old_master).is_isolated = true;
    StartMaster(new_master);
    cluster_.RunUntilIdle();
    RunStep(new_master);
    for (int count = 0; count < 10; ++count) AppendSomething();
    cluster_.RunUntilIdle();
    cluster_.GetNode(new_master).is_isolated = true;
    cluster_.StopProcess(witness);
    cluster_.GetNode(witness).disk.CopyFrom(backups_[witness], true);
    is_disk_lost_ = true;
    cluster_.ResetConnection(old_master, new_master);
    cluster_.GetNode(old_master).is_isolated = false;
    cluster_.StartReplica(witness);
    cluster_.RunUntilIdle();
  }

  void LosePower(size_t index) {
    cluster_.StopProcess(index);
    cluster_.GetNode(index).disk.LosePower();
    cluster_.GetNode(index).memory = {};
  }

  // The disk becomes empty, old or damaged, with or without a reboot.
  void LoseDisk(size_t index) {
    SimulatedFileSystem& disk = cluster_.GetNode(index).disk;
    const std::vector<std::string> names = disk.ListDirectory("log");
    if (Draw(2) == 0) cluster_.GetNode(index).memory = {};
    cluster_.StopProcess(index);
    Trace("lose disk", index);
    unverified_disks_.insert(index);
    disk.ClearFailures();
    if (Draw(3) == 0) return disk.CopyFrom(SimulatedFileSystem(), false);
    if (Draw(2) == 0 || names.empty()) return disk.CopyFrom(backups_[index], true);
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
    master_index_ = Draw(Cluster::kNodeCount);
    if (!IsInJob(master_index_)) master_index_ = Cluster::kMasterNode;
    for (size_t index = 0; index < Cluster::kNodeCount; ++index) {
      Cluster::Node& node = cluster_.GetNode(index);
      node.disk.ClearFailures();
      node.is_paused = node.is_isolated = false;
      if (node.IsRunning() && (node.master != nullptr) != (index == master_index_))
        cluster_.StopProcess(index);
    }
    // A running process may still have to report an earlier fault, or to notice that its disk has space.
    for (int round = 0; round < 16; ++round) {
      for (size_t index = 0; index < Cluster::kNodeCount; ++index) {
        if (!IsInJob(index) || cluster_.GetNode(index).IsRunning()) continue;
        index == master_index_ ? StartMaster(index) : cluster_.StartReplica(index);
      }
      cluster_.AdvanceTime(200ms);
      cluster_.RunUntilIdle();
      RunStep(master_index_);
    }
    ResultLog* master = GetReadyMaster(master_index_);
    ASSERT_TRUE(master != nullptr && master->IsVerified());
    ASSERT_EQ(master->GetUncommittedSize(), 0U);
    const HolderSet& holder_set = master->state().holder_set;
    ASSERT_EQ(holder_set.voters.size(), std::min<size_t>(replica_count_ + 1, kVoterCount));
    ASSERT_TRUE(holder_set.previous_voters.empty());
    for (size_t index = 0; index < Cluster::kNodeCount; ++index) {
      const HolderIndex holder = Cluster::kHolderIndexes[index];
      if (!IsInJob(index)) continue;
      const bool is_voter = holder_set.voters.contains(holder);
      ASSERT_EQ(holder_set.HasVoter(holder, cluster_.GetNode(index).memory.token), is_voter);
      if (is_voter || holder < kVoterCount) CheckDisk(index, *master);
    }
    is_disk_lost_ = is_spare_used_ = false;
  }

  void CheckDisk(size_t index, const ResultLog& master) {
    SCOPED_TRACE("node " + std::to_string(index));
    unverified_disks_.erase(index);
    SimulatedFileSystem& disk = cluster_.GetNode(index).disk;
    const VerificationReport report = VerifyLog(LogDirectory(disk, "log"));
    ASSERT_TRUE(report.damaged_ranges.empty()) << DescribeDamage(report.damaged_ranges[0]);
    ASSERT_TRUE(report.duplicate_units.empty());
    ASSERT_TRUE(report.is_snapshot_consistent);
    ASSERT_EQ(Serialize(report.state), Serialize(master.state()));
    const Outcomes outcomes = ReadOutcomes(disk);
    for (const auto& [unit_id, outcome] : acknowledged_) {
      ASSERT_TRUE(outcomes.contains(unit_id)) << "unit " << unit_id << " was lost";
      RecordOutcome(unit_id, outcomes.at(unit_id));
    }
  }

  void Finish() {
    AppendTestJob(*GetReadyMaster(master_index_), kUnitCount);
    AppendResults(master_index_, RangeSet(0, kUnitCount));
    cluster_.RunUntilIdle();
    Heal();
    EXPECT_EQ(acknowledged_.size(), kUnitCount);
  }

  std::mt19937_64 random_;
  Cluster cluster_;
  size_t replica_count_;
  size_t master_index_ = Cluster::kMasterNode;  // After the latest Heal.
  uint64_t fault_interval_ = 0;
  std::array<Client, Cluster::kNodeCount> clients_;
  std::array<SimulatedFileSystem, Cluster::kNodeCount> backups_;
  std::set<size_t> unverified_disks_;  // Since LoseDisk. No master repairs a spare that it does not need.
  Outcomes acknowledged_;
  CommitPoint latest_point_;
  LogHistory latest_history_;  // Of the ready master with the highest epoch.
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
