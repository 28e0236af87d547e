// A site without a canary gets the units that its health checks need.
#include "scenario_support.h"

namespace metacomm::scheduling {
namespace {

// The other site takes its last unit at the end of the first round.
TEST(HealthCheckTest, SiteWithSideEffectsRecoversFromItsOutage) {
  ModelOptions options = EndWhen(Ending::kFailure, [](const Execution& execution) {
    return execution.site == 0 && execution.time > 3 && execution.time < 110;
  });
  options.has_side_effects = true;
  JobShape shape = MakeShape({{1}, MakeRemoteSite(1)}, 400, {1});
  shape.round_count = 4;
  JobModel model(shape, options);
  EXPECT_TRUE(EndsWithin(model, 280, 430));
}

TEST(HealthCheckTest, BrokenSiteWithSideEffectsDoesNotDelayTheEnd) {
  ModelOptions options = EndWhen(
      Ending::kFailure, [](const Execution& execution) { return execution.site == 0 && execution.time > 3; });
  options.has_side_effects = true;
  JobModel model(MakeShape({{1}, MakeRemoteSite(1)}, 100, {1}), options);
  EXPECT_TRUE(EndsWithin(model, 102, 125));
}

}  // namespace
}  // namespace metacomm::scheduling
