// Keeps the repetition of a saved unit from appending to its files again (docs/internals/fences.md).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "ensemble/observer/file_rules.h"

namespace metacomm {

class AppendRedirection {
 public:
  // The references must outlive this object.
  AppendRedirection(FileEnvironment& files, const FileRules& rules, const RuleDirectories& directories)
      : files_(files), rules_(rules), directories_(directories) {}

  // Takes the arguments of open(2), before FileRules::OpenFile does. Returns the temporary file to open
  // instead, or nullopt if the call cannot extend what an earlier execution has written.
  std::optional<std::string> FindSubstitute(const std::string& path, int flags);
  bool IsSubstitute(const std::string& resolved_path) const;
  // Removes the temporary files. Returns whether one is still open, so that later units would write to it.
  bool EndAttempt(const std::function<std::set<std::string>()>& list_open_files);

 private:
  struct Substitute {
    std::string path;
    bool has_contents = false;  // Otherwise it has only the original's size.
  };

  FileEnvironment& files_;
  const FileRules& rules_;
  const RuleDirectories& directories_;
  std::map<std::string, Substitute> substitutes_;  // By the resolved path of the original.
};

}  // namespace metacomm
