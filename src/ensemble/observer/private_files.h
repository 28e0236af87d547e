// What the observer process finds out about the files in a table member's own directories
// (docs/internals/tables.md).
#pragma once

#include <optional>

#include "ensemble/observer/observed_files.h"
#include "ensemble/observer/write_monitor.h"

namespace metacomm {

// All paths are absolute.
class PrivateFiles {
 public:
  // `writes` must outlive this object.
  explicit PrivateFiles(WriteMonitor& writes) : writes_(writes) {}

  // Each ends with a slash.
  void SetDirectories(std::vector<std::string> directories) { directories_ = std::move(directories); }
  bool Contains(const std::string& path) const { return FindDirectory(path) != nullptr; }

  // Call before the contents at `path` are removed, which may end a lack of space.
  void PrepareRemoval(const std::string& path);

  // See Observer::WatchOldOutputs.
  void SetOldOutputs(const std::vector<std::string>& resolved_paths);
  // Call before open(2). Returns the resolved path if the descriptor's first write must go to RecordWrite.
  std::optional<std::string> OpenFile(const std::string& path, int flags);
  // The member tests or reads `path`. If that is an old output which it has not got, it counts as an append.
  void RecordLookup(const std::string& path);
  void RecordWrite(const std::string& resolved_path, uint64_t offset);

  // Call before open(2). Returns whether that makes `path` one of AttemptSnapshot::extended_paths.
  bool RecordExtension(const std::string& path, int flags);
  const std::set<std::string>& extended_paths() const { return extended_paths_; }

  // Ends the attempt.
  void FinishReport(AttemptReport& report);

 private:
  const std::string* FindDirectory(const std::string& path) const;

  WriteMonitor& writes_;
  std::vector<std::string> directories_;
  uint64_t removed_size_ = 0;  // Since the latest probe.
  std::map<std::string, FileVersion> old_outputs_;
  std::map<std::string, bool> output_appends_;
  std::set<std::string> extended_paths_;
};

}  // namespace metacomm
