// The commands that steer a job.
#include "launcher/supervisor/control.h"

#include <fmt/format.h>

#include <set>

#include "cli/command.h"
#include "launcher/config/host_list.h"

namespace metacomm {
namespace {

std::shared_ptr<std::string> AddDirectoryOption(CLI::App& command) {
  auto directory = std::make_shared<std::string>();
  command.add_option("directory", *directory, "Output directory")->required();
  return directory;
}

CommandAction DefineChange(CLI::App& command, std::function<void(Json&)> change, const char* confirmation) {
  return [directory = AddDirectoryOption(command), change = std::move(change), confirmation] {
    UpdateControl(*directory, change);
    std::puts(confirmation);
    return 0;
  };
}

CommandAction DefinePause(CLI::App& command) {
  return DefineChange(
      command, [](Json& control) { control["paused"] = true; },
      "Paused: running units finish, and no others start until `metacomm resume`.");
}

CommandAction DefineResume(CLI::App& command) {
  return DefineChange(
      command, [](Json& control) { control["paused"] = false; },
      "No longer paused. A job that is not running resumes with its `metacomm run` command.");
}

CommandAction DefineRecover(CLI::App& command) {
  return DefineChange(
      command, [](Json& control) { control["recover"] = true; },
      "The next run will accept a log that lacks acknowledged results, and recompute them.");
}

CommandAction DefineCancel(CLI::App& command) {
  return [directory = AddDirectoryOption(command)] {
    std::puts(CancelJob(*directory) ? "The job has stopped. Saved results are kept."
                                    : "The job is not running.");
    return 0;
  };
}

struct ExcludeArguments {
  std::vector<std::string> patterns;
  bool is_undone = false;
};

CommandAction DefineExclude(CLI::App& command) {
  const auto directory = AddDirectoryOption(command);
  const auto arguments = std::make_shared<ExcludeArguments>();
  command.add_option("hosts", arguments->patterns, "Host names, or ranges such as n[001-004]")->required();
  command.add_flag("--undo", arguments->is_undone, "Use these hosts again");
  return [directory, arguments] {
    std::set<std::string> hosts;
    UpdateControl(*directory, [&](Json& control) {
      hosts = control["excluded_hosts"].get<std::set<std::string>>();
      for (const std::string& pattern : arguments->patterns) {
        for (const std::string& host : ExpandHostPattern(pattern)) {
          hosts.erase(host);
          if (!arguments->is_undone) hosts.insert(host);
        }
      }
      control["excluded_hosts"] = hosts;
    });
    fmt::print("Excluded hosts: {}\n", hosts.empty() ? "none" : fmt::to_string(fmt::join(hosts, ", ")));
    return 0;
  };
}

const CommandRegistration kPause("pause", "Start no more units until resume", DefinePause);
const CommandRegistration kResume("resume", "Undo pause", DefineResume);
const CommandRegistration kCancel("cancel", "Stop a job, keeping its saved results", DefineCancel);
const CommandRegistration kExclude("exclude", "Give no more units to some hosts", DefineExclude);
const CommandRegistration kRecover("recover", "Recompute acknowledged results that the log has lost",
                                   DefineRecover);

}  // namespace
}  // namespace metacomm
