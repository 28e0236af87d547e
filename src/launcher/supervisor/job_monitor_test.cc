#include "launcher/supervisor/job_monitor.h"

#include <gmock/gmock.h>

#include <csignal>

namespace metacomm {
namespace {

using enum ProcessMode;
using enum ProcessRole;
using testing::HasSubstr;

// Agent 0 has the master and a gateway; agents 1 and 2 have one worker each.
class JobMonitorTest : public testing::Test {
 protected:
  void ReportState(ProcessState state) {
    state.incarnation = 1;
    monitor_.UpdateProcess(state.role == kWorker ? state.index : 0, state);
  }
  StopStage UpdateDirective(Duration delay = 0s) {
    return monitor_.UpdateDirective(now_ += delay).stop_stage;
  }
  void StartRanks(ProcessMode mode) {
    for (const uint32_t rank : {0, 1, 2}) {
      ReportState({.role = rank == 0 ? kMaster : kWorker, .index = rank, .pid = 100, .mode = mode});
    }
  }
  void EndMpiRank(uint32_t rank, ExitCode exit, bool is_aborted = false) {
    ReportState({.role = rank == 0 ? kMaster : kWorker,
                 .index = rank,
                 .mode = kMpi,
                 .has_ended = true,
                 .exit = exit,
                 .is_aborted = is_aborted,
                 .is_finished = exit.IsSuccess()});
  }

