#include "status/status_history.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

JobStatus MakeStatus(double rate, uint64_t backlog_bytes, SiteState state = SiteState::kConnected) {
  return {.sites = {{.name = "arm", .state = state, .rate = rate, .backlog_bytes = backlog_bytes}}};
}

TEST(StatusHistoryTest, LongJobKeepsMeanRatePeakBacklogAndShortCut) {
  StatusHistory history(Json::object());
  for (int second = 0; second < 4096; ++second) {
    history.AddObservation(second == 100 ? MakeStatus(0, 9000, SiteState::kUnreachable)
                                         : MakeStatus(32, second == 101 ? 5000 : 10),
                           second);
  }
  const Json document = history.Format();
  EXPECT_EQ(document["sample_seconds"], 16);
  ASSERT_EQ(document["samples"].size(), 256);
  EXPECT_EQ(document["samples"][6]["sites"]["arm"],
            (Json{{"rate", 30.0}, {"backlog_bytes", 5000}, {"is_unreachable", true}}));
  EXPECT_EQ(document["samples"][255]["sites"]["arm"],
            (Json{{"rate", 32.0}, {"backlog_bytes", 10}, {"is_unreachable", false}}));
  EXPECT_EQ(document["samples"][255]["time"], 4095);
}

TEST(StatusHistoryTest, ContinuesAStoredHistory) {
  StatusHistory first(Json::object());
  EXPECT_TRUE(first.AddObservation(MakeStatus(5, 0), 1));
  StatusHistory second(first.Format());
  second.AddObservation(MakeStatus(0, 0), 60);
  const Json samples = second.Format()["samples"];
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0]["sites"]["arm"]["rate"], 5);
  EXPECT_EQ(samples[1]["sites"]["arm"]["rate"], 0);
}

TEST(StatusHistoryTest, CutStartsAtTheLastContact) {
  StatusHistory history(Json::object());
  for (const int second : {1, 2}) history.AddObservation(MakeStatus(0, 0), second);
  JobStatus status = MakeStatus(0, 0, SiteState::kUnreachable);
  status.sites[0].last_contact_seconds = 1.5;
  history.AddObservation(status, 3);
  const Json samples = history.Format()["samples"];
  EXPECT_EQ(samples[0]["sites"]["arm"]["is_unreachable"], false);
  EXPECT_EQ(samples[1]["sites"]["arm"]["is_unreachable"], true);
}

TEST(StatusHistoryTest, DamagedDocumentGivesAnEmptyHistory) {
  const Json document = StatusHistory({{"version", 1}, {"sample_seconds", 8}, {"samples", {1, 2}}}).Format();
  EXPECT_EQ(document, StatusHistory(Json::object()).Format());
}

}  // namespace
}  // namespace metacomm
