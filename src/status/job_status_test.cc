#include <gmock/gmock.h>

#include "status/job_events.h"
#include "status/metrics.h"
#include "status/rate_window.h"
#include "status/status_derivation.h"
#include "status/status_text.h"

namespace metacomm {
namespace {

using testing::HasSubstr;
using testing::Not;

class JobStatusTest : public testing::Test {
 protected:
  // Site c is cut off from a, and reported its links as up before that.
  JobStatusTest() {
    const auto make_link = [](const char* peer, bool is_up) {
      return PeerLinkStatus{
          .peer = peer, .is_up = is_up, .round_trip_seconds = 0.25, .sent_bytes_per_second = 9};
    };
    master_.sites = {{.name = "a",
                      .state = SiteState::kConnected,
                      .rate = 5,
                      .worker_count = 4,
                      .backlog_bytes = 700,
                      .links = {make_link("b", true), make_link("c", false)}},
                     {.name = "c",
                      .state = SiteState::kUnreachable,
                      .links = {make_link("a", true), make_link("b", true)}}};
  }

  JobStatus DeriveAt(double unix_time, bool is_supervised = true) const {
    JobDescription job{.sites = {{.name = "a"}, {.name = "b"}, {.name = "c"}},
                       .links = {{1, 0}, {2, 0}, {2, 1}}};
    for (SiteDescription& site : job.sites) site.gateways.resize(1);
    return DeriveJobStatus(job, master_, run_, is_supervised, unix_time);
  }

