// `mpiexec.metacomm`. Its options have one dash and several letters, so CLI11 does not parse them.
#include <fmt/format.h>

#include <charconv>
#include <deque>

#include "cli/command.h"
#include "launcher/supervisor/run.h"

namespace metacomm {
namespace {

constexpr const char* kUsage = R"(Usage: mpiexec.metacomm [OPTION]... PROGRAM [ARGUMENT]...
  -n N, -np N        Number of ranks on this host; default: 1
  --config FILE      Run on these sites instead; -n, if given, must equal their workers plus 1
  --transport NAME   Without --config: shm (default), tcp or ofi
  -wdir DIR          Working directory
  -genv NAME VALUE   Set an environment variable for the ranks on this host; also -x NAME=VALUE
The exit status is that of the first rank that fails.)";

struct MpiexecArguments {
  std::optional<uint32_t> rank_count;
  std::string config_path;
  std::string transport = "shm";
  CommandLine program;
};

[[noreturn]] void ThrowUsageError(const std::string& reason) {
  throw Error(ErrorCode::kInvalidArgument, fmt::format("{}\n{}", reason, kUsage));
}

uint32_t ParseRankCount(const std::string& text) {
  uint32_t count = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, count).ptr != end || count == 0) {
    ThrowUsageError(fmt::format("-n needs a positive integer, found \"{}\"", text));
  }
  return count;
}

MpiexecArguments ParseArguments(const CommandLine& command_line) {
  MpiexecArguments arguments;
  std::deque<std::string> words(command_line.begin(), command_line.end());
  const auto take_word = [&] {
    if (words.empty()) ThrowUsageError("the last option needs a value");
    std::string word = std::move(words.front());
    words.pop_front();
    return word;
  };
  while (!words.empty() && words.front().starts_with('-')) {
    const std::string option = take_word();
    if (option == "--") break;
    if (option == "-n" || option == "-np") {
      arguments.rank_count = ParseRankCount(take_word());
    } else if (option == "--config") {
      arguments.config_path = std::filesystem::absolute(take_word());
    } else if (option == "--transport") {
      arguments.transport = take_word();
    } else if (option == "-wdir") {
      std::filesystem::current_path(take_word());
    } else if (option == "-genv") {
      const std::string name = take_word();
      setenv(name.c_str(), take_word().c_str(), 1);
    } else if (option == "-x") {
      const std::string assignment = take_word();  // A bare name is inherited anyway.
      const size_t separator = assignment.find('=');
      if (separator != std::string::npos)
        setenv(assignment.substr(0, separator).c_str(), &assignment[separator + 1], 1);
    } else if (option != "--oversubscribe") {  // Always allowed.
      ThrowUsageError("unknown option " + option);
    }
  }
  if (words.empty()) ThrowUsageError("no program is given");
  arguments.program.assign(words.begin(), words.end());
  return arguments;
}

Config MakeConfig(const MpiexecArguments& arguments) {
  if (arguments.config_path.empty()) {
    return ParseConfig(fmt::format("{}gateways = 1\ntransport = {}\n",
                                   FormatLocalConfig(arguments.rank_count.value_or(1) - 1),
                                   Json(arguments.transport).dump()),
                       "mpiexec");
  }
  Config config = LoadConfig(arguments.config_path);
  uint32_t world_size = 1;
  for (const SiteConfig& site : config.sites) world_size += site.worker_count;
  if (arguments.rank_count.value_or(world_size) != world_size) {
    ThrowUsageError(fmt::format("-n is {}, but {} has {} ranks", *arguments.rank_count, arguments.config_path,
                                world_size));
  }
  return config;
}

int RunMpiexec(const CommandLine& command_line) {
  if (command_line == CommandLine{"--help"} || command_line == CommandLine{"-h"})
    return std::puts(kUsage) < 0;
  if (command_line == CommandLine{"--version"}) return std::puts("mpiexec.metacomm " METACOMM_VERSION) < 0;
  const MpiexecArguments arguments = ParseArguments(command_line);
  RunOptions options;
  options.config = MakeConfig(arguments);
  const TemporaryDirectory directory;
  options.output_directory = directory.path();
  options.program = arguments.program;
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
