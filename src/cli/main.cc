#include <cstdio>
#include <map>

#include "base/error.h"
#include "cli/command.h"

namespace metacomm {
namespace {

struct Command {
  const char* description;
  CommandAction (*define)(CLI::App&);
};

std::map<std::string, Command>& GetCommands() {
  static std::map<std::string, Command> commands;
  return commands;
}

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App application("Runs one job across unlike clusters.", "metacomm");
  application.set_version_flag("--version", "metacomm " METACOMM_VERSION);
  application.require_subcommand(1);
  std::map<std::string, CommandAction> actions;
  for (const auto& [name, command] : GetCommands()) {
    actions[name] = command.define(*application.add_subcommand(name, command.description));
  }
  try {
    application.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return application.exit(error) == 0 ? 0 : 2;
  }
  return actions.at(application.get_subcommands().front()->get_name())();
}

}  // namespace

CommandRegistration::CommandRegistration(const char* name, const char* description,
                                         CommandAction (*define)(CLI::App&)) {
  GetCommands()[name] = {description, define};
}

}  // namespace metacomm

int main(int argument_count, char** arguments) {
  try {
    return metacomm::RunCommandLine(argument_count, arguments);
  } catch (const std::exception& exception) {
    std::fprintf(stderr, "metacomm: %s\n", exception.what());
    const auto* error = dynamic_cast<const metacomm::Error*>(&exception);
    return error != nullptr && error->code() == metacomm::ErrorCode::kInvalidArgument ? 2 : 1;
  }
}
