#include <cstdio>
#include <map>
#include <span>

#include "base/error.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/portable_start.h"
#include "ensemble/worker/resources/node_commands.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "launcher/takeover/holder_directory.h"

namespace metacomm {
namespace {

struct Command {
  const char* description;
  CommandAction (*define)(CLI::App&);
  int error_exit_status;
};

std::map<std::string, Command>& GetCommands() {
  static std::map<std::string, Command> commands;
  return commands;
}

// CLI11 would split a word such as "[a,b]" into a list, unless something precedes the bracket.
constexpr char kLiteralMarker = '\x01';

// Returns the arguments in the reverse order that CLI11 takes.
std::vector<std::string> MarkLiteralArguments(int argument_count, char** arguments) {
  std::vector<std::string> words;
  bool is_literal = false;
  for (std::string word : std::span(arguments, argument_count).subspan(1)) {
    if (is_literal && (word.starts_with('[') || word.starts_with(kLiteralMarker)))
      word.insert(0, 1, kLiteralMarker);
    is_literal |= word == "--";
    words.push_back(std::move(word));
  }
  return {words.rbegin(), words.rend()};
}

// Lets a command that takes an output directory work on the host of any holder of the log. Those that name it
// DIR only read, and so may use the copy of a run that has stopped.
void AcceptHolderDirectories(CLI::App& command) {
  for (const std::string name : {"DIR", "directory"}) {
    CLI::Option* option = command.get_option_no_throw(name);
    if (option == nullptr || !option->get_positional() || command.get_group().empty()) continue;
    const bool reads_log = name == "DIR";
    const bool is_status = command.get_name() == "status";
    const CLI::Option* allows_outdated =
        !reads_log ? nullptr
                   : command.add_flag("--allow-outdated")
                         ->description("Read a replica's copy although its results may have been discarded");
    option->transform([=](const std::string& path) {
      return reads_log ? FindResultDirectory(path, {GetExecutablePath(), allows_outdated->count() > 0})
                       : ResolveOutputDirectory(path, is_status).string();
    });
  }
}

// Sets `error_exit_status` once the command is known.
int RunCommandLine(int argument_count, char** arguments, int& error_exit_status) {
  CLI::App application("Runs one job across unlike clusters.", "metacomm");
  application.set_version_flag("--version", "metacomm " METACOMM_VERSION);
  application.require_subcommand(1);
  std::map<std::string, CommandAction> actions;
  for (const auto& [name, command] : GetCommands()) {
    CLI::App& subcommand = *application.add_subcommand(name, command.description);
    actions[name] = command.define(subcommand);
    AcceptHolderDirectories(subcommand);
  }
  try {
    application.parse(MarkLiteralArguments(argument_count, arguments));
  } catch (const CLI::ParseError& error) {
    return application.exit(error) == 0 ? 0 : 2;
  }
  const std::string name = application.get_subcommands().front()->get_name();
  error_exit_status = GetCommands().at(name).error_exit_status;
  return actions.at(name)();
}

}  // namespace

CLI::Option* AddProgramOption(CLI::App& command, std::vector<std::string>& program) {
  const auto store_words = [&program](const std::vector<std::string>& words) {
    for (const std::string& word : words) program.push_back(word.substr(word.starts_with(kLiteralMarker)));
  };
  return command
      .add_option_function<std::vector<std::string>>("program", store_words,
                                                     "The program and its arguments, after --")
      ->required();
}

CommandRegistration::CommandRegistration(const char* name, const char* description,
                                         CommandAction (*define)(CLI::App&), int error_exit_status) {
  GetCommands()[name] = {description, define, error_exit_status};
}

}  // namespace metacomm

int main(int argument_count, char** arguments) {
  int error_exit_status = 1;
  try {
    metacomm::ExecuteSshIfWrapper(argument_count, arguments);
    metacomm::RunIfNodeCommand(argument_count, arguments);
    metacomm::AdaptToHost(arguments);
    return metacomm::RunCommandLine(argument_count, arguments, error_exit_status);
  } catch (const std::exception& exception) {
    std::fprintf(stderr, "metacomm: %s\n", metacomm::EscapeTerminalText(exception.what()).c_str());
    const auto* error = dynamic_cast<const metacomm::Error*>(&exception);
    return error != nullptr && error->code() == metacomm::ErrorCode::kInvalidArgument ? 2 : error_exit_status;
  }
}
