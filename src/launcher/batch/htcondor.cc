// HTCondor's vanilla universe, in which a job has one node.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <regex>

#include "launcher/batch/batch_system.h"

namespace metacomm {
namespace {

// The default of condor_submit is 128 MiB for the whole job, and many pools enforce it.
constexpr uint64_t kDefaultMebibytesPerCore = 1024;
// The pilot ends itself at the time limit. This much later, the schedd removes a job whose node is lost.
constexpr Duration kRemovalDelay = 5min;

class HtCondorSystem : public BatchSystem {
 public:
  BatchCommand MakeSubmitCommand(const PilotJob& job) const override {
    CommandLine lines = {
        "universe = vanilla",
        "initialdir = " + EscapeMacros(job.directory),
        fmt::format("executable = {}/{}", EscapeMacros(job.directory), GetScriptName(job.name)),
        "output = " + GetOutputName(job.name),
        "error = " + GetOutputName(job.name),
        "notification = never",
        "job_max_vacate_time = 60"};
    if (job.cores_per_node == 0) {
      // All that a slot has left. The matchmaker evaluates these with the slot as TARGET.
      AppendWords(lines, {"request_cpus = max({1, TARGET.Cpus ?: 1})",
                          "request_memory = max({128, TARGET.Memory ?: 128})"});
    } else {
      const uint64_t memory_size = RoundUpToMebibytes(job.resources.memory_size);
      AppendWords(lines, {fmt::format("request_cpus = {}", job.cores_per_node),
                          fmt::format("request_memory = {}",
                                      memory_size != 0 ? memory_size
                                                       : kDefaultMebibytesPerCore * job.cores_per_node)});
    }
    if (job.resources.gpu_count != 0)
      lines.push_back(fmt::format("request_gpus = {}", job.resources.gpu_count));
    if (job.config.has_shared_file_system) {
      lines.emplace_back("should_transfer_files = NO");
    } else {
      AppendWords(lines, {"should_transfer_files = YES", R"(transfer_output_files = "")",
                          fmt::format("transfer_input_files = {}", fmt::join(job.input_files, ", "))});
    }
    if (job.config.time_limit) {
      lines.push_back(fmt::format(
          "periodic_remove = JobStatus == 2 && time() - JobCurrentStartExecutingDate > {}",
          std::chrono::ceil<std::chrono::seconds>(*job.config.time_limit + kRemovalDelay).count()));
    }
    AppendWords(lines, job.config.options);
    for (const std::string& node : job.excluded_nodes)
      lines.push_back(
          fmt::format(R"(requirements = ($(requirements:true)) && TARGET.Machine != "{}")", node));
    AppendWords(lines, {"batch_name = " + job.name, "queue"});
    return {{"condor_submit", "-terse", "-"}, fmt::format("{}\n", fmt::join(lines, "\n"))};
  }

  std::string ParseJobId(const std::string& output) const override {
    return MatchLine(output, R"((\d+)\.0 - \d+\.0)");
  }

  CommandLine MakeListCommand(const std::vector<std::string>& /*job_ids*/) const override {
    return {"condor_q", "-af:t", "ClusterId", "JobBatchName", "JobStatus", "HoldReasonCode", "HoldReason"};
  }

  std::optional<std::vector<ListedJob>> ParseJobList(bool is_success, const std::string& output,
                                                     const std::string& /*errors*/) const override {
    if (!is_success) return std::nullopt;
    std::vector<ListedJob> jobs;
    for (const std::string& line : ListLines(output)) {
      const std::vector<std::string_view> fields = SplitText(line, '\t');
      // JobStatus 1 is idle, 3 removed, 4 completed and 5 held.
      if (fields.size() < 5 || fields[2] == "3" || fields[2] == "4") continue;
      ListedJob job{std::string(fields[0]), std::string(fields[1])};
      if (fields[2] == "5") {
        // These are the codes of condor_hold, and of a job that was submitted on hold.
        job.state = fields[3] == "1" || fields[3] == "15" ? BatchJobState::kHeld : BatchJobState::kFailed;
        job.reason = fields[4];
      } else if (fields[2] != "1") {
        job.state = BatchJobState::kRunning;
      }
      jobs.push_back(std::move(job));
    }
    return jobs;
  }

  CommandLine MakeReasonQuery(const std::string& job_id) const override {
    return {"condor_q", "-analyze", job_id + ".0"};
  }

  void ParseReason(const std::string& output, ListedJob& job) const override {
    job.reason = MatchLine(output, "(No machines matched .*)");
    if (!job.reason.empty()) job.state = BatchJobState::kImpossible;
    if (job.reason.empty()) job.reason = MatchLine(output, "Reason for last match failure: (.*)");
  }

  CommandLine MakeCancelCommand(const std::vector<std::string>& job_ids) const override {
    CommandLine words = {"condor_rm"};
    AppendWords(words, job_ids);
    return words;
  }

  bool DoOptionsSetMemory(const CommandLine& options) const override {
    return HasMatchingOption(options, R"(^\s*request_?memory\b)");
  }

  JobPlacement ReadPlacement(const Variables& variables, const TextReader& read_text) const override {
    const std::string attributes = read_text(GetVariable(variables, "_CONDOR_MACHINE_AD"));
    const std::string name = MatchLine(attributes, R"re(Machine = "(.+)")re");
    if (name.empty()) return {};
    return {.hosts = {{name, ParseNumber<uint32_t>(MatchLine(attributes, R"(Cpus = (\d+))")).value_or(1)}},
            .memory_size = ParseNumber<uint64_t>(MatchLine(attributes, R"(Memory = (\d+))")).value_or(0)
                           << 20};
  }

  CommandLine MakeRemotePrefix(const JobHost& /*host*/) const override { return {}; }

 private:
  static std::string EscapeMacros(const std::string& text) {
    return std::regex_replace(text, std::regex(R"(\$)"), "$$(DOLLAR)");
  }
};

}  // namespace

const BatchSystem& GetHtCondor() {
  static const HtCondorSystem system;
  return system;
}

}  // namespace metacomm
