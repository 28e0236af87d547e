#include "ensemble/observer/srun_refusal.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/system/executable.h"
#include "base/system/variables.h"
#include "base/text.h"

namespace metacomm {

std::optional<std::string> FindSrunRefusal(std::span<const std::string> arguments, size_t node_count) {
  // The program is the first word that neither is an option nor may be the value of one.
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string &word = arguments[index], &previous = arguments[index - 1];
    const bool follows_name = previous.starts_with("--") ? previous.find('=') == std::string::npos
                                                         : previous.starts_with('-') && previous.size() == 2;
    if (!word.starts_with('-') && (!follows_name || FindExecutable(word))) break;
    const std::string value = previous == "-N" || previous == "--nodes" ? word
                              : word.starts_with("--nodes=")            ? word.substr(8)
                              : word.starts_with("-N")                  ? word.substr(2)
                                                                        : "";
    const size_t count = ParseNumber<size_t>(value.substr(0, value.find('-'))).value_or(0);
    if (count > node_count)
      return fmt::format("srun asks for {0} nodes, but the member has {1}; add --nodes {0} to `metacomm run`",
                         count, node_count);
  }
  return std::nullopt;
}

std::optional<std::string> FindSrunRefusal(pid_t pid) {
  std::ostringstream entries;
  entries << std::ifstream(fmt::format("/proc/{}/environ", pid)).rdbuf();
  Variables variables = ParseVariables(entries.str());
  if (variables["SLURM_HOSTFILE"] != variables["METACOMM_NODE_DIRECTORY"] + "/slurm-hosts")
    return std::nullopt;
  std::ifstream hosts(variables["METACOMM_HOST_FILE"]), command_line(fmt::format("/proc/{}/cmdline", pid));
  std::vector<std::string> arguments;
  for (std::string word; std::getline(command_line, word, '\0');) arguments.push_back(word);
  return FindSrunRefusal(arguments,
                         std::max<size_t>(std::count(std::istreambuf_iterator<char>(hosts), {}, '\n'), 1));
}

}  // namespace metacomm
