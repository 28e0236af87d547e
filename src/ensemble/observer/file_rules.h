// Decides which files are a unit's inputs, side effects and conflicts (docs/internals/observer.md). No I/O.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <unordered_map>

#include "ensemble/observer/observed_files.h"

namespace metacomm {

struct FileState {
  enum class Type : uint8_t { kMissing, kRegular, kDirectory, kOther };
  std::string path;
  Type type = Type::kMissing;
  uint64_t size = 0;
  uint64_t inode_number = 0;
  uint64_t stamp = 0;      // Differs after any change. 0 for a missing file.
  Duration change_time{};  // Since the Unix epoch.
};

// The attempt that has last written a file.
struct WriterMark {
  uint64_t attempt_id = 0;
  uint64_t unit_id = 0;
  bool is_running = false;
};

// All paths are absolute.
class FileEnvironment {
 public:
  virtual ~FileEnvironment() = default;

  // Returns `path` without symbolic links. Without `follows_link`, the last component may be one.
  virtual std::string ResolvePath(const std::string& path, bool follows_link) = 0;
  virtual FileState ReadState(const std::string& path) = 0;
  // Returns the target of a symbolic link, and an empty string for any other path.
  virtual std::string ReadLink(const std::string& path) = 0;
  // Returns when the file, or a link or renamed directory in `path`, has last changed, since the Unix epoch.
  virtual Duration ReadPathTime(const std::string& path) = 0;
  // Of a regular file's contents, or of the names in a directory.
  virtual uint64_t ComputeDigest(const FileState& file) = 0;
  // The workers of a site share the marks. One may be lost.
  virtual std::optional<WriterMark> ReadMark(const std::string& resolved_path) = 0;
  // Returns the previous mark. Of two concurrent callers, one gets the other's.
  virtual std::optional<WriterMark> WriteMark(const std::string& resolved_path, const WriterMark& mark) = 0;
};

// Each directory ends with a slash.
struct RuleDirectories {
  std::vector<std::string> exempt;    // No rule applies below them.
  std::vector<std::string> caches;    // Likewise, and their locks protect no other file.
  std::vector<std::string> privates;  // Of this worker's attempts.
  std::string temporary;              // The parent of the directories that mkdtemp creates.
  // Their files can conflict, but are no inputs or side effects: most are semaphores and memory segments.
  std::vector<std::string> shared_memory;
};

// Takes the file operations of one rank and its descendants, each before the kernel performs it. Paths are
// absolute, and have no "." or ".." components.
class FileRules {
 public:
  // The ids of this object's attempts follow `first_attempt_id`, which is random.
  FileRules(FileEnvironment& environment, RuleDirectories directories, uint64_t first_attempt_id)
      : environment_(environment), directories_(std::move(directories)), attempt_id_(first_attempt_id) {}

  void SetPrivateDirectories(std::vector<std::string> directories) {
    directories_.privates = std::move(directories);
  }
  // It is called when an attempt first opens an input.
  void SetInputCallback(std::function<void(const ObservedFile&)> callback) {
    on_input_ = std::move(callback);
  }
  // Operations outside a unit are no side effects, and have no conflicts.
  void SetRunningUnit(std::optional<uint64_t> unit_id) { unit_id_ = unit_id; }

  // `flags` are those of open(2). Returns the resolved path if the descriptor can both read and write a
  // shared file. The caller then reports its first read and its first write, or that it cannot tell.
  std::optional<std::string> OpenFile(const std::string& path, int flags);
  void ReadDescriptor(const std::string& resolved_path);
  void WriteDescriptor(const std::string& resolved_path, bool is_at_end);
  void LoseDescriptor(const std::string& resolved_path);
  void ExecuteFile(const std::string& path) { ReadFile(path, ObservedFile::Kind::kProgram); }
  void RenameFile(const std::string& old_path, const std::string& new_path);
  void RemoveFile(const std::string& path);
  void CreateDirectory(const std::string& path) { CreateEntry(path); }
  void CreateSymbolicLink(const std::string& target, const std::string& path);
  void CreateHardLink(const std::string& old_path, const std::string& new_path);
  // Later paths may be relative to this one, and then lack its links.
  void EnterDirectory(const std::string& path);
  enum class LockType : uint8_t { kUnlocked, kShared, kExclusive };
  void LockFile(const std::string& resolved_path, LockType type);

