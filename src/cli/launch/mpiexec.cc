// `mpiexec.metacomm`. Its options have one dash and several letters, so CLI11 does not parse them.
#include <fmt/format.h>

#include <deque>
#include <map>
#include <regex>

#include "base/text.h"
#include "cli/command.h"
#include "launcher/batch/slurm_commands.h"
#include "launcher/process/child_process.h"
#include "launcher/ssh/deployment.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "launcher/supervisor/run.h"

namespace metacomm {
namespace {

constexpr const char* kUsage =
    R"(Usage: mpiexec.metacomm [OPTION]... PROGRAM [ARGUMENT]... [: [OPTION]... PROGRAM [ARGUMENT]...]...
For one program:
  -n N, -np N        Number of ranks on this host; default: 1
  -wdir DIR          Working directory; the first is the default of later programs
  -env NAME VALUE    Set an environment variable
For all programs:
  --config FILE      Run on these sites instead; -n, if given, must total their workers plus 1
  --transport NAME   Without --config: shm (default), tcp or ofi
  -genv NAME VALUE   Set an environment variable; also -x NAME=VALUE
  -host LIST, -hostfile FILE
                     They may name only this host; its slots are the default of -n
The options of other launchers for binding, mapping and tuning are ignored.
The exit status is that of the first rank that fails.)";

// Without their leading dashes.
const std::map<std::string_view, int> kIgnoredOptionValueCounts = {{"allow-run-as-root", 0},
                                                                   {"bind-to", 1},
                                                                   {"bind-to-core", 0},
                                                                   {"bind-to-none", 0},
                                                                   {"bynode", 0},
                                                                   {"byslot", 0},
                                                                   {"envall", 0},
                                                                   {"envlist", 1},
                                                                   {"genvall", 0},
                                                                   {"genvlist", 1},
                                                                   {"gmca", 2},
                                                                   {"launcher", 1},
                                                                   {"map-by", 1},
                                                                   {"mca", 2},
                                                                   {"oversubscribe", 0},
                                                                   {"prtemca", 2},
                                                                   {"q", 0},
                                                                   {"quiet", 0},
                                                                   {"rank-by", 1},
                                                                   {"report-bindings", 0},
                                                                   {"use-hwthread-cpus", 0}};

// One of the programs that colons separate.
struct Application {
  std::optional<uint32_t> rank_count;
  Path working_directory;
  CommandLine variables;  // NAME=VALUE
  CommandLine program;
};

struct MpiexecArguments {
  std::optional<uint32_t> ranks_per_host;
  uint32_t slot_count = 1;  // Of the host list.
  std::string config_path;
  std::string transport = "shm";
  CommandLine variables;
  std::vector<Application> applications;
};

[[noreturn]] void ThrowUsageError(const std::string& reason) {
  throw Error(ErrorCode::kInvalidArgument, fmt::format("{}\n{}", reason, kUsage));
}

uint32_t ParseRankCount(const std::string& text) {
  const uint32_t count = ParseNumber<uint32_t>(text).value_or(0);
  if (count == 0) ThrowUsageError(fmt::format("-n needs a positive integer, found \"{}\"", text));
  return count;
}

// `list` has names that commas or lines separate, each perhaps with a number of slots or a comment.
// Refuses any host but this one.
uint32_t CountLocalSlots(const std::string& list) {
  static const std::regex entry_syntax(
      R"((?:^|[,\n])[ \t]*([^\s,:#]+)(?:(?::|[ \t]+slots=)(\d+))?[^,\n#]*(?:#.*)?|#.*)");
  const std::string own_name = GetHostName();
  uint32_t slot_count = 0;
  for (std::sregex_iterator entry(list.begin(), list.end(), entry_syntax), end; entry != end; ++entry) {
    const std::string host = entry->str(1);
    if (host.empty()) continue;
    if (host != "localhost" && host != "127.0.0.1" && host != own_name && !own_name.starts_with(host + "."))
      ThrowUsageError(fmt::format("{} is not this host; list other hosts in a file for --config", host));
    slot_count += (*entry)[2].matched ? ParseRankCount(entry->str(2)) : 1;
  }
  return std::max(slot_count, 1U);
}

class ArgumentParser {
 public:
  explicit ArgumentParser(const CommandLine& command_line)
      : words_(command_line.begin(), command_line.end()) {}

  MpiexecArguments Parse() {
    while (true) {
      Application& application = arguments_.applications.emplace_back();
      while (!words_.empty() && words_.front().starts_with('-')) {
        const std::string option = TakeWord();
        if (option == "--") break;
        ParseOption(option, application);
      }
      while (!words_.empty() && words_.front() != ":") application.program.push_back(TakeWord());
      if (application.program.empty()) ThrowUsageError("no program is given");
      if (words_.empty()) return arguments_;
      words_.pop_front();
    }
  }

 private:
  std::string TakeWord() {
    if (words_.empty()) ThrowUsageError("the last option needs a value");
    std::string word = std::move(words_.front());
    words_.pop_front();
    return word;
  }

  // Accepts NAME=VALUE and NAME VALUE.
  std::string TakeAssignment() {
    const std::string word = TakeWord();
    return word.find('=') != std::string::npos ? word : word + "=" + TakeWord();
  }

