#include "launcher/preflight/preflight.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

TEST(PreflightTest, ProjectionIsLimitedByTheMeasuredLink) {
  const Config config = ParseConfig(
      R"(site = [{ name = "home", workers = 10 }, { name = "away", workers = 200 }])", "job.toml");
  JobStatus status{.unit_count = 60'000};
  status.sites.resize(2);
  status.sites[1].links.emplace_back().outbound_bandwidth = 1e6;
  // The link carries 50 of the 100 results that the remote site computes per second.
  std::vector<SiteTrial> trials{{.site = 0, .status = status, .unit_seconds = 1, .result_size = 20'000},
                                {.site = 1, .status = status, .unit_seconds = 2, .result_size = 20'000}};
  EXPECT_EQ(FormatProjection(config, trials),
            "projection for 60000 units:\n  time: 16 min 40 s at 60.0 units/s\n  disk: 1.2 GB for the log\n"
            "  link from away: 16.00 Mbit/s before compression, 16.00 after, 200% of its bandwidth\n");
  trials[1].compression = {1.2, {{"depth", 0.001}}, 1.8};
  EXPECT_THAT(
      FormatProjection(config, trials),
      testing::EndsWith("of 0.001 for depth would send 1.5 times fewer bytes, and take 10 min 00 s\n"));
  trials[1].compression = {2, {{"depth", 0.001}}, 6};
  EXPECT_THAT(FormatProjection(config, trials), testing::EndsWith("8.00 after, 100% of its bandwidth\n"));
  EXPECT_EQ(FormatProjection(config, {{.status = status}}), "");
}

}  // namespace
}  // namespace metacomm
