#include "launcher/batch/slurm_commands.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <strings.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <regex>
#include <sstream>

#include "launcher/batch/batch_system.h"
#include "launcher/ssh/ssh_wrapper.h"

namespace metacomm {
namespace {

// The word ":" starts another component of a heterogeneous job, even among the arguments of srun's command.
// So a word that has only colons gets one more.
bool HasOnlyColons(const std::string& word) {
  return !word.empty() && word.find_first_not_of(':') == std::string::npos;
}

// The last value of an option, in any of the forms "-J x", "-Jx", "--job-name x" and "--job-name=x".
std::optional<std::string> FindOption(const CommandLine& options, const std::string& short_name,
                                      const std::string& long_name) {
  std::optional<std::string> value;
  for (size_t index = 0; index < options.size(); ++index) {
    const std::string& word = options[index];
    if (word == short_name || word == long_name) {
      if (++index < options.size()) value = options[index];
    } else if (word.starts_with(long_name + "=")) {
      value = word.substr(long_name.size() + 1);
    } else if (word.starts_with(short_name)) {
      value = word.substr(short_name.size());
    }
  }
  return value;
}

// Returns the position after slurm.options: that of the job name, which the task's arguments repeat.
CommandLine::iterator FindOptionsEnd(CommandLine& allocation_command) {
  return std::ranges::find(allocation_command,
                           *(std::ranges::find(allocation_command, "allocation-task") + 1));
}

CommandLine AddClusterOption(const SiteConfig& site, CommandLine command) {
  if (const auto clusters = FindOption(site.batch.options, "-M", "--clusters"))
    command.push_back("--clusters=" + *clusters);
  return command;
}

// The user's variables would add filters to the options, or make scancel ask or signal instead.
CommandLine RemoveOptionVariables(const CommandLine& command) {
  CommandLine result = {"env"};
  for (const char* name :
       {"SQUEUE_ACCOUNT", "SQUEUE_FORMAT2", "SQUEUE_LICENSES", "SQUEUE_NAMES", "SQUEUE_PARTITION",
        "SQUEUE_QOS", "SQUEUE_USERS", "SCANCEL_ACCOUNT", "SCANCEL_BATCH", "SCANCEL_INTERACTIVE",
        "SCANCEL_PARTITION", "SCANCEL_QOS", "SCANCEL_STATE", "SCANCEL_USER", "SCANCEL_WCKEY"})
    AppendWords(result, {"-u", name});
  AppendWords(result, command);
  return result;
}

// Returns the rest of the first line that starts with `prefix`. With --clusters, squeue prints a heading.
std::string FindLine(const std::string& output, const std::string& prefix) {
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(prefix)) return line.substr(prefix.size());
  }
  return "";
}

}  // namespace

std::string MakeJobName(const SiteConfig& site, uint64_t run_id, Rank first_rank) {
  const std::string prefix =
      FindOption(site.batch.options, "-J", "--job-name").value_or("metacomm-" + site.name);
  return fmt::format("{}-{:016x}-{}", prefix, run_id, first_rank);
}

CommandLine MakeTaskCommand(const SiteConfig& site, const AllocationShare& share,
                            const CommandLine& rank_command) {
  CommandLine task_command = MakeSiteCommand(
      site, /*is_remote=*/true,
      {"allocation-task", "--job-name=" + share.job_name, fmt::format("--first-rank={}", share.first_rank),
       fmt::format("--count={}", share.worker_count),
       fmt::format("--additional-workers={}", site.has_automatic_workers),
       fmt::format("--idle-seconds={}", ToSeconds(site.batch.idle_timeout))});
  // The nodes may have a directory that the submit host lacks. srun passes on a relative one that it has.
  if (site.working_directory.starts_with('/'))
    task_command.push_back("--working-directory=" + site.working_directory);
  task_command.emplace_back("--");
  for (const std::string& word : rank_command)
    task_command.push_back(HasOnlyColons(word) ? word + ':' : word);
  return task_command;
}

