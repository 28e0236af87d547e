// Sun Grid Engine and its descendants.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <sstream>

#include "launcher/batch/batch_system.h"

namespace metacomm {
namespace {

// Returns the text of the first such element. Names and states have nothing that XML would escape.
std::string FindElement(std::string_view text, std::string_view tag) {
  const std::string start_tag = fmt::format("<{}>", tag);
  const size_t offset = text.find(start_tag);
  if (offset == std::string_view::npos) return "";
  text.remove_prefix(offset + start_tag.size());
  return std::string(text.substr(0, text.find('<')));
}

class GridEngineSystem : public BatchSystem {
 public:
  BatchCommand MakeSubmitCommand(const PilotJob& job) const override {
    const BatchConfig& config = job.config;
    // Without "-w e", an impossible request would wait. Without -notify, SIGKILL would come without warning.
    CommandLine words = {"qsub", "-terse", "-w", "e",       "-notify", "-r", "n",
                         "-b",   "n",      "-S", "/bin/sh", "-j",      "y"};
    // The colon precedes a path for every host. A comma separates paths, and a dollar sign begins a variable.
    const bool is_plain_path = job.directory.find_first_of(",$") == std::string::npos;
    AppendWords(
        words, {"-N", job.name, "-o",
                is_plain_path ? fmt::format(":{}/{}", job.directory, GetOutputName(job.name)) : "/dev/null"});
    const uint32_t slot_count = job.node_count * job.cores_per_node;
    // A range takes as many slots as are free.
    if (slot_count != 1)
      AppendWords(words,
                  {"-pe", config.parallel_environment, slot_count == 0 ? "1-" : std::to_string(slot_count)});
    const auto add_resource = [&](const std::string& text) { AppendWords(words, {"-l", text}); };
    if (config.time_limit)
      add_resource(
          fmt::format("h_rt={}", std::chrono::ceil<std::chrono::seconds>(*config.time_limit).count()));
    // The request is for each slot.
    if (job.resources.memory_size != 0) {
      add_resource(fmt::format("{}={}M", config.memory_resource,
                               RoundUpToMebibytes(job.resources.memory_size / job.cores_per_node)));
    }
    if (job.resources.gpu_count != 0)
      add_resource(fmt::format("{}={}", config.gpu_resource, job.resources.gpu_count));
    if (!job.excluded_nodes.empty()) add_resource(fmt::format("h=!({})", fmt::join(job.excluded_nodes, "|")));
    AppendWords(words, config.options);
    return {words, is_plain_path ? job.script : RedirectScriptOutput(job)};
  }

  std::string ParseJobId(const std::string& output) const override { return MatchLine(output, R"((\d+))"); }

  CommandLine MakeListCommand(const std::vector<std::string>& /*job_ids*/) const override {
    return {"sh", "-c", R"sh(exec qstat -xml -s prs -u "$(id -un)")sh"};
  }

  std::optional<std::vector<ListedJob>> ParseJobList(bool is_success, const std::string& output,
                                                     const std::string& /*errors*/) const override {
    if (!is_success || output.find("</job_info>") == std::string::npos) return std::nullopt;
    std::vector<ListedJob> jobs;
    for (size_t offset = 0; (offset = output.find("<job_list", offset)) != std::string::npos; ++offset) {
      const std::string_view element =
          std::string_view(output).substr(offset, output.find("</job_list>", offset) - offset);
      const std::string state = FindElement(element, "state");
      ListedJob job{FindElement(element, "JB_job_number"), FindElement(element, "JB_name")};
      if (state.find('E') != std::string::npos) {
        job.state = BatchJobState::kFailed;
      } else if (state.find('q') == std::string::npos) {
        job.state = BatchJobState::kRunning;
      } else if (state.find('h') != std::string::npos) {
        job = {job.id, job.name, BatchJobState::kHeld, "hold state " + state};
      }
      job.was_requeued = state.find('R') != std::string::npos;
      jobs.push_back(std::move(job));
    }
    return jobs;
  }

  CommandLine MakeReasonQuery(const std::string& job_id) const override { return {"qstat", "-j", job_id}; }

  void ParseReason(const std::string& output, ListedJob& job) const override {
    job.reason = MatchLine(output, R"(error reason\s+\d+:\s*(.*))");
    // The scheduler's setting schedd_job_info is off by default, which this line then says.
    if (job.reason.empty()) job.reason = MatchLine(output, R"(scheduling info:\s*(.*))");
  }

  CommandLine MakeCancelCommand(const std::vector<std::string>& job_ids) const override {
    CommandLine words = {"qdel"};
    AppendWords(words, job_ids);
    return words;
  }

  bool DoOptionsSetMemory(const CommandLine& options) const override {
    return HasMatchingOption(options, R"((mem\w*|h_rss|h_data|virtual_free|\bvf|\bmf)=)");
  }

  JobPlacement ReadPlacement(const Variables& variables, const TextReader& read_text) const override {
    JobPlacement placement;
    for (const std::string& line : ListLines(read_text(GetVariable(variables, "PE_HOSTFILE")))) {
      if (JobHost host; std::istringstream(line) >> host.name >> host.slot_count)
        AddJobHost(placement.hosts, host);
    }
    if (placement.hosts.empty() && variables.contains("HOSTNAME"))
      placement.hosts.push_back({variables.at("HOSTNAME")});
    return placement;
  }

  CommandLine MakeRemotePrefix(const JobHost& host) const override {
    return {"qrsh", "-inherit", "-nostdin", "-noshell", host.name};
  }

  // SIGUSR1 precedes a suspension, which would stop the pilot but not its members.
  bool AnnouncesEnd(int /*signal_number*/) const override { return true; }
};

}  // namespace

const BatchSystem& GetGridEngine() {
  static const GridEngineSystem system;
  return system;
}

}  // namespace metacomm
