#include "launcher/slurm/slurm_commands.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

TEST(SlurmCommandsTest, RequestsTheCoresOfEveryWorker) {
  const SiteConfig site{.name = "batch", .cores_per_worker = 4};
  const AllocationShare share{.job_name = "job", .node_count = 2, .worker_count = 5};
  EXPECT_THAT(MakeAllocationCommand(site, share, {"model"}), testing::Contains("--cpus-per-task=12"));
}

}  // namespace
}  // namespace metacomm