CommandLine MakeAllocationCommand(const SiteConfig& site, const AllocationShare& share,
                                  const CommandLine& rank_command) {
  const uint32_t workers_per_node = (share.worker_count + share.node_count - 1) / share.node_count;
  // Without --no-kill, --kill-on-bad-exit=0 and --wait=0, one failed node or task would end the allocation.
  // --input and --output override SLURM_STDINMODE and SLURM_STDOUTMODE. By default, srun would pass on the
  // resource limits of the login node.
  CommandLine command = {"srun",
                         fmt::format("--nodes={}", share.node_count),
                         fmt::format("--ntasks={}", share.node_count),
                         "--ntasks-per-node=1",
                         "--no-kill",
                         "--kill-on-bad-exit=0",
                         "--wait=0",
                         "--mpi=none",
                         "--input=all",
                         "--output=all",
                         "--export=ALL",
                         "--propagate=NONE"};
  if (!site.has_automatic_workers)
    command.push_back(fmt::format("--cpus-per-task={}", workers_per_node * site.cores_per_worker));
  CommandLine options;
  if (site.batch.time_limit)
    options = {
        fmt::format("--time={}", std::chrono::ceil<std::chrono::minutes>(*site.batch.time_limit).count())};
  AppendWords(options, site.batch.options);
  const CommandLine name_option = {"--job-name=" + share.job_name};
  const CommandLine task_command = MakeTaskCommand(site, share, rank_command);
  std::vector<CommandLine> parts = {command, options, name_option, task_command};
  const bool takes_whole_nodes =
      site.has_automatic_workers && !FindOption(site.batch.options, "-c", "--cpus-per-task");
  if (takes_whole_nodes && site.batch.submit_host.empty() && std::getenv("SLURM_JOB_ID") != nullptr) {
    parts.front().emplace_back("--whole");  // Unlike srun, salloc would request a second job.
  } else if (takes_whole_nodes) {
    // The --exclusive of srun implies --exact, which gives the task only one of its node's processors.
    const CommandLine allocation = {"salloc", "--exclusive", "--no-kill",
                                    fmt::format("--nodes={}", share.node_count)};
    parts = {allocation, options, name_option, command, task_command};
  }
  command.clear();
  for (const CommandLine& words : parts) AppendWords(command, words);
  return command;
}

void ExportTaskVariables(CommandLine& allocation_command, const std::vector<std::string>& assignments) {
  const auto options_end = FindOptionsEnd(allocation_command);
  const auto value = FindOption({allocation_command.begin(), options_end}, "--export", "--export");
  if (!value || strcasecmp(value->c_str(), "ALL") == 0) return;
  // NONE allows no names beside it, and a list without ALL exports nothing else.
  std::vector<std::string> items;
  if (strcasecmp(value->c_str(), "NONE") != 0) items.push_back(*value);
  for (const std::string& assignment : assignments)
    items.push_back(assignment.substr(0, assignment.find('=')));
  allocation_command.insert(options_end, fmt::format("--export={}", fmt::join(items, ",")));
}

void ExcludeNodes(CommandLine& allocation_command, const std::set<std::string>& nodes,
                  const Path& working_directory) {
  if (nodes.empty()) return;
  const auto options_end = FindOptionsEnd(allocation_command);
  const std::string value =
      FindOption({allocation_command.begin(), options_end}, "-x", "--exclude").value_or("");
  std::vector<std::string> items(nodes.begin(), nodes.end());
  if (value.find('/') != std::string::npos) {
    std::ifstream file(working_directory / value);
    for (std::string line; std::getline(file, line);) {
      std::istringstream words(line.substr(0, line.find('#')));
      for (std::string word; words >> word;) items.push_back(word);
    }
  } else if (!value.empty()) {
    items.push_back(value);
  }
  allocation_command.insert(options_end, fmt::format("--exclude={}", fmt::join(items, ",")));
}

