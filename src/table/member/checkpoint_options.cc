#include "table/member/checkpoint_options.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>
#include <filesystem>
#include <ranges>

#include "base/error.h"

namespace metacomm {

CheckpointOptions ParseCheckpointOptions(const std::vector<std::string>& patterns,
                                         const std::string& signal_name) {
  CheckpointOptions options;
  for (const std::string& pattern : patterns) {
    const std::filesystem::path path = std::filesystem::path(pattern).lexically_normal();
    if (path.empty() || path.is_absolute() || *path.begin() == ".." || path == ".") {
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format(
              "--checkpoint {}: expected a relative path or glob below the member's scratch directory",
              pattern));
    }
    if (pattern.find('{') != std::string::npos) {
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("--checkpoint {}: placeholders are not replaced; write * for the part that varies",
                      pattern));
    }
    options.patterns.push_back(path);
  }
  if (signal_name.empty()) return options;
  const std::map<std::string, int> numbers = {{"ALRM", SIGALRM}, {"HUP", SIGHUP},   {"INT", SIGINT},
                                              {"QUIT", SIGQUIT}, {"TERM", SIGTERM}, {"URG", SIGURG},
                                              {"USR1", SIGUSR1}, {"USR2", SIGUSR2}, {"XCPU", SIGXCPU}};
  const auto number = numbers.find(signal_name.substr(signal_name.starts_with("SIG") ? 3 : 0));
  if (number == numbers.end()) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("--checkpoint-signal {}: expected one of {}", signal_name,
                            fmt::join(std::views::keys(numbers), ", ")));
  }
  options.signal_number = number->second;
  return options;
}

}  // namespace metacomm
