// What the manual page and shell completion read from the definitions of the commands.
#pragma once

#include "cli/command.h"

namespace metacomm {

inline std::vector<const CLI::App*> ListVisibleSubcommands(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* subcommand) { return !subcommand->get_group().empty(); });
}

// Returns the values that an option accepts, such as "csv,netcdf", or an empty string if they are not a set.
inline std::string GetChoices(const CLI::Option& option) {
  const std::string type_name = option.get_type_name();
  const size_t begin = type_name.find('{');
  return begin == std::string::npos ? "" : type_name.substr(begin + 1, type_name.find('}') - begin - 1);
}

// Returns the type name without the descriptions of validators, which CLI11 appends after a colon.
inline std::string GetValueName(const CLI::Option& option) {
  const std::string type_name = option.get_type_name();
  return type_name.ends_with(":TARGET]") ? type_name : type_name.substr(0, type_name.find(':'));
}

}  // namespace metacomm