void RequestResources(CommandLine& allocation_command, const NodeResources& resources) {
  CommandLine options;
  if (resources.memory_size != 0)
    options.push_back(fmt::format("--mem={}M", RoundUpToMebibytes(resources.memory_size)));
  const CommandLine given_options(allocation_command.begin(), FindOptionsEnd(allocation_command));
  // Only the last --gres counts.
  const std::string gres = FindOption(given_options, "--gres=", "--gres").value_or("");
  const bool has_gpus = HasMatchingOption({gres}, "(^|,)(gres[:/])?gpu(:|,|$)") ||
                        std::ranges::any_of(given_options, [](const std::string& option) {
                          return option.starts_with("-G") || option.starts_with("--gpus");
                        });
  if (resources.gpu_count != 0 && !has_gpus)
    options.push_back(fmt::format("--gres={}{}gpu:{}", gres, gres.empty() ? "" : ",", resources.gpu_count));
  allocation_command.insert(FindOptionsEnd(allocation_command), options.begin(), options.end());
}

std::vector<std::string> ListMemoryVariables(CommandLine allocation_command) {
  allocation_command.erase(FindOptionsEnd(allocation_command), allocation_command.end());
  std::vector<std::string> variables;
  for (const auto& [option, name] : {std::pair("--mem", "MEMORY"), {"--mem-per-cpu", "MEMORY_PER_CPU"}}) {
    // A short name is a prefix, so it must not match the other option.
    std::string value = FindOption(allocation_command, std::string(option) + "=", option).value_or("0");
    if (!value.empty() && std::toupper(value.back()) == 'B') value.pop_back();
    const size_t unit_index =
        value.empty() ? std::string::npos
                      : std::string_view("KMGT").find(static_cast<char>(std::toupper(value.back())));
    if (unit_index != std::string::npos) value.pop_back();
    if (const uint64_t count = ParseNumber<uint64_t>(value).value_or(0))
      variables.push_back(
          fmt::format("METACOMM_ALLOCATED_{}={}", name,
                      count << (unit_index == std::string::npos ? 20 : 10 + 10 * unit_index)));
  }
  return variables;
}

CommandLine MakeReleaseCommand(const SiteConfig& site, const AllocationShare& share) {
  return AddClusterOption(site, RemoveOptionVariables({"scancel", "--quiet", "--name=" + share.job_name}));
}

CommandLine MakePendingReasonQuery(const SiteConfig& site, const AllocationShare& share) {
  return AddClusterOption(site, RemoveOptionVariables({"squeue", "--noheader", "--states=PENDING",
                                                       "--format=%t %r", "--name=" + share.job_name}));
}

std::string ParsePendingReason(const std::string& output) {
  const std::string reason = FindLine(output, "PD ");
  return reason == "None" ? "" : reason;
}

bool IsBlockingReason(const std::string& reason) {
  const auto contains = [&](std::string_view part) { return reason.find(part) != std::string::npos; };
  // A limit on RunMinutes counts only running jobs; any other on minutes is a budget that is used up.
  constexpr std::array kParts = {"Partition",      "PerJob",         "PerNode",    "QOSMin",
                                 "BadConstraints", "Invalid",        "NotAllowed", "Held",
                                 "held",           "NeverSatisfied", "Minutes"};
  return std::ranges::any_of(kParts, contains) && !contains("RunMinutes");
}

// The id of an array's last job also selects the array's other jobs, which %A tells apart.
CommandLine MakeTimeLeftQuery(const std::string& job_id) {
  return RemoveOptionVariables(
      {"squeue", "--noheader", "--states=RUNNING", "--format=%A %L", "--jobs=" + job_id});
}

std::optional<Duration> ParseTimeLeft(const std::string& output, const std::string& job_id) {
  const std::string text = FindLine(output, job_id + " ");
  if (text == "UNLIMITED") return Duration::max();
  // "INVALID" is no answer: it means that the limit has passed, or that more than 365 days remain.
  static const std::regex syntax(R"((?:(\d{1,4})-)?(?:(\d\d?):)?(\d\d?):(\d\d))");
  std::smatch match;
  if (!std::regex_match(text, match, syntax)) return std::nullopt;
  const auto get_number = [&](size_t index) { return match[index].matched ? std::stoi(match[index]) : 0; };
  // Slurm subtracts whole seconds.
  return std::max<Duration>(
      get_number(1) * 24h + get_number(2) * 1h + get_number(3) * 1min + (get_number(4) - 1) * 1s, 0s);
}