  std::vector<AgentPlan> agents_ = {
      {.site = "a", .host = "n0", .ranges = {{kMaster, 0, 1}, {kGateway, 0, 1}}},
      {.site = "a", .host = "n1", .ranges = {{kWorker, 1, 1}}},
      {.site = "a", .host = "n2", .ranges = {{kWorker, 2, 1}}}};
  JobMonitor monitor_{agents_, {.drain_timeout = 2s}};
  TimePoint now_;
};

TEST_F(JobMonitorTest, ReissuedRankThatItsAgentHasStoppedEndsNothing) {
  StartRanks(kMpi);
  ProcessState state{
      .index = 1, .mode = kMpi, .has_ended = true, .is_reissued = true, .exit = {.signal = SIGKILL}};
  ReportState(state);
  EXPECT_EQ(UpdateDirective(), StopStage::kRunning);
  state.failure_count = 5;
  ReportState(state);
  EXPECT_NE(UpdateDirective(), StopStage::kRunning);
}

TEST_F(JobMonitorTest, MapsTheFinalStateOfTheMasterToAnExitStatus) {
  for (const auto& [job_state, exit_status] : std::map<JobState, int>{{JobState::kComplete, 0},
                                                                      {JobState::kFailed, 1},
                                                                      {JobState::kRefused, 2},
                                                                      {JobState::kError, 3},
                                                                      {JobState::kCancelled, 3}}) {
    JobMonitor monitor(agents_, {});
    monitor.UpdateProcess(0,
                          {.role = kMaster, .mode = kEnsemble, .has_ended = true, .final_state = job_state});
    EXPECT_EQ(monitor.outcome()->exit_status, exit_status) << GetStatusName(job_state);
  }
}

TEST_F(JobMonitorTest, DrainsWorkersBeforeTerminatingTheRest) {
  StartRanks(kEnsemble);
  EXPECT_EQ(UpdateDirective(), StopStage::kRunning);
  monitor_.InterruptJob();
  EXPECT_EQ(UpdateDirective(), StopStage::kDraining);
  ReportState({.role = kWorker, .index = 1, .has_ended = true});
  EXPECT_EQ(UpdateDirective(1s), StopStage::kDraining);
  EXPECT_EQ(UpdateDirective(1s), StopStage::kTerminating);
  EXPECT_EQ(monitor_.outcome()->exit_status, kExitInterrupted);
}

TEST_F(JobMonitorTest, EnsembleEndsOnlyIfNoWorkerOfASiteCanStart) {
  ReportState({.role = kMaster, .pid = 100, .mode = kEnsemble});
  monitor_.RecordAgentFailure(1, 9, "no route to host");
  EXPECT_EQ(UpdateDirective(), StopStage::kRunning);
  ReportState({.role = kWorker, .index = 2, .failure_count = 5});
  EXPECT_NE(UpdateDirective(), StopStage::kRunning);
  EXPECT_EQ(monitor_.outcome()->exit_status, kExitInvalidUsage);
  EXPECT_THAT(monitor_.outcome()->message, HasSubstr("host n1) could not be started: no route to host"));
}

TEST_F(JobMonitorTest, EnsembleOutlivesLaterFailuresOfAWholeSite) {
  StartRanks(kEnsemble);
  monitor_.RecordAgentFailure(1, 100, "cut off");
  ReportState({.role = kWorker, .index = 2, .has_run = true, .failure_count = 100});
  monitor_.RecordAgentReplacement(1);
  EXPECT_EQ(UpdateDirective(), StopStage::kRunning);
  EXPECT_EQ(monitor_.ListProcesses().size(), 1);
}

TEST_F(JobMonitorTest, MpiJobOutlivesARankButReportsItsDeath) {
  StartRanks(kMpi);
  EndMpiRank(2, {.signal = SIGKILL});
  EndMpiRank(0, {});
  EXPECT_EQ(UpdateDirective(), StopStage::kRunning);
  EndMpiRank(1, {});
  EXPECT_EQ(UpdateDirective(), StopStage::kTerminating);
  EXPECT_EQ(monitor_.outcome()->exit_status, kExitFailure);
  EXPECT_EQ(monitor_.outcome()->rank_exit_status, 128 + SIGKILL);
}

TEST_F(JobMonitorTest, MpiJobDoesNotWaitForEverForALostHost) {
  StartRanks(kMpi);
  monitor_.RecordAgentFailure(2, 100, "no route to host");
  EndMpiRank(0, {});
  EXPECT_EQ(UpdateDirective(), StopStage::kRunning);
  EndMpiRank(1, {});
  EXPECT_NE(UpdateDirective(), StopStage::kRunning);
  EXPECT_EQ(monitor_.outcome()->exit_status, kExitFailure);
}

TEST_F(JobMonitorTest, LostHostOfAReissuedRankDoesNotFailAFinishedJob) {
  StartRanks(kMpi);
  ReportState({.role = kWorker, .index = 2, .pid = 100, .mode = kMpi, .is_reissued = true});
  monitor_.RecordAgentFailure(2, 8, "no route to host");
  EndMpiRank(1, {});
  EXPECT_EQ(UpdateDirective(), StopStage::kRunning);
  EndMpiRank(0, {});
  EXPECT_NE(UpdateDirective(), StopStage::kRunning);
  EXPECT_EQ(monitor_.outcome()->exit_status, 0);
}

TEST_F(JobMonitorTest, MpiAbortEndsTheJobAtOnce) {
  StartRanks(kMpi);
  EndMpiRank(1, {.status = 7}, true);
  EXPECT_EQ(UpdateDirective(), StopStage::kDraining);
  EXPECT_EQ(monitor_.outcome()->rank_exit_status, 7);
}

TEST_F(JobMonitorTest, NewAgentDoesNotRestartMpiRanks) {
  StartRanks(kMpi);
  monitor_.RecordAgentReplacement(2);
  EXPECT_NE(UpdateDirective(), StopStage::kRunning);
  EXPECT_EQ(monitor_.outcome()->exit_status, kExitFailure);
}

TEST_F(JobMonitorTest, FailedStartsAfterAnAgentReplacementEndNothing) {
  StartRanks(kEnsemble);
  for (const uint32_t rank : {1, 2}) {
    monitor_.RecordAgentReplacement(rank);
    ReportState({.index = rank, .failure_count = 100});
  }
  EXPECT_EQ(UpdateDirective(), StopStage::kRunning);
}

}  // namespace
}  // namespace metacomm
