// What the observer process finds out about the files in a table member's own directories
// (docs/internals/tables.md).
#pragma once

#include <optional>

#include "base/clock.h"
#include "ensemble/observer/observed_files.h"

namespace metacomm {

// All paths are absolute.
class PrivateFiles {
 public:
  // Each ends with a slash.
  void SetDirectories(std::vector<std::string> directories) { directories_ = std::move(directories); }
  bool Contains(const std::string& path) const { return FindDirectory(path) != nullptr; }

  // Takes the errno value of a call that creates `path`.
  void RecordError(const std::string& path, int error_number);
  // Whether the result of each write is worth its stops, since the space or the user's quota may run out
  // between two probes (journal/observed_or_declared.md).
  bool HasLittleSpace();
  // Takes the errno value of a failed write to the open file at `path`.
  void RecordWriteError(const std::string& path, int error_number);
  // Call before the contents at `path` are removed, which may end a lack of space.
  void PrepareRemoval(const std::string& path);
  bool has_storage_fault() const { return !storage_fault_.empty(); }

  // See Observer::WatchOldOutputs.
  void SetOldOutputs(const std::vector<std::string>& resolved_paths);
  // Call before open(2). Returns the resolved path if the descriptor's first write must go to RecordWrite.
  std::optional<std::string> OpenFile(const std::string& path, int flags);
  void RecordWrite(const std::string& resolved_path, uint64_t offset);

  // Call before open(2). Returns whether that makes `path` one of AttemptSnapshot::extended_paths.
  bool RecordExtension(const std::string& path, int flags);
  const std::set<std::string>& extended_paths() const { return extended_paths_; }

  // Ends the attempt.
  void FinishReport(AttemptReport& report);

 private:
  const std::string* FindDirectory(const std::string& path) const;

  std::vector<std::string> directories_;
  uint64_t removed_size_ = 0;  // Since the latest probe.
  std::string storage_fault_;
  std::optional<TimePoint> space_check_time_;
  bool has_little_space_ = false;
  std::map<std::string, FileVersion> old_outputs_;
  std::map<std::string, bool> output_appends_;
  std::set<std::string> extended_paths_;
};

}  // namespace metacomm
