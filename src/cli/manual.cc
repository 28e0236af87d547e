// Writes the manual page from the definitions of the commands. The build runs it; it is not listed in the
// help.
#include <fmt/format.h>

#include "cli/introspection.h"

namespace metacomm {
namespace {

constexpr const char* kIntroduction = R"(.TH METACOMM 1 "" "metacomm )" METACOMM_VERSION R"(" "User Commands"
.SH NAME
metacomm \- run one job across unlike clusters
.SH SYNOPSIS
.B metacomm
.I COMMAND
.RI [ OPTION ]...
.SH DESCRIPTION
.B metacomm
runs an ensemble, a table of runs of an unmodified executable, or an MPI program across clusters of different
architectures.
An ensemble ends with one exact saved result for each unit, or an explicit failure, although workers, gateways,
links and the master fail.
Compile programs with
.BR mpicc.metacomm ,
.B mpicxx.metacomm
or
.BR mpifort.metacomm .
.SH COMMANDS
)";

constexpr const char* kConclusion = R"(.SH EXIT STATUS
.TP
0
Success. For run: every unit has a saved result, or every MPI rank returned 0.
.TP
1
The job ended with failures, or the command failed.
.TP
2
Invalid usage or configuration.
.TP
3
The job was interrupted. The same command resumes it.
.SH EXAMPLES
.nf
metacomm run \-\-output results \-\-table members.csv \-\- ./model {roughness}
metacomm status results
metacomm status results \-\-serve \-\-port 8080
metacomm export results \-\-output results.nc
.fi
.SH SEE ALSO
The complete manual is in share/doc/metacomm below the installation prefix.
)";

std::string EscapeRoff(std::string_view text) {
  std::string escaped = "\\&";
  for (const char byte : text) {
    escaped += byte == '\\'   ? "\\e"
               : byte == '-'  ? "\\-"
               : byte == '\'' ? "\\(aq"
                              : std::string(1, byte == '\n' ? ' ' : byte);
  }
  return escaped;
}

void PrintCommand(const CLI::App& command, const std::string& name) {
  std::string usage = name;
  std::string descriptions;
  for (const CLI::Option* option : command.get_options()) {
    if (option == command.get_help_ptr() || option->get_group().empty()) continue;
    std::string label = option->get_name();
    if (option->get_positional()) {
      std::ranges::transform(label, label.begin(), [](unsigned char byte) { return std::toupper(byte); });
      if (option->get_expected_max() > 1) label += "...";
    } else if (option->get_expected_max() > 0) {
      const std::string choices = GetChoices(*option);
      label += ' ' + (choices.empty() ? GetValueName(*option) : '{' + choices + '}');
    }
    if (option->get_required()) usage += ' ' + label;
    descriptions += fmt::format(".TP\n.B {}\n{}\n", EscapeRoff(label), EscapeRoff(option->get_description()));
  }
  fmt::print(".SS {}\n{}.\n{}", EscapeRoff(usage), EscapeRoff(command.get_description()), descriptions);
  for (const CLI::App* subcommand : ListVisibleSubcommands(command))
    PrintCommand(*subcommand, name + ' ' + subcommand->get_name());
}

CommandAction DefineManual(CLI::App& command) {
  command.group("");
  return [&command] {
    fmt::print("{}", kIntroduction);
    for (const CLI::App* other : ListVisibleSubcommands(*command.get_parent()))
      PrintCommand(*other, "metacomm " + other->get_name());
    fmt::print("{}", kConclusion);
    return 0;
  };
}

const CommandRegistration kManual("manual", "Print the manual page", DefineManual);

}  // namespace
}  // namespace metacomm
