// Runs the elections and the log together, at several sites and under seeded faults of whole sites and of the
// links between them (docs/internals/replica-sites.md). METACOMM_SEED_COUNT and METACOMM_FIRST_SEED select
// other seeds than the default ones.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/text.h"
#include "launcher/takeover/leadership.h"
#include "result_log/reader/log_view.h"
#include "result_log/reader/result_reader.h"
#include "testing/simulated_log_cluster.h"
#include "testing/test_batches.h"

namespace metacomm {
namespace {

constexpr Duration kHolderTimeout = 3s, kSiteTimeout = 20s;
// For an election and a change of the voters.
constexpr Duration kRecoveryTime = 5 * kHolderTimeout;
constexpr uint64_t kSimulatedUnitCount = 1'000'000;
// Holder I is at site I % site count.
constexpr std::array<size_t, 6> kHolderNodes = {SimulatedLogCluster::kMasterNode, 0, 1, 4, 5, 6};
constexpr HolderIndex kSimulatedHolderCount = kHolderNodes.size();

enum class DiskFate : uint8_t { kIntact, kOld, kEmpty };

// Each holder has an agent, which runs a master or a replica as its Leadership says.
class SiteSimulation {
 public:
  SiteSimulation(uint64_t seed, SiteIndex site_count)
      : random_(seed), cluster_(seed), site_count_(site_count) {
    std::map<HolderIndex, SiteIndex> sites;
    for (HolderIndex index = 0; index < kSimulatedHolderCount; ++index) sites[index] = GetSite(index);
    ReplicationOptions& options = cluster_.replication_options;
    options.replica_count = kSimulatedHolderCount - 1;
    options.sites = HolderSites(sites);
    options.holder_timeout = kHolderTimeout;
    options.has_takeover = true;
    cluster_.log_options.keep_discarded_records = [this](uint64_t) { ++discard_count; };
    for (HolderIndex index = 0; index < kSimulatedHolderCount; ++index) StartAgent(index);
    RunFor(kRecoveryTime);
  }

  uint64_t Draw(uint64_t limit) { return random_() % limit; }
  SiteIndex GetSite(HolderIndex index) const { return index % site_count_; }
  HolderIndex master_index() const { return master_index_; }  // Of the latest acknowledgement.
  SiteIndex GetMasterSite() const { return GetSite(master_index_); }
  SimulatedLogCluster::Node& GetNode(HolderIndex index) { return cluster_.GetNode(kHolderNodes.at(index)); }
  Leadership& GetLeadership(HolderIndex index) { return agents_.at(index).leadership.value(); }
  HolderSet GetHolderSet() { return GetNode(master_index_).master->state().holder_set; }

  void RunFor(Duration duration) {
    for (const TimePoint end = cluster_.now + duration; cluster_.now < end && !testing::Test::HasFailure();) {
      cluster_.AdvanceTime(Leadership::kReportInterval);
      for (HolderIndex index = 0; index < kSimulatedHolderCount; ++index) RunAgent(index);
      if (std::getenv("METACOMM_TRACE") != nullptr) PrintHolders();
      // Often too few to deliver every frame, so that a fault finds some in flight.
      for (uint64_t count = Draw(60); count > 0; --count) {
        for (const size_t node : kHolderNodes) {
          if (Draw(4) != 0) cluster_.RunStep(node);
        }
      }
    }
  }

  // Returns whether a result that is submitted from now on is acknowledged within `timeout`.
  bool SavesWithin(Duration timeout) {
    const uint64_t first_unit = next_unit_;
    const auto has_saved = [&] { return acknowledged_.lower_bound(first_unit) != acknowledged_.end(); };
    for (const TimePoint end = cluster_.now + timeout;
         cluster_.now < end && !has_saved() && !testing::Test::HasFailure();)
      RunFor(Leadership::kReportInterval);
    return has_saved();
  }

