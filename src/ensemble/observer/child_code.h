// Keeps the processes that a Python, C or Fortran unit starts on the code that the launch began with
// (docs/internals/observer.md). It runs in the observer process.
#pragma once

#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/file_rules.h"

namespace metacomm {

// Whether the file is a program, a script, a library or a module, and not part of a Python installation.
bool IsPinnedCode(const ObservedFile& file);

class ChildCode {
 public:
  // The CodePin at `pin_directory` has the copies, by paths without links. `files` and `rules` must outlive
  // this object.
  ChildCode(const std::string& pin_directory, FileEnvironment& files, FileRules& rules);

  // Returns the copy of the file at `path`, if something outside the job has changed or removed that file.
  // No copy is used once another one may be of a later build.
  std::optional<FileState> FindCopy(const std::string& path, bool is_executed);
  // Call once for each `path` that a child uses, after its file is pinned. Returns false if that file was
  // written after another one that a child has used, and that has changed.
  bool AddUsedFile(const std::string& path, const std::string& resolved_path);
  // Returns the path that runs `copy` in place of `path`. Throws filesystem_error.
  std::string PrepareExecutable(const std::string& path, const FileState& copy) const;
  // Returns the original of a path that a program has derived from its own, and otherwise `path`.
  std::string RemoveMirrorPrefix(const std::string& path) const;

 private:
  const CodePin pin_;
  std::string mirrors_prefix_;
  FileEnvironment& files_;
  FileRules& rules_;
  std::map<std::string, Duration> pin_times_;  // Of the pinned versions in use, by resolved path.
  std::set<std::string> executed_paths_;       // Of changed files. An interpreter opens its script.
};

}  // namespace metacomm
