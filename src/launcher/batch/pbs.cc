// OpenPBS, PBS Professional and Torque.
#include <fmt/format.h>

#include <algorithm>

#include "launcher/batch/batch_system.h"

namespace metacomm {
namespace {

// Only `qstat -f` has whole names, and without ids it would list every user's jobs. qselect finds the jobs of
// earlier agents, which are not rerunnable, but only at the default server. The status of qstat is that of
// its last failure, which may concern another job, so each argument must have a record, or be called unknown
// or finished.
constexpr const char* kPbsListScript = R"sh(
ids=$(qselect -u "$(id -un)" -r n) || exit
ids=$(printf '%s\n' $ids "$@" | sort -u)
test -n "$ids" || exit 0
output=$({ errors=$(qstat -f $ids 2>&1 >&3); printf '\n%s\n' "$errors"; } 3>&1)
for id; do
  printf '%s\n' "$output" | grep -E " ${id%%.*}([. ]|\$)" | grep -qE 'Job Id|Job has finished' && continue
  printf '%s\n' "$output" | grep '^qstat' >&2
  exit 1
done
printf '%s\n' "$output"
)sh";

// The cgroups hook confines a job to its chunks, also on an exclusive node. So a chunk gets the processors
// and the memory that every node has. The arguments are the job's name, its nodes, the rest of a chunk, "mem"
// or nothing, and the other options.
constexpr const char* kPbsWholeNodeScript = R"sh(
size=$(pbsnodes -a 2> /dev/null < /dev/null | awk -v with_memory="$4" '
  $1 == "resources_available.ncpus" && $3 > 0 && (!cpus || $3 < cpus) { cpus = $3 + 0 }
  $1 == "resources_available.mem" {
    size = int($3 * 1024 ^ (index("kmgt", substr($3, length($3) - 1, 1)) - 2))
    if (size > 0 && (!memory || size < memory)) memory = size
  }
  END { printf "ncpus=%d", cpus ? cpus : 1; if (memory && with_memory) printf ":mem=%dmb", memory }')
name=$1 chunks=select=$2:$size$3
shift 4
exec qsub -N "$name" -l "$chunks" "$@"
)sh";

class PbsSystem : public BatchSystem {
 public:
  BatchCommand MakeSubmitCommand(const PilotJob& job) const override {
    CommandLine words = {"qsub", "-N", job.name};
    if (job.cores_per_node == 0 && !job.config.is_torque) {
      words = {"sh",
               "-c",
               kPbsWholeNodeScript,
               "sh",
               job.name,
               std::to_string(job.node_count),
               FormatGpuRequest(job),
               DoOptionsSetMemory(job.config.options) ? "" : "mem"};
    }
    // A rerun would only be refused by the agent.
    AppendWords(words, {"-S", "/bin/sh", "-r", "n", "-j", "oe", "-m", "n"});
    // qsub takes only printable ASCII, and a colon follows a host name.
    const bool is_plain_path = std::ranges::all_of(job.directory, [](unsigned char character) {
      return character >= ' ' && character <= '~' && character != ':';
    });
    AppendWords(words, {"-o", is_plain_path ? job.directory + '/' + GetOutputName(job.name) : "/dev/null"});
    AppendWords(words, job.config.is_torque ? ListTorqueResources(job) : ListResources(job));
    if (job.config.time_limit) {
      const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(*job.config.time_limit).count();
      AppendWords(words, {"-l", fmt::format("walltime={}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60,
                                            seconds % 60)});
    }
    AppendWords(words, job.config.options);
    return {words, is_plain_path ? job.script : RedirectScriptOutput(job)};
  }

  std::string ParseJobId(const std::string& output) const override {
    return MatchLine(output, R"((\d+(?:\.[^\s]+)?))");
  }

  CommandLine MakeListCommand(const std::vector<std::string>& job_ids) const override {
    CommandLine words = {"sh", "-c", kPbsListScript, "sh"};
    AppendWords(words, job_ids);
    return words;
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
  static std::string FormatGpuRequest(const PilotJob& job) {
    return job.resources.gpu_count != 0 ? fmt::format(":ngpus={}", job.resources.gpu_count) : "";
  }

  static CommandLine ListResources(const PilotJob& job) {
    if (job.cores_per_node == 0) return {"-l", "place=scatter:excl"};
    std::string chunks = fmt::format("select={}:ncpus={}", job.node_count, job.cores_per_node);
    if (job.resources.memory_size != 0)
      chunks += fmt::format(":mem={}mb", RoundUpToMebibytes(job.resources.memory_size));
    return {"-l", chunks + FormatGpuRequest(job), "-l", "place=scatter"};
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
