// Each subcommand is one file that defines a static CommandRegistration.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>

namespace metacomm {

// Runs a parsed subcommand and returns the exit status. An Error is printed, and gives status 2 if its code
// is kInvalidArgument and the command's `error_exit_status` otherwise.
using CommandAction = std::function<int()>;

struct CommandRegistration {
  // `define` adds the options to `command` and returns the action.
  CommandRegistration(const char* name, const char* description, CommandAction (*define)(CLI::App& command),
                      int error_exit_status = 1);
};

// Adds the positional words "PROGRAM ARGUMENT...". Those that follow "--" are stored exactly as given.
CLI::Option* AddProgramOption(CLI::App& command, std::vector<std::string>& program);

inline void AddStageOption(CLI::App& command, std::string& stage_name) {
  command.add_option("--stage", stage_name, "Of a study; unit ids are then the rows of this stage")
      ->type_name("NAME");
}

inline void AddRevisionOptions(CLI::App& command, bool& accepts_changes, bool& recomputes) {
  command.add_flag("--accept-changes", accepts_changes,
                   "Resume with another program, arguments or inputs, as the next revision");
  command.add_flag_callback(
      "--recompute", [&] { accepts_changes = recomputes = true; },
      "Like --accept-changes, but compute the saved units again too");
}

}  // namespace metacomm
