#include "ensemble/observer/path_patterns.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

namespace metacomm {

PathPatterns::PathPatterns(std::vector<std::string> patterns, std::string working_directory)
    : patterns_(std::move(patterns)), prefix_(std::filesystem::path(std::move(working_directory)) / "") {
  for (std::string& pattern : patterns_) {
    pattern = std::filesystem::path(pattern).lexically_normal();
    if (pattern.size() > 1 && pattern.ends_with('/')) pattern.pop_back();
  }
}

bool PathPatterns::Match(const std::string& path) const {
  if (patterns_.empty()) return false;
  const std::string absolute_path = path.starts_with('/') ? path : prefix_ + path;
  const std::string relative_path =
      std::filesystem::path(absolute_path).lexically_relative(std::filesystem::path(prefix_).parent_path());
  return std::ranges::any_of(patterns_, [&](const std::string& pattern) {
    const std::string& name = pattern.starts_with('/') ? absolute_path : relative_path;
    // A name such as "rain[1].txt" does not match itself as a glob.
    return name == pattern || fnmatch(pattern.c_str(), name.c_str(), FNM_LEADING_DIR) == 0;
  });
}

std::string PathPatterns::FormatExtendedLine(std::string_view key,
                                             const std::vector<std::string>& paths) const {
  std::vector<std::string> patterns = patterns_;
  std::ranges::copy(paths, std::back_inserter(patterns));
  return fmt::format("{} = {}", key, patterns);
}

}  // namespace metacomm
