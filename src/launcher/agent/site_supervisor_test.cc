#include "launcher/agent/site_supervisor.h"

#include <gmock/gmock.h>

#include <random>

namespace metacomm {
namespace {

using enum AgentStartOutcome;

// The hosts of one site. The first kSupervisorCount have a gateway, and so a SiteSupervisor.
class SimulatedSite {
 public:
  static constexpr uint32_t kHostCount = 40, kSupervisorCount = 3;

  struct Host {
    bool is_up = true, is_frozen = false, has_agent = false, has_end_record = false;
    std::optional<SiteSupervisor> supervisor;
    std::multimap<TimePoint, uint32_t> starts;  // By the time of their outcome.
  };

  explicit SimulatedSite(uint64_t seed) : random_(seed) {
    for (uint32_t id = 1; id <= kHostCount; ++id) StartAgent(id);
  }

  void StopAgent(uint32_t id) {
    hosts[id].has_agent = false;
    hosts[id].supervisor.reset();
    hosts[id].starts.clear();
  }

  RangeSet ListConnectedAgents() const {
    RangeSet ids;
    for (const auto& [id, host] : hosts) {
      if (host.has_agent && !host.is_frozen) ids.Insert(id);
    }
    return ids;
  }

  void AdvanceTime(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1s) {
      for (uint32_t id = 1; id <= kSupervisorCount; ++id) {
        if (hosts[id].supervisor && !hosts[id].is_frozen) RunSupervisor(id);
      }
    }
  }

  std::map<uint32_t, Host> hosts;
  std::map<uint32_t, uint64_t> start_counts;  // By supervisor.
  bool rejects_keys = false;
  uint32_t survey_loss_percentage = 0;

 private:
  void StartAgent(uint32_t id) {
    if (std::exchange(hosts[id].has_agent, true) || id > kSupervisorCount) return;
    hosts[id].supervisor.emplace(id).SetAgents({1, kHostCount + 1}, {1, kSupervisorCount + 1}, now_);
  }

  AgentStartOutcome ExecuteStart(uint32_t id) {
    if (!hosts[id].is_up || hosts[id].is_frozen) return kFailed;
    if (rejects_keys) return kRejected;
    if (hosts[id].has_end_record) return kLaunchEnded;
    StartAgent(id);
    return kRunning;
  }

  void RunSupervisor(uint32_t id) {
    Host& host = hosts[id];
    while (!host.starts.empty() && host.starts.begin()->first <= now_) {
      const uint32_t target = host.starts.extract(host.starts.begin()).mapped();
      host.supervisor->HandleStartOutcome(target, ExecuteStart(target), now_);
    }
    if (random_() % 100 >= survey_loss_percentage) host.supervisor->HandleSurvey(ListConnectedAgents(), now_);
    for (const uint32_t target : host.supervisor->BeginStarts(now_)) {
      EXPECT_NE(target, id);
      EXPECT_TRUE(
          std::ranges::none_of(host.starts, [&](const auto& start) { return start.second == target; }));
      host.starts.emplace(now_ + (hosts[target].is_up ? random_() % 3 : 15) * 1s, target);
      ++start_counts[id];
    }
  }

  std::mt19937_64 random_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST(SiteSupervisorTest, StartsNothingWhileEveryAgentIsConnected) {
  SimulatedSite site(1);
  site.survey_loss_percentage = 50;
  site.AdvanceTime(1h);
  EXPECT_THAT(site.start_counts, testing::IsEmpty());
}

TEST(SiteSupervisorTest, OnlyTheFirstLiveSupervisorActs) {
  SimulatedSite site(1);
  site.StopAgent(20);
  site.AdvanceTime(10s);
  EXPECT_THAT(site.start_counts, testing::ElementsAre(std::pair(1, 1)));

  site.hosts[1].is_up = false;
  for (const uint32_t id : {1, 20}) site.StopAgent(id);
  site.AdvanceTime(1min);
  EXPECT_TRUE(site.hosts[20].has_agent);
  EXPECT_FALSE(site.start_counts.contains(3));
}

TEST(SiteSupervisorTest, RejectedKeyIsTriedRarely) {
  SimulatedSite site(1);
  site.rejects_keys = true;
  for (uint32_t id = 10; id < 30; ++id) site.StopAgent(id);
  site.AdvanceTime(1h);
  EXPECT_LE(site.start_counts[1], 10);
  site.rejects_keys = false;
  site.AdvanceTime(20min);
  EXPECT_EQ(site.ListConnectedAgents().size(), SimulatedSite::kHostCount);
}

TEST(SiteSupervisorTest, SiteRecoversFromSeededFaultsAndIsNotRevivedAfterTheEnd) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    SimulatedSite site(seed);
    site.survey_loss_percentage = random() % 40;
    // It may be frozen, but keeps its agent.
    const uint32_t survivor = 1 + random() % SimulatedSite::kSupervisorCount;
    for (int step = 0; step < 100; ++step) {
      const uint32_t id =
          1 + random() % (random() % 2 == 0 ? SimulatedSite::kSupervisorCount : SimulatedSite::kHostCount);
      SimulatedSite::Host& host = site.hosts[id];
      host.is_frozen = random() % 4 == 0;
      if (id != survivor && !host.is_frozen) {
        host.is_up = random() % 2 == 0;
        site.StopAgent(id);
      }
      site.AdvanceTime(1s * (random() % 10));
    }
    // One supervisor's host and a tenth of the others stay down.
    RangeSet expected_ids;
    for (auto& [id, host] : site.hosts) {
      host.is_frozen = false;
      host.is_up = id != survivor % SimulatedSite::kSupervisorCount + 1 && id % 10 != 0;
      host.is_up ? expected_ids.Insert(id) : site.StopAgent(id);
    }
    site.AdvanceTime(2min);
    ASSERT_EQ(site.ListConnectedAgents(), expected_ids);

    // The survivor misses the end of the job.
    for (auto& [id, host] : site.hosts) {
      host.has_end_record = id != survivor;
      if (id != survivor) site.StopAgent(id);
    }
    site.AdvanceTime(2min);
    ASSERT_TRUE(site.hosts[survivor].supervisor->has_launch_ended());
    site.start_counts.clear();
    site.AdvanceTime(2min);
    ASSERT_THAT(site.start_counts, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace metacomm
