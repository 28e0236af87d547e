#include "launcher/agent/restart_policy.h"

#include <gtest/gtest.h>

#include <csignal>

namespace metacomm {
namespace {

using enum ProcessMode;
using enum ProcessRole;
using enum RestartDecision;

Duration GetDelayAfter(ProcessState state, const IncarnationSummary& summary) {
  CountFailure(state, summary);
  return GetRestartDelay(state.failure_count);
}

TEST(RestartPolicyTest, BacksOffOnlyForProcessesThatCannotStart) {
  const ProcessState crashed{
      .role = kWorker, .mode = kEnsemble, .failure_count = 3, .exit = {.signal = SIGSEGV}};
  EXPECT_EQ(GetDelayAfter(crashed, {.lifetime = 1ms}), 800ms);
  EXPECT_EQ(GetDelayAfter(crashed, {.lifetime = 1ms, .was_running_unit = true}), 0s);
  EXPECT_EQ(GetDelayAfter(crashed, {.lifetime = 1min}), 0s);
  EXPECT_EQ(GetDelayAfter({.role = kGateway, .exit = {.signal = SIGKILL}}, {.lifetime = 1ms}), 0s);
  EXPECT_EQ(GetDelayAfter({.role = kWorker, .mode = kUnknown}, {.lifetime = 1min}), 100ms);
  EXPECT_LT(GetRestartDelay(UINT32_MAX), 15s);
}

TEST(RestartPolicyTest, CountsMasterCrashesUntilItSavesResults) {
  const ProcessState master{.role = kMaster, .mode = kEnsemble, .exit = {.signal = SIGSEGV}};
  EXPECT_EQ(GetDelayAfter(master, {.lifetime = 1h}), 100ms);
  EXPECT_EQ(GetDelayAfter(master, {.has_saved_results = true}), 0s);
}

TEST(RestartPolicyTest, NeverRestartsMpiRanks) {
  EXPECT_EQ(DecideRestart({.role = kWorker, .mode = kMpi, .exit = {.signal = SIGKILL}}, {}), kEnd);
  EXPECT_EQ(DecideRestart({.role = kMaster, .exit = {.signal = SIGKILL}}, {.mode = kMpi}), kEnd);
  EXPECT_EQ(DecideRestart({.role = kWorker, .exit = {.status = 1}}, {}), kWaitForMode);
  EXPECT_EQ(DecideRestart({.role = kWorker, .exit = {.status = 1}}, {.mode = kEnsemble}), kRestart);
  EXPECT_EQ(DecideRestart({.role = kGateway}, {.mode = kMpi}), kRestart);
}

TEST(RestartPolicyTest, EndsFinishedRanksAndEverythingDuringAStop) {
  EXPECT_EQ(DecideRestart({.role = kWorker, .mode = kEnsemble, .is_finished = true}, {}), kEnd);
  EXPECT_EQ(DecideRestart({.role = kMaster, .mode = kEnsemble, .final_state = JobState::kComplete}, {}),
            kEnd);
  EXPECT_EQ(DecideRestart({.role = kMaster, .mode = kEnsemble, .exit = {.status = 1}}, {}), kRestart);
  EXPECT_EQ(DecideRestart({.role = kGateway}, {.stop_stage = StopStage::kDraining}), kEnd);
}

}  // namespace
}  // namespace metacomm