  JobStatus master_{.incarnation = 7,
                    .updated_at = 100,
                    .state = JobState::kRunning,
                    .master_host = "n1",
                    .unit_count = 10,
                    .reissue_count = 7,
                    .rate = 5,
                    .eta_seconds = 2};
  RunStatus run_{.mode = JobMode::kEnsemble, .master_incarnation = 7, .started_at = 50};
};

TEST_F(JobStatusTest, IgnoresTheLinkReportsOfUnreachableSites) {
  const std::vector<LinkStatus> links = DeriveAt(100).links;
  EXPECT_EQ(links[0].state, LinkState::kUp);
  EXPECT_EQ(links[0].round_trip_seconds, 0.25);
  EXPECT_THAT(links[0].bytes_per_second, testing::ElementsAre(9, std::nullopt));
  EXPECT_EQ(links[1].state, LinkState::kDown);
  EXPECT_EQ(links[2].state, LinkState::kUnknown);
  master_.sites[0].links[1] = {.peer = "c", .is_up = true, .is_detoured = true};
  EXPECT_EQ(DeriveAt(100).links[1].state, LinkState::kDetoured);
}

TEST_F(JobStatusTest, SilentMasterStallsTheJobAndHasNoRate) {
  EXPECT_EQ(DeriveAt(101).rate, 5);
  const JobStatus status = DeriveAt(130);
  EXPECT_EQ(status.state, JobState::kStalled);
  EXPECT_THAT(status.message, HasSubstr("the master on host n1 has not reported for 30"));
  EXPECT_EQ(status.rate + status.sites[0].rate, 0);
  EXPECT_EQ(status.eta_seconds, std::nullopt);
  EXPECT_EQ(DeriveAt(130, false).state, JobState::kInterrupted);
}

TEST_F(JobStatusTest, SuccessorThatDoesNotReportStallsTheJob) {
  run_.master_incarnation = 8;
  EXPECT_EQ(DeriveAt(101).state, JobState::kStarting);
  EXPECT_EQ(DeriveAt(101).sites[2].state, SiteState::kUnreachable);
  EXPECT_THAT(DeriveAt(130).message, HasSubstr("its successor has not reported"));
  run_.started_at = 120;  // The status file is that of an earlier run.
  EXPECT_EQ(DeriveAt(130).state, JobState::kStarting);
}

TEST_F(JobStatusTest, CompleteJobHasNoBacklogOrLinks) {
  master_.saved_count = 10;
  master_.state = JobState::kComplete;
  run_.exit_status = 0;
  const JobStatus status = MarkSitesStoppedIfEnded(DeriveAt(500, false));
  EXPECT_EQ(status.sites[0].state, SiteState::kStopped);
  EXPECT_EQ(status.sites[0].worker_count + status.sites[0].backlog_bytes, 0);
  EXPECT_EQ(status.links[0].state, LinkState::kUnknown);
  EXPECT_EQ(status.ended_at, 100);
}

TEST_F(JobStatusTest, MetricsOmitUnknownValuesAndEscapeLabels) {
  JobStatus status = DeriveAt(105);
  status.sites[0].name = "x\"\\\ny";
  const std::string text = FormatMetrics(status);
  EXPECT_THAT(text, HasSubstr("# TYPE metacomm_reissues_total counter\nmetacomm_reissues_total 7\n"));
  EXPECT_THAT(text, HasSubstr(R"(metacomm_site_workers{site="x\"\\\ny"} 4)"));
  EXPECT_THAT(text, HasSubstr(R"(metacomm_link_up{site="a",peer="c"} 0)"));
  EXPECT_THAT(text, Not(HasSubstr(R"(metacomm_link_up{site="b")")));
  EXPECT_THAT(text, Not(HasSubstr("\nmetacomm_eta_seconds")));
}

TEST_F(JobStatusTest, EachConditionIsOneEventUntilItHasEnded) {
  NotifiedConditions notified;
  const auto list_events = [&](double unix_time, uint64_t available_size = 1000) {
    JobStatus status = DeriveAt(unix_time);
    CheckDiskSpace(available_size, 1000, status);
    std::vector<std::string> names;
    for (const JobEvent& event : DetectEvents(status, notified)) names.push_back(event.event);
    return names;
  };
  using testing::ElementsAre;
  EXPECT_THAT(list_events(100), ElementsAre("site_unreachable"));
  EXPECT_THAT(list_events(101), ElementsAre());
  EXPECT_THAT(list_events(120, 10), ElementsAre("disk_low", "stalled"));
  EXPECT_THAT(list_events(121, 10), ElementsAre());
  master_.master_host = "n2";
  master_.sites[1].state = SiteState::kConnected;
  EXPECT_THAT(list_events(100), ElementsAre("master_moved", "site_connected"));
  // The other 9 results will not fit.
  master_.saved_count = 1;
  master_.saved_bytes = 100;
  EXPECT_THAT(list_events(120, 800), ElementsAre("disk_low", "stalled"));
  // A supervisor on the new master's host has seen nothing before.
  notified = {};
  master_.previous_master_host = "n1";
  EXPECT_THAT(list_events(100), ElementsAre("master_moved"));
}

TEST_F(JobStatusTest, SitesAddUpToTheSavedCount) {
  JobStatus status = DeriveAt(100);
  const auto apportion = [&](uint64_t saved_count, const std::vector<uint64_t>& counts) {
    status.saved_count = saved_count;
    ApportionSavedCount(counts, status);
    return std::vector{status.sites[0].saved_count, status.sites[1].saved_count, status.sites[2].saved_count};
  };
  EXPECT_THAT(apportion(100'000'003, {100'000'000, 0, 3}), testing::ElementsAre(100'000'000, 0, 3));
  EXPECT_THAT(apportion(10, {4, 4, 4}), testing::ElementsAre(3, 4, 3));
}

TEST(RateWindowTest, BurstAfterAPauseIsSpreadOverThePause) {
  RateWindow window;
  for (int second = 0; second < 100; ++second) {
    if (second > 20 && second < 50) continue;
    // The results of the pause arrive in the second after it.
    const double rate = window.AddSample(second == 50 ? 200 : 10 * second, 5s, TimePoint(1h + second * 1s));
    EXPECT_LE(rate, 10) << second;
    EXPECT_TRUE(rate == 10 || second == 0 || second == 50) << second;
  }
  EXPECT_EQ(window.AddSample(3, 5s, TimePoint(1h + 100s)), 0);
}

TEST(ConvertOrDefaultTest, DamagedDocumentGivesTheDefaults) {
  EXPECT_EQ(ConvertOrDefault<JobStatus>({{"saved_count", 3}, {"sites", 1}}).saved_count, 0);
  EXPECT_EQ(ConvertOrDefault<JobStatus>({{"saved_count", 3}}).saved_count, 3);
}

TEST_F(JobStatusTest, RunIsStartingUntilItsSupervisorHasReported) {
  run_ = {};
  EXPECT_EQ(DeriveAt(1000).state, JobState::kStarting);
}

TEST_F(JobStatusTest, WarnsOfFailedRequestsUntilTheSiteWaitsOrHasWorkers) {
  run_.request_failures = {{"a", "exited with status 1"}, {"b", "exited with status 1"}};
  EXPECT_THAT(
      DeriveAt(100).warnings,
      testing::ElementsAre(HasSubstr("at site b has failed, and is repeated: it exited with status 1")));
  run_.queue_reasons = {{"b", {"slurm", "Slurm", "Priority"}}};
  EXPECT_THAT(DeriveAt(100).warnings, testing::ElementsAre(HasSubstr("site b waits in Slurm's queue")));
}

TEST_F(JobStatusTest, WarnsOfALinkThatLimitsItsSite) {
  SiteStatus& site = master_.sites.emplace_back(SiteStatus{.name = "b",
                                                           .state = SiteState::kConnected,
                                                           .rate = 3,
                                                           .worker_count = 6,
                                                           .backlog_count = 100,
                                                           .startable_count = 50,
                                                           .mean_unit_seconds = 0.5});
  EXPECT_THAT(DeriveAt(100).warnings,
              testing::ElementsAre(HasSubstr("link of site b carries only 25% of the results")));
  // It is sending the backlog of a cut faster than it computes.
  site.rate = 13;
  site.backlog_count = 1000;
  EXPECT_THAT(DeriveAt(100).warnings, testing::IsEmpty());
}

TEST(StatusTextTest, ProgressHasNoEtaWhileOnlySummariesAreLeft) {
  JobStatus status;
  status.state = JobState::kRunning;
  status.saved_count = status.unit_count = 40;
  status.eta_seconds = 0;
  status.stages = {{.name = "flood", .summaries = {{"hazard", 40, 40, 30}}}};
  EXPECT_EQ(FormatProgress(status),
            "saved 40 of 40 (100%), 0.0/s, sending the summaries, of which 75% have arrived");
  status.stages[0].summaries[0].at_master_count = 40;
  EXPECT_EQ(FormatProgress(status), "saved 40 of 40 (100%), 0.0/s, writing the summaries");
  status.message = "waiting for a worker of site far";
  EXPECT_EQ(FormatProgress(status), "saved 40 of 40 (100%), waiting for a worker of site far");
}

}  // namespace
}  // namespace metacomm