CommandLine UnescapeRankCommand(CommandLine command) {
  for (std::string& word : command) {
    if (HasOnlyColons(word)) word.pop_back();
  }
  return command;
}

Path SelectTemporaryRunParent(const Config& config, const Path& shared_path) {
  const bool submits_locally = std::ranges::any_of(config.sites, [](const SiteConfig& site) {
    return site.launcher == LauncherKind::kBatch &&
           (site.batch.submit_host.empty() || site.batch.submit_host == GetHostName());
  });
  if (submits_locally) {
    if (Path parent = FindExistingAncestor(shared_path); access(parent.c_str(), W_OK) == 0) return parent;
  }
  return std::filesystem::temp_directory_path();
}

void RemoveJobStepVariables() {
  if (std::getenv("SLURM_STEP_ID") == nullptr) return;
  // SLURM_JOB_ID stays, because scripts name directories by it. Launchers look for the older SLURM_JOBID.
  constexpr std::array<std::string_view, 27> kPrefixes = {"PMI_",
                                                          "PMIX_",
                                                          "SLURM_PMI",
                                                          "SLURM_MPI_TYPE",
                                                          "SLURM_STEP",
                                                          "SLURM_SRUN_COMM_",
                                                          "SLURM_LAUNCH_NODE_",
                                                          "SLURM_PROCID=",
                                                          "SLURM_LOCALID=",
                                                          "SLURM_NODEID=",
                                                          "SLURM_GTIDS=",
                                                          "SLURM_TASK_PID=",
                                                          "SLURM_NTASKS",
                                                          "SLURM_NPROCS=",
                                                          "SLURM_TASKS_PER_NODE=",
                                                          "SLURM_JOBID=",
                                                          "SLURM_NODELIST=",
                                                          "SLURM_JOB_NODELIST=",
                                                          "SLURM_NNODES=",
                                                          "SLURM_JOB_NUM_NODES=",
                                                          "SLURM_JOB_CPUS_PER_NODE=",
                                                          "SLURM_CPUS_ON_NODE=",
                                                          "SLURM_CPUS_PER_TASK=",
                                                          "SLURM_TRES_PER_TASK=",
                                                          "SLURM_CPU_BIND",
                                                          "SLURM_MEM_BIND",
                                                          "SLURM_DISTRIBUTION="};
  std::vector<std::string> names;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view assignment = *variable;
    if (std::ranges::any_of(kPrefixes,
                            [&](std::string_view prefix) { return assignment.starts_with(prefix); })) {
      names.emplace_back(assignment.substr(0, assignment.find('=')));
    }
  }
  for (const std::string& name : names) unsetenv(name.c_str());
  setenv("SLURM_OVERLAP", "1", 1);
}

// No variable stands for --nodelist, and overlapping steps would all start on the job's first node.
std::vector<std::string> BindStepsToNode(const Path& directory, uint32_t task_count) {
  const char* node_name = std::getenv("SLURMD_NODENAME");
  if (node_name == nullptr || std::getenv("SLURM_OVERLAP") == nullptr) return {};
  std::string lines;
  for (uint32_t index = 0; index < task_count; ++index) lines += fmt::format("{}\n", node_name);
  const Path path = directory / fmt::format("slurm-hosts@{}-{}", node_name, task_count);
  try {
    std::filesystem::create_directories(directory);
    ReplaceFile(path, lines, {.is_durable = false});
  } catch (const std::runtime_error& error) {
    LogMessage(error.what());
  }
  return {"SLURM_HOSTFILE=" + path.string()};
}

}  // namespace metacomm
