#include "wire/job_description.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

JobDescription MakeJob() {
  const GatewayDescription gateway{{"a", 1}, {"b", 2}};
  return {.job_id = UINT64_MAX,
          .origin_site = 1,
          .master_site = 1,
          .reissue_timeout = 1500ms,
          .sites = {{.name = "arm", .first_rank = 1, .worker_count = 3, .gateways = {gateway}},
                    {.name = "x86", .first_rank = 4, .worker_count = 2, .gateways = {gateway}}},
          .links = {{0, 1, {{"c", 3}}}},
          .replicas = {{"d", 4}}};
}

TEST(JobDescriptionTest, RoundTripsThroughText) {
  const std::string text = FormatJobDescription(MakeJob());
  const JobDescription job = ParseJobDescription(text);
  EXPECT_EQ(job.job_id, UINT64_MAX);
  EXPECT_EQ(job.reissue_timeout, 1500ms);
  EXPECT_EQ(FormatJobDescription(job), text);
}

TEST(JobDescriptionTest, MapsRanksAndNamesToSites) {
  const JobDescription job = MakeJob();
  EXPECT_EQ(job.GetWorldSize(), 6);
  EXPECT_EQ(job.GetSiteOfRank(kMasterRank), 1);
  EXPECT_EQ(job.GetSiteOfRank(3), 0);
  EXPECT_EQ(job.GetSiteOfRank(4), 1);
  EXPECT_EQ(job.GetSiteIndex("x86"), 1);
  EXPECT_THROW(job.GetSiteIndex("ppc"), Error);
}

TEST(JobDescriptionTest, RefusesOtherVersionsAndInconsistentIndexes) {
  EXPECT_THROW(ParseJobDescription(R"({"version": 2})"), Error);
  EXPECT_THROW(ParseJobDescription("{"), Error);
  JobDescription job = MakeJob();
  job.links[0].listening_site = 2;
  EXPECT_THROW(ParseJobDescription(FormatJobDescription(job)), Error);
}

}  // namespace
}  // namespace metacomm
