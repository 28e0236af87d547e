// The files of this host, with the digests and the writers that its workers share.
#pragma once

#include "base/system/file_descriptor.h"
#include "ensemble/observer/file_rules.h"
#include "ensemble/observer/path_journal.h"

namespace metacomm {

FileState ReadFileState(const std::string& path, bool follows_link);

// Whether no other host can see the file or directory.
bool IsOnLocalFileSystem(const std::string& path);

// Only `on_progress` may throw. Without its tables, it computes each digest and finds no mark.
class HostFiles : public FileEnvironment {
 public:
  // The tables are in `directory`, which hosts may share, or nowhere if it is empty. See ComputeFileChecksum
  // for `on_progress`.
  HostFiles(const std::string& directory, uint64_t run_id, std::function<void()> on_progress = {});

  std::string ResolvePath(const std::string& path, bool follows_link) override;
  FileState ReadState(const std::string& path) override { return ReadFileState(path, false); }
  std::string ReadLink(const std::string& path) override;
  Duration ReadPathTime(const std::string& path) override;
  std::optional<Duration> ReadAccessTime(const std::string& path) override;
  std::vector<std::string> ListTree(const std::string& directory) override;
  uint64_t ComputeDigest(const FileState& file) override;
  uint64_t ComputeFullDigest(const FileState& file) override;
  std::optional<WriterMark> ReadMark(const std::string& resolved_path) override;
  std::optional<WriterMark> UpdateMark(const std::string& resolved_path, const MarkUpdate& update) override;
  void AppendJournalEntry(const std::string& resolved_path, bool is_shared) override {
    journal_.AppendPath(resolved_path, is_shared);
  }
  bool HasJournalEntry(const std::string& resolved_path, bool is_shared) override {
    return journal_.ContainsPath(resolved_path, is_shared);
  }

  // Returns those of `paths` whose files the process has open or mapped.
  std::set<std::string> SelectOpenPaths(pid_t process_id, std::set<std::string> paths);
  // Allocates the table of marks, so that it can be written when its file system is full.
  void ReserveMarkSpace() const;
  // Repeats the journal's failed writes. Returns the errno value with which a mark was lost since the
  // previous call, or 0.
  int FinishWrites();

 private:
  // Returns a descriptor that holds the lock until it is closed, unless the wait has timed out.
  FileDescriptor LockDigestSlot(const FileState& file) const;
  uint64_t ComputeMarkKey(const std::string& resolved_path) const;

  const std::string digests_path_, marks_path_;
  const uint64_t run_id_, host_key_;
  const std::function<void()> on_progress_;
  FileDescriptor digests_;
  PathJournal journal_;
  int mark_error_number_ = 0;
};

}  // namespace metacomm
