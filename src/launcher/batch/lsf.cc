// IBM Spectrum LSF, from version 10.1.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "launcher/batch/batch_system.h"

namespace metacomm {
namespace {

class LsfSystem : public BatchSystem {
 public:
  BatchCommand MakeSubmitCommand(const PilotJob& job) const override {
    const uint32_t slots_per_node = std::max(job.cores_per_node, 1U);
    // Without LSB_NTRIES, bsub repeats a request for ever while the user has too many pending jobs. With
    // BSUB_QUIET, it prints no id.
    CommandLine words = {"env", "-u", "BSUB_QUIET", "LSB_NTRIES=1", "bsub", "-J", job.name, "-rn"};
    AppendWords(words, {"-o", job.directory + '/' + GetOutputName(job.name), "-n",
                        std::to_string(job.node_count * slots_per_node), "-R",
                        fmt::format("span[ptile={}]", slots_per_node)});
    if (job.cores_per_node == 0) words.emplace_back("-x");
    if (job.config.time_limit) {
      AppendWords(
          words,
          {"-W", std::to_string(std::chrono::ceil<std::chrono::minutes>(*job.config.time_limit).count())});
    }
    // The default unit and the default method of reservation depend on the site. Some sites apply -M to the
    // sum over all hosts.
    if (const uint64_t size = RoundUpToMebibytes(job.resources.memory_size); size != 0)
      AppendWords(words, {"-M", fmt::format("{}MB", job.node_count * size), "-R",
                          fmt::format("rusage[mem={}MB/host]", size)});
    if (job.resources.gpu_count != 0)
      AppendWords(words, {"-gpu", fmt::format("num={}:j_exclusive=yes", job.resources.gpu_count)});
    if (!job.excluded_nodes.empty())
      AppendWords(words,
                  {"-R", fmt::format("select[hname!='{}']", fmt::join(job.excluded_nodes, "' && hname!='"))});
    AppendWords(words, job.config.options);
    return {words, job.script};
  }

  std::string ParseJobId(const std::string& output) const override {
    return MatchLine(output, R"(Job <(\d+)> is submitted.*)");
  }

  CommandLine MakeListCommand(const std::vector<std::string>& /*job_ids*/) const override {
    return {"env",       "LSB_NTRIES=1", "bjobs",
            "-noheader", "-o",           "jobid job_name stat pend_reason delimiter='|'"};
  }

  // bjobs answers from a copy of the state, which is up to MBD_REFRESH_TIME old, and that is at most 300 s.
  Duration GetListLag() const override { return 5min + kDefaultListLag; }

  std::optional<std::vector<ListedJob>> ParseJobList(bool is_success, const std::string& output,
                                                     const std::string& errors) const override {
    // The exit status for this answer depends on the version.
    if ((output + errors).find("No unfinished job found") != std::string::npos)
      return std::vector<ListedJob>();
    std::vector<ListedJob> jobs;
    for (const std::string& line : ListLines(output)) {
      const std::vector<std::string_view> fields = SplitText(line, '|');
      if (fields.size() < 4) continue;
      ListedJob job{std::string(fields[0]), std::string(fields[1]), BatchJobState::kPending,
                    fields[3] == "-" ? "" : std::string(fields[3])};
      if (fields[2] == "PSUSP") {
        job.state = BatchJobState::kHeld;
        if (job.reason.empty()) job.reason = "PSUSP";
      } else if (fields[2] != "PEND") {
        job.state = BatchJobState::kRunning;
      }
      jobs.push_back(std::move(job));
    }
    return is_success && !jobs.empty() ? std::optional(jobs) : std::nullopt;
  }

  CommandLine MakeCancelCommand(const std::vector<std::string>& job_ids) const override {
    CommandLine words = {"env", "LSB_NTRIES=1", "bkill"};
    AppendWords(words, job_ids);
    return words;
  }

  bool DoOptionsSetMemory(const CommandLine& options) const override {
    return HasMatchingOption(options, R"(rusage\[.*\bmem=)") ||
           std::ranges::any_of(options, [](const std::string& option) { return option.starts_with("-M"); });
  }

  // With -x, the job has every core, but one slot.
  JobPlacement ReadPlacement(const Variables& variables, const TextReader& /*read_text*/) const override {
    JobPlacement placement{.slots_are_cores = false};
    std::istringstream words(GetVariable(variables, "LSB_MCPU_HOSTS"));
    for (JobHost host; words >> host.name >> host.slot_count;) AddJobHost(placement.hosts, host);
    return placement;
  }

  CommandLine MakeRemotePrefix(const JobHost& host) const override { return {"blaunch", "-z", host.name}; }

  bool AnnouncesEnd(int signal_number) const override { return signal_number == SIGUSR2; }
};

}  // namespace

const BatchSystem& GetLsf() {
  static const LsfSystem system;
  return system;
}

}  // namespace metacomm
