// The outputs of PBS, Grid Engine and HTCondor are shortened from those of real servers.
#include "launcher/batch/batch_system.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

using enum BatchJobState;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsSupersetOf;

BatchCommand MakeSubmission(const BatchSystem& system, BatchConfig config = {}) {
  config.time_limit = 90min + 1s;
  return system.MakeSubmitCommand({.config = config,
                                   .name = "job",
                                   .node_count = 2,
                                   .cores_per_node = 4,
                                   .resources = {uint64_t{8} << 30, 1},
                                   .excluded_nodes = {"a", "b"},
                                   .script = "script",
                                   .directory = "/$(x)"});
}

JobPlacement ReadHostFile(const BatchSystem& system, const std::string& variable, const std::string& text) {
  return system.ReadPlacement({{variable, "path"}},
                              [&](const std::string& path) { return path == "path" ? text : ""; });
}

TEST(BatchSystemTest, RequestsNodesMemoryGpusAndTime) {
  EXPECT_THAT(MakeSubmission(GetPbs()).words,
              IsSupersetOf({"select=2:ncpus=4:mem=8192mb:ngpus=1", "walltime=1:30:01"}));
  EXPECT_THAT(MakeSubmission(GetPbs(), {.is_torque = true}).words,
              IsSupersetOf({"nodes=2:ppn=4:gpus=1", "mem=16384mb"}));
  EXPECT_THAT(MakeSubmission(GetGridEngine()).words,
              IsSupersetOf({"smp", "8", "mem_free=2048M", "gpu=1", "h_rt=5401", "h=!(a|b)"}));
  EXPECT_THAT(MakeSubmission(GetLsf()).words, IsSupersetOf({"8", "span[ptile=4]", "rusage[mem=8192MB/host]",
                                                            "91", "select[hname!='a' && hname!='b']"}));
  const std::string description = MakeSubmission(GetHtCondor()).input;
  EXPECT_THAT(description, HasSubstr("request_cpus = 4\nrequest_memory = 8192\nrequest_gpus = 1\n"));
  EXPECT_THAT(description, HasSubstr("initialdir = /$(DOLLAR)(x)\n"));
}

TEST(BatchSystemTest, FindsTheJobIdAfterOtherLines) {
  EXPECT_EQ(GetPbs().ParseJobId("Project: flood\n17.server.example\n"), "17.server.example");
  EXPECT_EQ(GetGridEngine().ParseJobId("warning: 2 queues are disabled\n17\n"), "17");
  EXPECT_EQ(GetHtCondor().ParseJobId("17.0 - 17.0\n"), "17");
  EXPECT_EQ(GetLsf().ParseJobId("Memory is 2 GB\nJob <17> is submitted to queue <normal>.\n"), "17");
  for (const BatchSystem* system : {&GetPbs(), &GetGridEngine(), &GetHtCondor(), &GetLsf()}) {
    EXPECT_EQ(system->ParseJobId("error 17\n"), "");
    EXPECT_EQ(system->ParseJobList(false, "", "cannot connect"), std::nullopt);
  }
}

TEST(BatchSystemTest, ParsesTheContinuedLinesOfPbs) {
  const std::string output =
      "Job Id: 1.host\n    Job_Name = long-\n\tname\n    job_state = Q\n    comment = Can Never Run: Insu\n"
      "\tfficient\n\nJob Id: 2.host\n    Job_Name = b\n    job_state = H\n\nJob Id: 3.host\n    job_state = "
      "C\n";
  EXPECT_THAT(GetPbs().ParseJobList(true, output, "").value(),
              ElementsAre(ListedJob{"1.host", "long-name", kImpossible, "Can Never Run: Insufficient"},
                          ListedJob{"2.host", "b", kHeld, "held"}));
}

TEST(BatchSystemTest, ParsesTheStatesOfGridEngine) {
  for (const auto& [state, expected] : std::map<std::string, BatchJobState>{{"qw", kPending},
                                                                            {"Rq", kPending},
                                                                            {"hqw", kHeld},
                                                                            {"Eqw", kFailed},
                                                                            {"t", kRunning},
                                                                            {"Rr", kRunning},
                                                                            {"s", kRunning}}) {
    const std::string output =
        "<job_info><job_list state=\"x\"><JB_job_number>7</JB_job_number><JB_name>a</JB_name><state>" +
        state + "</state></job_list></job_info>";
    EXPECT_EQ(GetGridEngine().ParseJobList(true, output, "").value().at(0).state, expected) << state;
    EXPECT_EQ(GetGridEngine().ParseJobList(true, output, "").value().at(0).was_requeued,
              state.starts_with('R'));
    EXPECT_EQ(GetGridEngine().ParseJobList(true, output.substr(0, 80), ""), std::nullopt);
  }
}

TEST(BatchSystemTest, TellsAFailureOfHtCondorFromAHold) {
  EXPECT_THAT(
      GetHtCondor()
          .ParseJobList(
              true, "1\ta\t5\t7\tFailed to open\n2\tb\t5\t1\tvia hold\n3\tc\t3\tundefined\tundefined\n", "")
          .value(),
      ElementsAre(ListedJob{"1", "a", kFailed, "Failed to open"}, ListedJob{"2", "b", kHeld, "via hold"}));
}

TEST(BatchSystemTest, TakesOnlyLsfsOwnMessageForAnEmptyList) {
  EXPECT_THAT(GetLsf().ParseJobList(false, "", "No unfinished job found\n").value(), ElementsAre());
  EXPECT_EQ(GetLsf().ParseJobList(true, "", "LSF is down. Please wait ...\n"), std::nullopt);
  EXPECT_THAT(GetLsf().ParseJobList(true, "7|a|UNKWN|-\n", "").value(),
              ElementsAre(ListedJob{"7", "a", kRunning}));
}

TEST(BatchSystemTest, MergesTheSlotsOfEachHost) {
  EXPECT_THAT(ReadHostFile(GetPbs(), "PBS_NODEFILE", "a\na\nb\n").hosts,
              ElementsAre(JobHost{"a", 2, 0}, JobHost{"b", 1, 2}));
  EXPECT_THAT(
      ReadHostFile(GetGridEngine(), "PE_HOSTFILE", "a 3 x@a UNDEFINED\nb 1 x@b UNDEFINED\na 2 y@a <NULL>\n")
          .hosts,
      ElementsAre(JobHost{"a", 5}, JobHost{"b", 1}));
  EXPECT_THAT(GetLsf().ReadPlacement({{"LSB_MCPU_HOSTS", "a 4 b 2 "}}, {}).hosts,
              ElementsAre(JobHost{"a", 4}, JobHost{"b", 2}));
}

}  // namespace
}  // namespace metacomm