  void ParseOption(const std::string& option, Application& application) {
    std::string name = option.substr(option.starts_with("--") ? 2 : 1);
    if (const size_t separator = name.find('='); separator != std::string::npos) {
      words_.push_front(name.substr(separator + 1));
      name.resize(separator);
    }
    const auto is_one_of = [&](std::initializer_list<std::string_view> names) {
      return std::ranges::count(names, name) != 0;
    };
    if (is_one_of({"n", "np", "c"})) {
      application.rank_count = ParseRankCount(TakeWord());
    } else if (is_one_of({"ppn", "perhost", "N", "npernode"})) {
      arguments_.ranks_per_host = ParseRankCount(TakeWord());
    } else if (name == "config") {
      arguments_.config_path = std::filesystem::absolute(TakeWord());
    } else if (name == "transport") {
      arguments_.transport = TakeWord();
    } else if (is_one_of({"wdir", "wd"})) {
      application.working_directory = std::filesystem::absolute(TakeWord());
    } else if (is_one_of({"env", "genv"})) {
      (name == "env" ? application.variables : arguments_.variables).push_back(TakeAssignment());
    } else if (name == "x") {
      const std::string word = TakeWord();
      const char* const value = std::getenv(word.c_str());
      if (word.find('=') != std::string::npos) arguments_.variables.push_back(word);
      if (value != nullptr) arguments_.variables.push_back(word + "=" + value);
    } else if (is_one_of({"host", "hosts", "H"})) {
      arguments_.slot_count = CountLocalSlots(TakeWord());
    } else if (is_one_of({"hostfile", "machinefile", "f"})) {
      arguments_.slot_count = CountLocalSlots(ReadFile(TakeWord()));
    } else if (const auto entry = kIgnoredOptionValueCounts.find(name);
               entry != kIgnoredOptionValueCounts.end()) {
      for (int index = 0; index < entry->second; ++index) TakeWord();
    } else {
      ThrowUsageError("unknown option " + option);
    }
  }

  std::deque<std::string> words_;
  MpiexecArguments arguments_;
};

Config MakeConfig(const MpiexecArguments& arguments) {
  std::optional<uint32_t> rank_count = arguments.applications[0].rank_count;
  if (arguments.applications.size() > 1) {
    rank_count = 0;
    for (const Application& application : arguments.applications)
      *rank_count += application.rank_count.value_or(1);
  }
  if (arguments.config_path.empty()) {
    const uint32_t worker_count =
        rank_count.value_or(arguments.ranks_per_host.value_or(arguments.slot_count)) - 1;
    return ParseConfig(fmt::format("{}gateways = 1\ntransport = {}\n", FormatLocalConfig(worker_count),
                                   Json(arguments.transport).dump()),
                       "mpiexec");
  }
  Config config = LoadConfig(arguments.config_path);
  uint32_t world_size = 1;
  for (const SiteConfig& site : config.sites) {
    world_size += site.worker_count;
    if (site.has_automatic_workers)
      ThrowUsageError(fmt::format(R"(site {} has workers = "auto", but MPI needs a number)", site.name));
    if (!site.program.empty() && arguments.applications.size() > 1) {
      ThrowUsageError(fmt::format("site {} has one `program`, which cannot replace several", site.name));
    }
  }
  if (rank_count.value_or(world_size) != world_size) {
    ThrowUsageError(
        fmt::format("-n is {}, but {} has {} ranks", *rank_count, arguments.config_path, world_size));
  }
  return config;
}

// The command of every rank: a shell that replaces itself by the application of its rank.
CommandLine MakeSelectingCommand(const MpiexecArguments& arguments) {
  std::string script;
  uint32_t end_rank = 0;
  for (const Application& application : arguments.applications) {
    end_rank += application.rank_count.value_or(1);
    CommandLine variables = {fmt::format("METACOMM_APPNUM={}", &application - arguments.applications.data())};
    variables.insert(variables.end(), application.variables.begin(), application.variables.end());
    const Path directory = application.working_directory.empty() ? "." : application.working_directory;
    script += fmt::format("if [ $METACOMM_RANK -lt {} ]; then cd {} || exit; export {}; exec {}; fi; ",
                          end_rank, FormatShellCommand({directory}), FormatShellCommand(variables),
                          FormatShellCommand(application.program));
  }
  return {"sh", "-c", script};
}

int RunMpiexec(const CommandLine& command_line) {
  if (command_line == CommandLine{"--help"} || command_line == CommandLine{"-h"})
    return std::puts(kUsage) < 0;
  if (command_line == CommandLine{"--version"}) return std::puts("mpiexec.metacomm " METACOMM_VERSION) < 0;
  const MpiexecArguments arguments = ArgumentParser(command_line).Parse();
  const Application& first = arguments.applications[0];
  const bool has_one_program = arguments.applications.size() == 1;
  if (!first.working_directory.empty()) std::filesystem::current_path(first.working_directory);
  CommandLine variables = arguments.variables;
  if (has_one_program) AppendWords(variables, first.variables);
  SetVariables(variables);
  RunOptions options;
  options.config = MakeConfig(arguments);
  options.config.settings.variables = variables;
  const TemporaryDirectory directory(SelectTemporaryRunParent(options.config, "."));
  options.output_directory = directory.path();
  options.program = has_one_program ? first.program : MakeSelectingCommand(arguments);
  DeployToSites(options.config, options.program);
  options.is_quiet = options.is_temporary = options.is_mpiexec = true;
  return RunJob(options);
}

CommandAction DefineMpiexec(CLI::App& command) {
  const auto command_line = std::make_shared<CommandLine>();
  command.group("");
  AddProgramOption(command, *command_line)->required(false);
  return [command_line] { return RunMpiexec(*command_line); };
}

const CommandRegistration kMpiexec("mpiexec", "Run an MPI program in a temporary directory", DefineMpiexec);

}  // namespace
}  // namespace metacomm