  void KillHost(HolderIndex index, DiskFate fate = DiskFate::kIntact) {
    cluster_.StopProcess(kHolderNodes.at(index));
    agents_[index].leadership.reset();
    agents_[index].unelected_deadline = {};
    SimulatedLogCluster::Node& node = GetNode(index);
    node.disk.LosePower();
    node.memory = {};
    if (fate == DiskFate::kIntact) return;
    destroyed_site_ = GetSite(index);
    node.disk.CopyFrom(fate == DiskFate::kOld ? backups_[index] : SimulatedFileSystem(), true);
  }
  void KillSite(SiteIndex site, DiskFate fate = DiskFate::kIntact) {
    for (HolderIndex index = site; index < kSimulatedHolderCount; index += site_count_) KillHost(index, fate);
  }
  void KillProcess(HolderIndex index) { cluster_.StopProcess(kHolderNodes.at(index)); }
  void BackUpDisks() {
    for (HolderIndex index = 0; index < kSimulatedHolderCount; ++index)
      backups_[index].CopyFrom(GetNode(index).disk, true);
  }
  void CutOneWay(SiteIndex source, SiteIndex destination) {
    for (HolderIndex from = source; from < kSimulatedHolderCount; from += site_count_) {
      for (HolderIndex to = destination; to < kSimulatedHolderCount; to += site_count_)
        cluster_.cuts.emplace(kHolderNodes.at(from), kHolderNodes.at(to));
    }
  }
  void CutLink(SiteIndex first, SiteIndex second) {
    CutOneWay(first, second);
    CutOneWay(second, first);
  }
  void IsolateSite(SiteIndex site) {
    for (SiteIndex other = 0; other < site_count_; ++other) {
      if (other != site) CutLink(site, other);
    }
  }
  // The log must be safe whoever starts a master.
  void StartUnelectedMaster(HolderIndex index) {
    if (!agents_[index].leadership) return;
    agents_[index].unelected_deadline = cluster_.now + 100ms * Draw(40);
    StartMaster(index);
  }
  void Heal() {
    cluster_.cuts.clear();
    for (HolderIndex index = 0; index < kSimulatedHolderCount; ++index) {
      if (!agents_[index].leadership) StartAgent(index);
    }
  }
  void QueueCommand(HolderIndex index, SteeringCommand::Kind kind) {
    LogDirectory(GetNode(index).disk, "log").QueueCommand({.kind = kind, .id = ++command_id_});
  }
  SteeringState ReadSteering(HolderIndex index) {
    return LogDirectory(GetNode(index).disk, "log").ReadCommittedSteering();
  }

  // The user accepts the loss of what the holder lacks.
  void RequestTakeover(HolderIndex index) {
    const RangeSet units = ResultReader(GetNode(index).disk, "log").state().saved_units;
    std::erase_if(acknowledged_, [&](const auto& entry) { return !units.Contains(entry.first); });
    ++takeover_count_;
    LogDirectory(GetNode(index).disk, "log").CreateTakeoverRequest();
  }

  // Requires a master, a valid vote wherever one belongs, and every acknowledged result at the origin too.
  void CheckRecovery(Duration timeout) {
    ASSERT_TRUE(SavesWithin(timeout));
    RunFor(kRecoveryTime);
    ASSERT_TRUE(SavesWithin(timeout));
    is_submitting_ = false;
    RunFor(kRecoveryTime);
    ASSERT_TRUE(GetNode(master_index_).master);
    const HolderSet holder_set = GetHolderSet();
    ASSERT_EQ(holder_set.voters.size(), kVoterCount);
    EXPECT_EQ(cluster_.replication_options.sites.CountSites(holder_set.voters), site_count_ == 3 ? 3U : 1U);
    for (const auto& [index, token] : holder_set.voters) {
      EXPECT_EQ(token, GetNode(index).memory.token);
      CheckResults(index);
    }
    CheckResults(kOriginHolder);
    is_submitting_ = true;
    destroyed_site_.reset();
  }

  int discard_count = 0;  // Of the times that a holder has discarded saved records.

 private:
  struct Agent {
    std::optional<Leadership> leadership;
    uint8_t commit_count = 0;
    TimePoint unelected_deadline;
    std::multimap<uint64_t, std::pair<uint64_t, uint64_t>>
        pending_results;  // Unit and checksum, by sequence.
  };

  // The phase, epoch and synced position of each.
  void PrintHolders() const {
    std::cout << ToSeconds(cluster_.now.time_since_epoch());
    for (const Agent& agent : agents_) {
      const HolderReport report = agent.leadership ? agent.leadership->report() : HolderReport();
      std::cout << ' ' << static_cast<int>(report.phase) << '/' << report.epoch << '/'
                << report.synced_position;
    }
    std::cout << '\n';
  }

  void StartAgent(HolderIndex index) {
    SiteTakeoverRules rules{cluster_.replication_options.sites, kSiteTimeout};
    if (!acknowledged_.empty()) rules.previous_master_index = master_index_;
    agents_[index].leadership.emplace(HolderReport{index, ++start_time_, 1}, kSimulatedHolderCount,
                                      kHolderTimeout, cluster_.now, rules);
    if (index == kOriginHolder && acknowledged_.empty())
      LogDirectory(GetNode(index).disk, "log").CreateLatestMarker();
  }

