#include "launcher/batch/batch_system.h"

#include <algorithm>
#include <regex>

#include "launcher/ssh/ssh_wrapper.h"

namespace metacomm {

const BatchSystem& GetBatchSystem(BatchSystemKind system) {
  METACOMM_CHECK(UsesPilotJobs(system));
  if (system == BatchSystemKind::kPbs) return GetPbs();
  if (system == BatchSystemKind::kGridEngine) return GetGridEngine();
  return system == BatchSystemKind::kHtCondor ? GetHtCondor() : GetLsf();
}

bool RequestsMemory(const AllocationPlan& plan) {
  const BatchConfig& config = plan.config;
  if (config.system == BatchSystemKind::kEmulated || plan.share.has_additional_workers) return false;
  if (config.system == BatchSystemKind::kSlurm)
    return !HasMatchingOption(config.options, "^--mem(=|$|-per-)");
  return !GetBatchSystem(config.system).DoOptionsSetMemory(config.options);
}

std::vector<std::string> ListRequestableVariables(const AllocationPlan& plan) {
  const BatchConfig& config = plan.config;
  std::vector<std::string> variables = {"METACOMM_REQUESTABLE_GPUS=" + std::to_string(config.gpu_count)};
  if (RequestsMemory(plan)) {
    variables.push_back("METACOMM_REQUESTABLE_MEMORY=" +
                        (config.memory_size != 0 ? std::to_string(config.memory_size) : "installed"));
  }
  return variables;
}

std::vector<std::string> ListLines(std::string_view text) {
  std::vector<std::string> lines;
  for (const std::string_view line : SplitText(text, '\n')) {
    if (!TrimWhitespace(line).empty()) lines.emplace_back(TrimWhitespace(line));
  }
  return lines;
}

std::string MatchLine(std::string_view text, const char* pattern) {
  // std::regex uses stack in proportion to the text.
  constexpr size_t kMaximumLineSize = 2000;
  const std::regex syntax(pattern);
  for (std::string& line : ListLines(text)) {
    line.resize(std::min(line.size(), kMaximumLineSize));
    if (std::smatch match; std::regex_match(line, match, syntax)) return match[1];
  }
  return "";
}

bool HasMatchingOption(const CommandLine& options, const char* pattern) {
  const std::regex syntax(pattern, std::regex::icase);
  return std::ranges::any_of(options,
                             [&](const std::string& option) { return std::regex_search(option, syntax); });
}

std::string GetVariable(const Variables& variables, const std::string& name) {
  const auto entry = variables.find(name);
  return entry == variables.end() ? "" : entry->second;
}

std::string RedirectScriptOutput(const PilotJob& job) {
  const size_t offset = job.script.find('\n') + 1;
  return job.script.substr(0, offset) + "exec >> " +
         FormatShellCommand({job.directory + '/' + GetOutputName(job.name)}) + " 2>&1\n" +
         job.script.substr(offset);
}

void AddJobHost(std::vector<JobHost>& hosts, JobHost host) {
  const auto earlier = std::ranges::find(hosts, host.name, &JobHost::name);
  if (earlier == hosts.end()) return hosts.push_back(std::move(host));
  earlier->slot_count += host.slot_count;
}

}  // namespace metacomm
