#include "launcher/batch/slurm_commands.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

TEST(SlurmCommandsTest, RequestsTheCoresOfEveryWorker) {
  const SiteConfig site{.name = "batch", .cores_per_worker = 4};
  const AllocationShare share{.job_name = "job", .node_count = 2, .worker_count = 5};
  EXPECT_THAT(MakeAllocationCommand(site, share, {"model"}), testing::Contains("--cpus-per-task=12"));
}

TEST(SlurmCommandsTest, ParsesTheTimeLeftOfOneJobOfAnArray) {
  EXPECT_EQ(ParseTimeLeft("170 9:00\n17 0:59\n", "17"), 58s);
  EXPECT_EQ(ParseTimeLeft("17 1:02:03\n", "17"), 1h + 2min + 2s);
  EXPECT_EQ(ParseTimeLeft("17 2-00:00:01\n", "17"), 48h);
  EXPECT_EQ(ParseTimeLeft("17 0:00\n", "17"), 0s);
  EXPECT_EQ(ParseTimeLeft("17 UNLIMITED\n", "17"), Duration::max());
  EXPECT_EQ(ParseTimeLeft("17 NOT_SET\n", "17"), std::nullopt);
  EXPECT_EQ(ParseTimeLeft("17 INVALID\n", "17"), std::nullopt);
  EXPECT_EQ(ParseTimeLeft("", "17"), std::nullopt);
}

TEST(SlurmCommandsTest, ParsesThePendingReason) {
  EXPECT_EQ(ParsePendingReason("CLUSTER: arm\nPD PartitionTimeLimit\n"), "PartitionTimeLimit");
  EXPECT_EQ(ParsePendingReason("PD None\n"), "");
}

CommandLine MakeCommandWithOptions(const CommandLine& options) {
  return MakeAllocationCommand({.batch = {.options = options}}, {.job_name = "job"},
                               {"model", "-xy", "--export=Z"});
}

TEST(SlurmCommandsTest, AddsTaskVariablesToTheExportOption) {
  for (const auto& [options, expected] :
       std::map<CommandLine, std::string>{{{"--time=1"}, "--time=1"},
                                          {{"--export=none"}, "--export=B"},
                                          {{"--export", "A=1"}, "--export=A=1,B"}}) {
    CommandLine command = MakeCommandWithOptions(options);
    ExportTaskVariables(command, {"B=x,y"});
    EXPECT_EQ(*(std::ranges::find(command, "--job-name=job") - 1), expected);
  }
}

TEST(SlurmCommandsTest, KeepsTheNodesThatTheOptionsExclude) {
  const TemporaryDirectory directory;
  ReplaceFile(directory.path() / "nodes", "n2 # broken\nn3\n");
  for (const auto& [options, expected] :
       std::map<CommandLine, std::string>{{{"--exclusive"}, "--exclude=n1"},
                                          {{"-x", "n[2-3]"}, "--exclude=n1,n[2-3]"},
                                          {{"--exclude=./nodes"}, "--exclude=n1,n2,n3"}}) {
    CommandLine command = MakeCommandWithOptions(options);
    ExcludeNodes(command, {"n1"}, directory.path());
    EXPECT_EQ(*(std::ranges::find(command, "--job-name=job") - 1), expected);
  }
}

}  // namespace
}  // namespace metacomm
