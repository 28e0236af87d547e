// The globs of `site_files` and `ignored_paths` (docs/files.md).
#pragma once

#include <string>
#include <vector>

namespace metacomm {

class PathPatterns {
 public:
  PathPatterns() = default;
  // Relative patterns and paths begin in `working_directory`. A pattern covers what is below a directory that
  // it matches, and its `*` also matches a slash.
  PathPatterns(std::vector<std::string> patterns, std::string working_directory);

  bool Match(const std::string& path) const;
  // Returns the configuration's line for `key` that also matches `paths`.
  std::string FormatExtendedLine(std::string_view key, const std::vector<std::string>& paths) const;

 private:
  std::vector<std::string> patterns_;
  std::string prefix_;  // The working directory and a slash.
};

}  // namespace metacomm
