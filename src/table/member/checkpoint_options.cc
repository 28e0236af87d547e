#include "table/member/checkpoint_options.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <ranges>

#include "base/error.h"

namespace metacomm {
namespace {

std::string ParseCheckpointPattern(std::string_view option, const std::string& pattern) {
  std::filesystem::path path = std::filesystem::path(pattern).lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  if (path.empty() || path.is_absolute() || *path.begin() == ".." || path == ".") {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} {}: expected a relative path or glob below the member's scratch directory",
                            option, pattern));
  }
  if (pattern.find('{') != std::string::npos) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} {}: placeholders are not replaced; write * for the part that varies", option,
                            pattern));
  }
  return path;
}

int ParseCheckpointSignal(const std::string& name) {
  const std::map<std::string, int> numbers = {{"ALRM", SIGALRM}, {"HUP", SIGHUP},   {"INT", SIGINT},
                                              {"QUIT", SIGQUIT}, {"TERM", SIGTERM}, {"URG", SIGURG},
                                              {"USR1", SIGUSR1}, {"USR2", SIGUSR2}, {"XCPU", SIGXCPU}};
  const auto number = numbers.find(name.substr(name.starts_with("SIG") ? 3 : 0));
  if (number == numbers.end()) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("--checkpoint-signal {}: expected one of {}", name,
                                                         fmt::join(std::views::keys(numbers), ", ")));
  }
  return number->second;
}

}  // namespace

bool CheckpointOptions::HasSinglePath() const {
  return patterns.size() == 1 && patterns.front().find_first_of("*?[") == std::string::npos;
}

std::string DescribeMissingCommit(const CheckpointOptions& options, std::string_view cause) {
  return fmt::format(
      "--checkpoint {} {}; add --checkpoint-commit FILE with the file that the model writes last in each "
      "checkpoint, or --checkpoint-signal NAME",
      fmt::join(options.patterns, " --checkpoint "), cause);
}

CheckpointOptions ParseCheckpointOptions(const std::vector<std::string>& patterns,
                                         const std::string& commit_pattern, const std::string& signal_name) {
  CheckpointOptions options;
  const auto add_pattern = [&](const std::string& pattern) {
    if (std::ranges::count(options.patterns, pattern) == 0) options.patterns.push_back(pattern);
  };
  for (const std::string& pattern : patterns) add_pattern(ParseCheckpointPattern("--checkpoint", pattern));
  if (!signal_name.empty()) options.signal_number = ParseCheckpointSignal(signal_name);
  if (!commit_pattern.empty()) {
    add_pattern(options.commit_pattern = ParseCheckpointPattern("--checkpoint-commit", commit_pattern));
  } else if (!patterns.empty() && !options.HasSinglePath() && options.signal_number == 0) {
    throw Error(ErrorCode::kInvalidArgument, DescribeMissingCommit(options, "can name several files"));
  }
  return options;
}

}  // namespace metacomm
