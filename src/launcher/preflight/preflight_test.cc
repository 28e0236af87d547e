#include "launcher/preflight/preflight.h"

#include <gmock/gmock.h>

#include "datatype/field_attributes.h"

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
  const std::string store_advice =
      "  the links keep workers idle; an output with store=site does not cross them\n";
  EXPECT_EQ(FormatProjection(config, trials),
            "projection for 60000 units:\n  time: 16 min 40 s at 60.0 units/s\n  disk: 1.2 GB for the log\n"
            "  link from away: 16.00 Mbit/s before compression, 16.00 after, 200% of its bandwidth\n" +
                store_advice);
  trials[1].compression = {1.2, {{"depth", 0.001}}, 1.8};
  EXPECT_THAT(
      FormatProjection(config, trials),
      testing::EndsWith("of 0.001 for depth would send 1.5 times fewer bytes, and take 10 min 00 s\n" +
                        store_advice));
  trials[1].compression = {2, {{"depth", 0.001}}, 6};
  EXPECT_THAT(FormatProjection(config, trials), testing::EndsWith("8.00 after, 100% of its bandwidth\n"));
  EXPECT_EQ(FormatProjection(config, {{.status = status}}), "");
}

TEST(PreflightTest, AdvisesNoPrecisionForCoordinates) {
  const TypePtr number = Type::MakeScalar(CType::kDouble, GetNativeAbi());
  const TypePtr type = Type::MakeRecord(
      {{"depth", number},
       {.name = "depth.x", .type = number, .attributes = {{kCoordinateOfAttribute, "depth"}}}});
  const std::array values = {1.5, 740005.0};
  const SharedBytes result =
      SharedBytes::Copy({reinterpret_cast<const uint8_t*>(values.data()), sizeof values});
  EXPECT_THAT(EstimateCompression(type, {result, result}).precisions,
              testing::ElementsAre(testing::Key("depth")));
}

}  // namespace
}  // namespace metacomm