  void StartMaster(HolderIndex index) {
    agents_[index].commit_count = 0;
    agents_[index].pending_results.clear();
    cluster_.replication_options.minimum_epoch = 1 + cluster_.now.time_since_epoch() / 1ms;
    cluster_.replication_options.takes_over = LogDirectory(GetNode(index).disk, "log").HasTakeoverRequest();
    cluster_.StartMaster(kHolderNodes.at(index),
                         [this, index](uint64_t sequence, CommitPoint) { HandleCommit(index, sequence); });
  }

  void RunAgent(HolderIndex index) {
    Agent& agent = agents_[index];
    SimulatedLogCluster::Node& node = GetNode(index);
    if (!agent.leadership) return;
    Leadership& leadership = *agent.leadership;
    if (const std::optional<Error> error = std::exchange(node.error, std::nullopt)) {
      ASSERT_EQ(error->code(), ErrorCode::kFenced) << "holder " << index << ": " << error->what();
      leadership.HandleMasterExit(MasterExit::kOrdinary, MasterFault::kFenced, "");
    }
    leadership.SetProcessState(node.memory, node.master && leadership.IsMaster() ? agent.commit_count : 0,
                               false);
    leadership.SetTakeoverRequest(LogDirectory(node.disk, "log").HasTakeoverRequest());
    leadership.AdvanceTime(cluster_.now);
    if (leadership.IsMaster() && !node.master) StartMaster(index);
    if (!leadership.IsMaster() && !node.replica && cluster_.now >= agent.unelected_deadline &&
        leadership.report().phase != HolderPhase::kUndecided)
      cluster_.StartReplica(kHolderNodes.at(index));
    if (node.master && node.master->IsReady() && is_submitting_ &&
        cluster_.now.time_since_epoch() % 300ms == 0s)
      SubmitResult(index);
    const bool is_remote_report_due =
        cluster_.now.time_since_epoch() % Leadership::kRemoteReportInterval == 0s;
    for (HolderIndex other = 0; other < kSimulatedHolderCount; ++other) {
      if (other != index && agents_[other].leadership &&
          (is_remote_report_due || GetSite(other) == GetSite(index)) &&
          !cluster_.cuts.contains({kHolderNodes.at(index), kHolderNodes.at(other)}))
        agents_[other].leadership->HandleReport(leadership.report());
    }
  }

  // Every fourth is another execution of a recent unit, which must not replace an acknowledged one.
  void SubmitResult(HolderIndex index) {
    ResultLog& log = *GetNode(index).master;
    AppendTestJob(log, kSimulatedUnitCount);
    const uint64_t unit_id = next_unit_ > 20 && Draw(4) == 0 ? next_unit_ - 1 - Draw(20) : next_unit_++;
    const ResultBatch batch = MakeTestBatch(RangeSet::Of(unit_id), ++start_time_, 20, false);
    const ResultLog::AppendOutcome outcome = AppendTestBatch(log, batch);
    if (outcome.new_units.empty()) return;
    batch.ForEachResult([&](uint64_t, ByteView result) {
      agents_[index].pending_results.emplace(outcome.sequence, std::pair(unit_id, ComputeChecksum(result)));
    });
  }

  void HandleCommit(HolderIndex index, uint64_t sequence) {
    Agent& agent = agents_[index];
    agent.commit_count = agent.commit_count % 255 + 1;
    auto& pending = agent.pending_results;
    while (!pending.empty() && pending.begin()->first <= sequence) {
      const auto [unit_id, checksum] = pending.extract(pending.begin()).mapped();
      if (GetNode(index).master->state().takeover_count < takeover_count_) continue;
      EXPECT_TRUE(acknowledged_.emplace(unit_id, checksum).second) << "unit " << unit_id << " was replaced";
      master_index_ = index;
      if (site_count_ == 3 && Draw(16) == 0) CheckTwoSitesHaveSynced(unit_id);
    }
  }

