#include "launcher/preflight/preflight.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

TEST(PreflightTest, ProjectionIsLimitedByAnEmulatedLink) {
  const Config config = ParseConfig(R"(
      site = [{ name = "home", workers = 10 }, { name = "away", workers = 200 }]
      link = [{ sites = ["home", "away"], emulate = { bandwidth = "8Mbit/s" } }])",
                                    "job.toml");
  const JobStatus status{.unit_count = 60'000};
  // The link carries 50 of the 100 results that the remote site computes per second.
  EXPECT_EQ(
      FormatProjection(config, {{.site = 0, .status = status, .unit_seconds = 1, .result_size = 20'000},
                                {.site = 1, .status = status, .unit_seconds = 2, .result_size = 20'000}}),
      "projection for 60000 units:\n  time: 16 min 40 s at 60.0 units/s\n  disk: 1.2 GB for the log\n"
      "  link from away: 16.00 Mbit/s before compression, 200% of its bandwidth\n");
  EXPECT_EQ(FormatProjection(config, {{.status = status}}), "");
}

}  // namespace
}  // namespace metacomm
