#include "mpi/engine/agreement.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace metacomm::mpi {
namespace {

constexpr uint64_t kInstanceCount = 3;

// Ranks run consecutive agreements while messages, deaths and failure notices happen in a random order.
class Simulation {
 public:
  explicit Simulation(uint32_t seed) : random_(seed), size_(2 + Draw(5)), ranks_(size_) {
    for (int rank = 0; rank < size_; ++rank) {
      ranks_[rank].inboxes.resize(size_);
      ranks_[rank].agreement.Open(rank, size_,
                                  [this, rank](int destination, const AgreementMessage& message) {
                                    ASSERT_NE(destination, rank);
                                    ranks_[destination].inboxes[rank].push_back(message);
                                  });
    }
  }

  void Run() {
    for (int step = 0; step < 4000; ++step) {
      const int rank = Draw(size_);
      if (dead_ranks_.contains(rank)) continue;
      // Low ranks coordinate, so they die most often.
      if (step < 400 && Draw(25 * (rank + 1)) == 0 && std::ssize(dead_ranks_) + 1 < size_) {
        dead_ranks_.insert(rank);
      } else {
        AdvanceRank(rank, Draw(size_));
      }
    }
  }

  void CheckDecisions() const {
    const std::vector<AgreementMessage>* reference = nullptr;
    for (int rank = 0; rank < size_; ++rank) {
      if (dead_ranks_.contains(rank)) continue;
      const std::vector<AgreementMessage>& decisions = ranks_[rank].decisions;
      ASSERT_EQ(decisions.size(), kInstanceCount);
      if (reference == nullptr) reference = &decisions;
      ASSERT_TRUE(decisions == *reference);
      for (const AgreementMessage& decision : decisions) {
        for (int other = 0; other < size_; ++other) {
          const bool has_contributed = (decision.flag & 1U << other) == 0;
          ASSERT_TRUE(decision.failed_ranks.contains(other) ? dead_ranks_.contains(other) : has_contributed);
        }
      }
    }
  }

 private:
  struct RankState {
    Agreement agreement;
    std::vector<std::deque<AgreementMessage>> inboxes;  // By source.
    std::set<int> noticed_deaths;
    uint64_t started_count = 0;
    std::vector<AgreementMessage> decisions;
  };

  int Draw(int limit) { return static_cast<int>(random_() % limit); }

  void AdvanceRank(int rank, int peer) {
    RankState& state = ranks_[rank];
    if (state.noticed_deaths.contains(peer)) return;
    if (peer == rank) {
      if (state.agreement.is_decided() && state.started_count < kInstanceCount) {
        ++state.started_count;
        state.agreement.Start(~(1U << rank), {});
      }
    } else if (dead_ranks_.contains(peer) && Draw(3) == 0) {
      state.noticed_deaths.insert(peer);
      state.agreement.HandleFailure(peer);
    } else if (!state.inboxes[peer].empty()) {
      state.agreement.HandleMessage(peer, state.inboxes[peer].front());
      state.inboxes[peer].pop_front();
    }
    if (state.agreement.decision().instance > state.decisions.size()) {
      state.decisions.push_back(state.agreement.decision());
    }
  }

  std::mt19937 random_;
  int size_;
  std::vector<RankState> ranks_;
  std::set<int> dead_ranks_;
};

TEST(AgreementTest, SurvivorsDecideAlikeUnderRandomDeaths) {
  for (uint32_t seed = 0; seed < 10000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Simulation simulation(seed);
    simulation.Run();
    simulation.CheckDecisions();
  }
}

TEST(AgreementTest, FailureIsAcknowledgedOnlyIfEveryRankHasAcknowledgedIt) {
  Agreement coordinator;
  coordinator.Open(0, 4, [](int, const AgreementMessage&) {});
  coordinator.HandleFailure(2);
  coordinator.HandleFailure(3);
  coordinator.Start(6, {2, 3});
  EXPECT_FALSE(coordinator.is_decided());
  coordinator.HandleMessage(1, {1, false, 3, {3}, {3}});
  EXPECT_TRUE(coordinator.decision() == (AgreementMessage{1, true, 2, {2, 3}, {3}}));
}

TEST(AgreementTest, ForwardedDecisionGoesToTheNextLiveRank) {
  std::vector<int> destinations;
  Agreement agreement;
  agreement.Open(2, 4,
                 [&](int destination, const AgreementMessage&) { destinations.push_back(destination); });
  agreement.Start(1, {});
  agreement.HandleMessage(0, {1, true, 1});
  agreement.HandleFailure(3);
  agreement.ForwardDecision();
  EXPECT_EQ(destinations, (std::vector{0, 0}));
}

}  // namespace
}  // namespace metacomm::mpi
