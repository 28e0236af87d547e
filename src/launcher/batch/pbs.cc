// OpenPBS, PBS Professional and Torque.
#include <fmt/format.h>

#include "launcher/batch/batch_system.h"

namespace metacomm {
namespace {

class PbsSystem : public BatchSystem {
 public:
  BatchCommand MakeSubmitCommand(const PilotJob& job) const override {
    // A rerun would only be refused by the agent.
    CommandLine words = {"qsub", "-N", job.name, "-S", "/bin/sh", "-r", "n", "-j", "oe", "-m", "n"};
    AppendWords(words, {"-o", job.directory + '/' + GetOutputName(job.name)});
    AppendWords(words, job.config.is_torque ? ListTorqueResources(job) : ListResources(job));
    if (job.config.time_limit) {
      const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(*job.config.time_limit).count();
      AppendWords(words, {"-l", fmt::format("walltime={}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60,
                                            seconds % 60)});
    }
    AppendWords(words, job.config.options);
    return {words, job.script};
  }

  std::string ParseJobId(const std::string& output) const override {
    return MatchLine(output, R"((\d+(?:\.[^\s]+)?))");
  }

  // Only `qstat -f` has whole names, and without ids it would list every user's jobs. It exits with status 35
  // or 153 for a job that has ended since qselect.
  CommandLine MakeListCommand() const override {
    return {"sh", "-c",
            R"sh(ids=$(qselect -u "$(id -un)") || exit; test -n "$ids" || exit 0; qstat -f $ids; )sh"
            R"sh(status=$?; case $status in 35 | 153) exit 0 ;; esac; exit $status)sh"};
  }

  std::optional<std::vector<ListedJob>> ParseJobList(bool is_success, const std::string& output,
                                                     const std::string& /*errors*/) const override {
    if (!is_success) return std::nullopt;
    // A long value continues on a line that starts with a tab.
    std::vector<std::string> lines;
    for (const std::string_view line : SplitText(output, '\n')) {
      if (line.starts_with('\t') && !lines.empty()) {
        lines.back() += line.substr(1);
      } else {
        lines.emplace_back(line);
      }
    }
    constexpr std::string_view kIdPrefix = "Job Id: ";
    std::vector<std::pair<std::string, Variables>> records;
    for (const std::string& line : lines) {
      if (line.starts_with(kIdPrefix)) {
        records.emplace_back(TrimWhitespace(line.substr(kIdPrefix.size())), Variables());
      } else if (const size_t offset = line.find(" = "); offset != std::string::npos && !records.empty()) {
        records.back().second[std::string(TrimWhitespace(line.substr(0, offset)))] = line.substr(offset + 3);
      }
    }
    std::vector<ListedJob> jobs;
    for (auto& [id, attributes] : records) {
      if (attributes["job_state"] != "F" && attributes["job_state"] != "C")
        jobs.push_back(DescribeJob(id, attributes));
    }
    return jobs;
  }

  CommandLine MakeCancelCommand(const std::vector<std::string>& job_ids) const override {
    CommandLine words = {"qdel"};
    AppendWords(words, job_ids);
    return words;
  }

  bool DoOptionsSetMemory(const CommandLine& options) const override {
    return HasMatchingOption(options, "(mem|select)=");
  }

  JobPlacement ReadPlacement(const Variables& variables, const TextReader& read_text) const override {
    JobPlacement placement{.slots_are_cores = false};  // A line stands for an MPI process.
    uint32_t index = 0;
    for (const std::string& name : ListLines(read_text(GetVariable(variables, "PBS_NODEFILE"))))
      AddJobHost(placement.hosts, {name, 1, index++});
    return placement;
  }

  CommandLine MakeRemotePrefix(const JobHost& host) const override {
    return {"pbsdsh", "-n", std::to_string(host.first_line), "--"};
  }

 private:
  static CommandLine ListResources(const PilotJob& job) {
    std::string chunks = fmt::format("select={}:ncpus={}", job.node_count, std::max(job.cores_per_node, 1U));
    if (job.resources.memory_size != 0)
      chunks += fmt::format(":mem={}mb", RoundUpToMebibytes(job.resources.memory_size));
    if (job.resources.gpu_count != 0) chunks += fmt::format(":ngpus={}", job.resources.gpu_count);
    return {"-l", chunks, "-l", job.cores_per_node == 0 ? "place=scatter:excl" : "place=scatter"};
  }

  static CommandLine ListTorqueResources(const PilotJob& job) {
    std::string nodes = fmt::format("nodes={}:ppn={}", job.node_count, std::max(job.cores_per_node, 1U));
    if (job.resources.gpu_count != 0) nodes += fmt::format(":gpus={}", job.resources.gpu_count);
    CommandLine words = {"-l", nodes};
    // This is the memory of the whole job.
    if (job.resources.memory_size != 0) {
      AppendWords(words, {"-l", fmt::format("mem={}mb",
                                            job.node_count * RoundUpToMebibytes(job.resources.memory_size))});
    }
    if (job.cores_per_node == 0) words.emplace_back("-n");
    return words;
  }

  static ListedJob DescribeJob(const std::string& id, Variables& attributes) {
    const std::string& state = attributes["job_state"];
    ListedJob job{id, attributes["Job_Name"], BatchJobState::kPending, attributes["comment"]};
    if (state == "H") {
      // The server holds a job that has failed to start too often.
      const bool has_failed = job.reason.find("too many failed attempts") != std::string::npos;
      job.state = has_failed ? BatchJobState::kFailed : BatchJobState::kHeld;
      if (job.reason.empty()) job.reason = "held";
    } else if (state != "Q" && state != "W" && state != "T") {
      job.state = BatchJobState::kRunning;
    } else if (job.reason.starts_with("Can Never Run")) {
      job.state = BatchJobState::kImpossible;
    }
    return job;
  }
};

}  // namespace

const BatchSystem& GetPbs() {
  static const PbsSystem system;
  return system;
}

}  // namespace metacomm