  // A site that was destroyed since its acknowledgement may have been one of the two.
  void CheckTwoSitesHaveSynced(uint64_t unit_id) {
    std::set<SiteIndex> sites;
    for (HolderIndex index = 0; index < kSimulatedHolderCount; ++index) {
      if (destroyed_site_ == GetSite(index)) {
        sites.insert(GetSite(index));
      } else if (!LogDirectory(GetNode(index).disk, "log").OpenSegments().segments().empty()) {
        SimulatedFileSystem disk = CopyDurableRecords(GetNode(index).disk);
        if (LogView(LogDirectory(disk, "log"), false).state().saved_units.Contains(unit_id))
          sites.insert(GetSite(index));
      }
    }
    EXPECT_GE(sites.size(), 2U) << "unit " << unit_id;
  }

  void CheckResults(HolderIndex index) {
    std::map<uint64_t, uint64_t> results;
    ResultReader reader(GetNode(index).disk, "log");
    reader.ScanResults(reader.state().saved_units, [&](uint64_t unit_id, const StoredResult& result) {
      results[unit_id] = ComputeChecksum(result.bytes);
    });
    EXPECT_TRUE(std::ranges::includes(results, acknowledged_)) << "holder " << index << " lacks results";
  }

  std::mt19937_64 random_;
  SimulatedLogCluster cluster_;
  const SiteIndex site_count_;
  std::array<Agent, kSimulatedHolderCount> agents_;
  std::array<SimulatedFileSystem, kSimulatedHolderCount> backups_;
  std::map<uint64_t, uint64_t> acknowledged_;  // Checksums by unit.
  HolderIndex master_index_ = kOriginHolder;
  std::optional<SiteIndex> destroyed_site_;  // Until it has caught up.
  uint64_t takeover_count_ = 0;              // The acknowledgements of an earlier lineage do not count.
  uint64_t next_unit_ = 0, start_time_ = 0, command_id_ = 0;
  bool is_submitting_ = true;
};

void ForEachSeed(SiteIndex site_count, uint64_t default_count,
                 const std::function<void(SiteSimulation&)>& run) {
  const auto get_number = [](const char* name) {
    return ParseNumber<uint64_t>(GetEnvironmentVariable(name));
  };
  const uint64_t first_seed = get_number("METACOMM_FIRST_SEED").value_or(0);
  const uint64_t end_seed = first_seed + get_number("METACOMM_SEED_COUNT").value_or(default_count);
  for (uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    SiteSimulation simulation(seed, site_count);
    ASSERT_TRUE(simulation.SavesWithin(kRecoveryTime));
    run(simulation);
  }
}

TEST(SiteSimulationTest, SavesWhileEachSiteIsDestroyedInTurn) {
  ForEachSeed(3, 10, [](SiteSimulation& simulation) {
    for (int round = 0; round < 4; ++round) {
      const SiteIndex site = round == 0 ? 0 : simulation.Draw(3);
      const bool had_master = simulation.GetMasterSite() == site;
      simulation.BackUpDisks();
      simulation.RunFor(100ms * simulation.Draw(50));
      simulation.KillSite(site, static_cast<DiskFate>(simulation.Draw(3)));
      ASSERT_FALSE(had_master && simulation.SavesWithin(kSiteTimeout - kHolderTimeout));
      ASSERT_TRUE(simulation.SavesWithin(kRecoveryTime));
      const HolderIndex master = simulation.master_index();
      simulation.RunFor(kHolderTimeout * simulation.Draw(5));
      simulation.Heal();
      simulation.CheckRecovery(kHolderTimeout);
      EXPECT_EQ(simulation.master_index(), master) << "the site's return has moved the master";
    }
  });
}

TEST(SiteSimulationTest, LostHostMovesNoSite) {
  ForEachSeed(3, 10, [](SiteSimulation& simulation) {
    for (int round = 0; round < 3; ++round) {
      simulation.KillHost(simulation.Draw(2) == 0 ? simulation.master_index() : 1 + simulation.Draw(5));
      ASSERT_TRUE(simulation.SavesWithin(kRecoveryTime));
      simulation.RunFor(2 * kSiteTimeout);
      EXPECT_EQ(simulation.GetMasterSite(), 0);
      simulation.Heal();
      simulation.CheckRecovery(kHolderTimeout);
    }
  });
}

TEST(SiteSimulationTest, ShortCutSavesNothingAndMovesNoMaster) {
  ForEachSeed(3, 10, [](SiteSimulation& simulation) {
    simulation.IsolateSite(0);
    ASSERT_FALSE(simulation.SavesWithin(kSiteTimeout - 2 * kHolderTimeout));
    simulation.Heal();
    simulation.CheckRecovery(kRecoveryTime);
    EXPECT_EQ(simulation.master_index(), kOriginHolder);
  });
}

TEST(SiteSimulationTest, MasterStaysWhileItReachesOneOtherSite) {
  ForEachSeed(3, 10, [](SiteSimulation& simulation) {
    const SiteIndex site = 1 + simulation.Draw(2);
    if (simulation.Draw(3) != 0) simulation.CutOneWay(0, site);
    if (simulation.Draw(3) != 0) simulation.CutOneWay(site, 0);
    for (int round = 0; round < 20; ++round) {
      simulation.RunFor(kHolderTimeout);
      ASSERT_TRUE(simulation.SavesWithin(kHolderTimeout));
      ASSERT_EQ(simulation.master_index(), kOriginHolder);
    }
    simulation.Heal();
    simulation.CheckRecovery(kHolderTimeout);
  });
}

TEST(SiteSimulationTest, ReplacesAMasterThatOnlySendsOrOnlyReceives) {
  ForEachSeed(3, 10, [](SiteSimulation& simulation) {
    const bool sends = simulation.Draw(2) == 0;
    for (const SiteIndex site : {1, 2}) sends ? simulation.CutOneWay(site, 0) : simulation.CutOneWay(0, site);
    ASSERT_TRUE(simulation.SavesWithin(kSiteTimeout + kRecoveryTime));
    EXPECT_NE(simulation.GetMasterSite(), 0);
    simulation.Heal();
    simulation.CheckRecovery(kRecoveryTime);
  });
}

TEST(SiteSimulationTest, RebootedVoterCountsOnlyOnceTheAbsentSiteHasReturned) {
  ForEachSeed(3, 10, [](SiteSimulation& simulation) {
    simulation.KillSite(0);
    ASSERT_TRUE(simulation.SavesWithin(kSiteTimeout + kRecoveryTime));
    simulation.KillSite(3 - simulation.GetMasterSite(), DiskFate::kEmpty);
    simulation.IsolateSite(0);
    simulation.Heal();
    simulation.IsolateSite(0);
    ASSERT_FALSE(simulation.SavesWithin(2 * kSiteTimeout));
    simulation.Heal();
    simulation.CheckRecovery(kSiteTimeout + kRecoveryTime);
  });
}

TEST(SiteSimulationTest, CommandOnTheMinoritySideWaitsForTheCutToEnd) {
  ForEachSeed(3, 10, [](SiteSimulation& simulation) {
    simulation.IsolateSite(2);
    simulation.QueueCommand(2, SteeringCommand::Kind::kCancel);
    simulation.RunFor(2 * kSiteTimeout);
    for (const HolderIndex index : {0, 1, 2}) EXPECT_FALSE(simulation.ReadSteering(index).is_cancelled);
    simulation.Heal();
    simulation.RunFor(kRecoveryTime);
    for (const HolderIndex index : {0, 1, 2}) EXPECT_TRUE(simulation.ReadSteering(index).is_cancelled);
  });
}

TEST(SiteSimulationTest, KeepsAcknowledgedResultsUnderRandomFaults) {
  ForEachSeed(3, 20, [](SiteSimulation& simulation) {
    for (int round = 0; round < 3 && !testing::Test::HasFailure(); ++round) {
      const SiteIndex destroyed_site = simulation.Draw(3);
      simulation.BackUpDisks();
      for (int count = 0; count < 8; ++count) {
        const SiteIndex site = simulation.Draw(3), other_site = (site + 1 + simulation.Draw(2)) % 3;
        const HolderIndex index = simulation.Draw(kSimulatedHolderCount);
        const std::array<std::function<void()>, 8> faults = {
            [&] {
              simulation.KillSite(site,
                                  static_cast<DiskFate>(site == destroyed_site ? simulation.Draw(3) : 0));
            },
            [&] { simulation.KillHost(index); },
            [&] { simulation.KillProcess(index); },
            [&] { simulation.CutOneWay(site, other_site); },
            [&] { simulation.IsolateSite(site); },
            [&] { simulation.StartUnelectedMaster(index); },
            [&] { simulation.Heal(); },
            [&] { simulation.Heal(); }};
        faults.at(simulation.Draw(faults.size()))();
        simulation.RunFor(100ms * simulation.Draw(simulation.Draw(2) == 0 ? 10 : 300));
      }
      simulation.Heal();
      simulation.CheckRecovery(10 * kSiteTimeout);
      EXPECT_EQ(simulation.discard_count, 0);
    }
  });
}

TEST(SiteSimulationTest, DrainedSiteHandsTheMasterOverWithoutATimeout) {
  for (const SiteIndex site_count : {2, 3}) {
    ForEachSeed(site_count, 5, [](SiteSimulation& simulation) {
      for (HolderIndex index = 0; index < kSimulatedHolderCount; ++index)
        simulation.GetLeadership(index).SetDrainedSites({0});
      simulation.RunFor(1s);
      ASSERT_TRUE(simulation.SavesWithin(kHolderTimeout));
      EXPECT_NE(simulation.GetMasterSite(), 0);
      simulation.CheckRecovery(kHolderTimeout);
      simulation.KillSite(0);
      EXPECT_TRUE(simulation.SavesWithin(kHolderTimeout));
      EXPECT_EQ(simulation.discard_count, 0);
    });
  }
}

TEST(SiteSimulationTest, SlowDiskHandsTheMasterOverInsideItsSiteFirst) {
  ForEachSeed(3, 5, [](SiteSimulation& simulation) {
    simulation.GetLeadership(0).SetSyncDuration(3s);
    simulation.RunFor(3 * kHolderTimeout);
    ASSERT_TRUE(simulation.SavesWithin(kHolderTimeout));
    ASSERT_EQ(simulation.master_index(), 3U);
    simulation.GetLeadership(3).SetSyncDuration(3s);
    simulation.RunFor(kSiteTimeout - kHolderTimeout);
    ASSERT_EQ(simulation.master_index(), 3U);
    simulation.RunFor(kRecoveryTime);
    EXPECT_NE(simulation.GetMasterSite(), 0);
    simulation.CheckRecovery(kHolderTimeout);
  });
}

TEST(SiteSimulationTest, FollowingSiteNeitherDelaysNorReplacesTheMaster) {
  ForEachSeed(2, 5, [](SiteSimulation& simulation) {
    simulation.IsolateSite(1);
    ASSERT_TRUE(simulation.SavesWithin(kHolderTimeout));
    simulation.KillHost(0);
    ASSERT_TRUE(simulation.SavesWithin(kRecoveryTime));
    simulation.Heal();
    simulation.CheckRecovery(kHolderTimeout);
    simulation.KillSite(0);
    ASSERT_FALSE(simulation.SavesWithin(3 * kSiteTimeout));
    simulation.Heal();
    simulation.CheckRecovery(kSiteTimeout);
    EXPECT_EQ(simulation.GetMasterSite(), 0);
  });
}

TEST(SiteSimulationTest, FollowingSiteRunsTheMasterIfNoRebootedVoterCan) {
  ForEachSeed(2, 5, [](SiteSimulation& simulation) {
    for (HolderIndex index = 0; index < kSimulatedHolderCount; ++index)
      simulation.GetLeadership(index).SetDrainedSites({0});
    simulation.RunFor(1s);
    simulation.CheckRecovery(kHolderTimeout);
    ASSERT_EQ(simulation.GetMasterSite(), 1);
    simulation.KillSite(1);
    simulation.Heal();
    for (HolderIndex index = 1; index < kSimulatedHolderCount; index += 2)
      simulation.GetLeadership(index).SetIneligibility("the master's files have not arrived yet");
    simulation.CheckRecovery(3 * kSiteTimeout);
    EXPECT_EQ(simulation.GetMasterSite(), 0);
    EXPECT_EQ(simulation.discard_count, 0);
  });
}

TEST(SiteSimulationTest, TakeoverBeginsALineageThatTheReturningSiteAdopts) {
  ForEachSeed(2, 30, [](SiteSimulation& simulation) {
    for (int round = 0; round < 2 && !testing::Test::HasFailure(); ++round) {
      const SiteIndex old_site = simulation.GetMasterSite(), new_site = 1 - old_site;
      const int discard_count = simulation.discard_count;
      simulation.IsolateSite(old_site);
      simulation.RunFor(2 * kHolderTimeout);
      simulation.RequestTakeover(new_site);
      ASSERT_TRUE(simulation.SavesWithin(kRecoveryTime));
      ASSERT_EQ(simulation.GetMasterSite(), new_site);
      // The old site goes on with its epoch, goes on with a later one than the new site's, or is down.
      if (simulation.Draw(2) == 0) simulation.KillHost(old_site);
      if (simulation.Draw(3) == 0) simulation.KillSite(old_site);
      simulation.RunFor(kHolderTimeout * simulation.Draw(8));
      simulation.Heal();
      simulation.CheckRecovery(3 * kSiteTimeout);
      EXPECT_GT(simulation.discard_count, discard_count);
    }
  });
}

}  // namespace
}  // namespace metacomm