  bool IsExempt(const std::string& path) const;
  size_t CountFiles() const;
  // Whether TakeReport has anything to report or to forget.
  bool HasReport() const;
  // Whether a second execution of the running unit would write the same files.
  bool has_fixed_output_path() const { return has_fixed_output_path_; }
  AttemptSnapshot TakeSnapshot();
  // Ends the attempt.
  AttemptReport TakeReport();

 private:
  struct Input {
    ObservedFile file;
    std::string resolved_path;
    uint64_t inode_number = 0;
    bool may_be_written = false;  // Through a descriptor that was lost.
  };
  struct Output {
    uint64_t initial_stamp = 0;
    bool is_overwritten = false;
    bool is_appended = false;
    bool is_replaced = false;               // It is a new entry, was truncated, or is the target of a rename.
    bool is_read_back = false;              // Without a lock.
    bool has_other_writer = false;          // Its attempt was running when this one wrote.
    bool has_other_execution = false;       // Of this unit. It wrote between two appends of this one.
    std::optional<WriterMark> read_writer;  // Another attempt, whose contents were read back.
    std::optional<uint64_t> digest;         // Of the contents that a rename or a link has put there.
  };
  struct KnownDigest {
    uint64_t stamp = 0, digest = 0;
    Duration path_time{};  // Zero until it is read.
  };
  enum class WriteMode : uint8_t { kAppend, kUpdate, kReplace };

  // Returns nullopt if the path is exempt or private. The attempt's own links in `path` are read back.
  std::optional<std::string> ResolveSharedPath(const std::string& path, bool follows_link, bool is_read);
  // Returns the symbolic links that this attempt has written, and that the kernel follows to resolve `path`.
  std::vector<std::string> ListOwnLinks(const std::string& path);
  bool IsOtherExecution(const WriterMark& mark) const {
    return mark.attempt_id != attempt_id_ && mark.unit_id == unit_id_;
  }
  bool HasOwnLink(const std::string& path);
  // Returns the resolved path if it is shared and does not exist yet.
  std::optional<std::string> CreateEntry(const std::string& path);
  // Of a regular file's contents, or of a symbolic link's target.
  std::optional<uint64_t> ComputeContentDigest(const FileState& file);
  void ReadFile(const std::string& path, ObservedFile::Kind kind);
  void RecordInput(const std::string& path, const FileState& file, ObservedFile::Kind kind);
  // Returns nullopt if the job has written the file.
  std::optional<uint64_t> FindInputDigest(const FileState& file);
  Output& RecordWrite(const FileState& file, WriteMode mode);
  void RecordReadBack(const std::string& path, Output& output);
  bool IsInSharedMemory(const std::string& path) const;
  bool IsProtectedByLock(const std::string& path);
  bool HasOwnContents(const std::string& path, const Output& output);
  void CheckConflict(const std::string& path, const Output& output);
  void ReportRemovedInputs();
  void FinishInput(const Input& input);
  void FinishOutput(const std::string& path, const Output& output);

  FileEnvironment& environment_;
  RuleDirectories directories_;
  std::function<void(const ObservedFile&)> on_input_;
  uint64_t attempt_id_;
  std::optional<uint64_t> unit_id_;

  // Of the current attempt.
  AttemptReport report_;
  std::map<std::string, Input> inputs_;    // By the path that was opened.
  std::map<std::string, Output> outputs_;  // By resolved path, as are the next three.
  std::set<std::string> descriptor_reads_, locked_files_, held_locks_;
  std::map<std::string, Duration> link_times_;  // Of EnterDirectory, by the resolved path and a slash.
  bool has_fixed_output_path_ = false;

  std::unordered_map<std::string, KnownDigest> known_digests_;  // By resolved path.
  std::set<std::string> listed_directories_;
  std::set<std::string> previous_inputs_;  // Of the previous attempt, and one that is gone.
  std::string contended_path_;             // An attempt was repeated because of it.
  bool has_unseen_writes_ = false;
};

}  // namespace metacomm
