#include "launcher/plan/launch_plan.h"

#include <gmock/gmock.h>

#include "launcher/config/job_directory.h"
#include "launcher/process/child_process.h"
#include "launcher/ssh/ssh_wrapper.h"

namespace metacomm {
namespace {

using testing::ElementsAre;

std::vector<AgentPlan> PlanConfig(const std::string& text) {
  const LaunchRequest request{ParseConfig(text, "job.toml"), "/output", {"model", "argument"}};
  PortReservation reservation;
  return PlanAgents(request, DescribeJob(request.config, 1, reservation).job);
}

TEST(LaunchPlanTest, AssignsEachRankOnceInSiteOrder) {
  const auto agents = PlanConfig(R"(master_site = "b"
    site = [{ name = "a", workers = 20000 },
            { name = "b", workers = 7, launcher = "ssh", hosts = ["n[1-3]"], program = ["qemu", "other"] }])");
  Rank next_rank = 1;
  for (const AgentPlan& agent : agents) {
    for (const ProcessRange& range : agent.ranges) {
      if (!IsRank(range.role)) continue;
      EXPECT_EQ(range.command, (agent.site == "a" ? CommandLine{"model", "argument"}
                                                  : CommandLine{"qemu", "other", "argument"}));
      EXPECT_LE(range.count, 256);
      if (range.role == ProcessRole::kMaster) {
        EXPECT_FALSE(agent.is_remote);
      } else if (agent.site == "a") {
        EXPECT_EQ(range.first_index, std::exchange(next_rank, next_rank + range.count));
      } else {
        EXPECT_EQ(range.first_index,
                  (std::map<std::string, Rank>{{"n1", 20001}, {"n2", 20004}, {"n3", 20006}}[agent.host]));
      }
    }
  }
  EXPECT_EQ(next_rank, 20001);
}

TEST(LaunchPlanTest, PutsTheCommandPrefixBeforeTheAgent) {
  const auto agents = PlanConfig(R"(site = [{ name = "a", workers = 1, command_prefix = ["nice", "-1"] }])");
  EXPECT_THAT(agents.at(0).connector_command,
              ElementsAre("nice", "-1", GetExecutablePath(), "agent", "--name", "a", "--directory", "/output",
                          "--output-of-run", "0"));
}

TEST(LaunchPlanTest, ShellCommandKeepsEachWordLiteral) {
  const std::string command = FormatShellCommand({"printf", "%s|", "a b", "$HOME", "it's", "", "`x`;\n*"});
  EXPECT_EQ(RunCommand({"sh", "-c", command}, "", 60s).output, "a b|$HOME|it's||`x`;\n*|");
}

TEST(LaunchPlanTest, ReplicaOnAnotherHostDoesNotUseTheAddressOfTheHeadNode) {
  PortReservation reservation;
  const Config config = ParseConfig(
      R"(site = [{ name = "a", launcher = "ssh", hosts = ["n1"], gateway_hosts = ["head"], address = "head-ib" }])",
      "job.toml");
  const JobDescription job = DescribeJob(config, 1, reservation).job;
  EXPECT_EQ(job.replicas.at(0).host, "n1");
  EXPECT_EQ(job.replicas.at(1).host, "head-ib");
}

TEST(LaunchPlanTest, DialsPublicAddressesOnFixedPorts) {
  PortReservation reservation;
  const JobDescription job = DescribeJob(ParseConfig(R"(site = [
      { name = "a", launcher = "manual", hosts = ["n[1-4]"], first_port = 9000, public_addresses = ["edge"] },
      { name = "b", launcher = "manual", hosts = ["m1"] }])",
                                                     "job.toml"),
                                         1, reservation)
                                 .job;
  EXPECT_TRUE(reservation.ports().empty());
  EXPECT_EQ(job.links.at(0).dial_addresses.at(1).host, "edge");
  EXPECT_EQ(job.links.at(0).dial_addresses.at(1).port, 9001);
  EXPECT_EQ(job.sites[0].gateways[1].site_address.host, "n2");
  EXPECT_EQ(job.sites[0].gateways[1].site_address.port, 9021);
  EXPECT_EQ(job.replicas.at(1).port, 9041);
}

}  // namespace
}  // namespace metacomm
