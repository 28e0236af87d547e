#include "ensemble/master/master_node.h"

#include "testing/test_cluster.h"

namespace metacomm {
namespace {

class MasterNodeTest : public LogClusterTest, private MasterEnvironment {
 protected:
  MasterNodeTest() {
    StartMaster();
    job_.sites.emplace_back().gateways.emplace_back();
  }

  MasterNode MakeNode() { return {job_, GetLog(), {}, *this, /*accepts_loss=*/false, TimePoint()}; }

  // Returns the code of the error with which a master stops, if it does.
  std::optional<ErrorCode> SendCommitCheck(const CommitPoint& point) {
    MasterNode node = MakeNode();
    try {
      node.HandleMessage(0, CommitCheck{point}, TimePoint());
    } catch (const Error& error) {
      return error.code();
    }
    return std::nullopt;
  }

 private:
  void Send(uint16_t /*gateway_index*/, const Message& /*message*/) override {}
  void MakeInputs(InputRequest /*request*/) override {}
  void HandleSaved(const ResultBatch& /*batch*/, const RangeSet& /*units*/,
                   const std::vector<uint64_t>& /*positions*/) override {}
  void HandleFailed(const UnitFailure& /*failure*/) override {}

  JobDescription job_;
};

TEST_F(MasterNodeTest, CommitPointOfALaterEpochFencesTheMaster) {
  ASSERT_TRUE(SaveUnits(0, 2));
  CommitPoint point = GetLog().commit_point();
  EXPECT_EQ(SendCommitCheck(point), std::nullopt);
  point.position += 1000;
  EXPECT_EQ(SendCommitCheck(point), ErrorCode::kCorruption);
  ++point.epoch;
  EXPECT_EQ(SendCommitCheck(point), ErrorCode::kFenced);
}

TEST_F(MasterNodeTest, SilentSiteKeepsTheUnitThatACheckWasRepeating) {
  AppendTestJob(GetLog(), 6);
  ContextRecord context;
  context.id = 1;
  context.has_repeated_unit = true;
  context.difference = 3;
  GetLog().AppendContext(context);
  cluster_.RunUntilIdle();
  StartMaster();
  MasterNode node = MakeNode();
  node.scheduler().OpenUnits(6);
  node.Flush(TimePoint(SchedulerTimings().restart_time));
  EXPECT_EQ(node.scheduler().sites().at(0).leases.units(), RangeSet(0, 4));
}

TEST_F(MasterNodeTest, SiteCountsOmitResultsThatAreNotDurable) {
  ASSERT_TRUE(SaveUnits(0, 2));
  AppendTestJob(GetLog(), 6);
  MasterNode node = MakeNode();
  ResultBatch batch = MakeTestBatch(RangeSet(2, 5), 1, kResultSize);
  batch.site = 0;
  batch.generation = GetLog().state().generations.GetGeneration();
  node.HandleMessage(0, Results{.tail = EncodeResultBatch(batch)}, TimePoint());
  using Counts = std::map<SiteIndex, uint64_t>;
  EXPECT_EQ(node.CountDurableSiteResults(), (Counts{{0, 0}, {1, 2}}));
  cluster_.RunUntilIdle();
  node.HandleCommit(committed_sequence_, GetLog().commit_point());
  EXPECT_EQ(node.CountDurableSiteResults(), (Counts{{0, 3}, {1, 2}}));
}

}  // namespace
}  // namespace metacomm
