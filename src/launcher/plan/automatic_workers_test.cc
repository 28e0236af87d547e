#include "launcher/plan/automatic_workers.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/system/processor_count.h"

namespace metacomm {
namespace {

class AutomaticWorkersTest : public testing::Test {
 protected:
  void WriteFile(const Path& path, const std::string& text) {
    std::filesystem::create_directories((root_.path() / path).parent_path());
    std::ofstream(root_.path() / path) << text;
  }
  uint32_t CountWorkers(uint32_t cores_per_worker = 1) {
    return CountAutomaticWorkers(cores_per_worker, root_.path());
  }

  const TemporaryDirectory root_;
};

TEST_F(AutomaticWorkersTest, DividesTheAffinityMaskWithoutAQuota) {
  WriteFile("proc/self/cgroup", "0::/job\n");
  WriteFile("sys/fs/cgroup/job/cpu.max", "max 100000\n");
  EXPECT_EQ(CountWorkers(), GetProcessorCount());
  EXPECT_EQ(CountWorkers(2), std::max(GetProcessorCount() / 2, 1U));
  EXPECT_EQ(CountWorkers(4096), 1);
}

TEST_F(AutomaticWorkersTest, AppliesTheQuotaOfAnAncestorInVersion2) {
  WriteFile("proc/self/cgroup", "0::/job/step\n");
  WriteFile("sys/fs/cgroup/job/step/cpu.max", "800000 100000\n");
  WriteFile("sys/fs/cgroup/job/cpu.max", "150000 100000\n");
  EXPECT_EQ(CountWorkers(), 1);
}

TEST_F(AutomaticWorkersTest, AppliesTheQuotaOfAContainerInVersion1) {
  WriteFile("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/docker/1234\n");
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(CountWorkers(), GetProcessorCount());
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(CountWorkers(), 1);
}

}  // namespace
}  // namespace metacomm
