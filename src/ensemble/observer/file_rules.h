// Decides which files are a unit's inputs, side effects and conflicts (docs/internals/observer.md). No I/O.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <unordered_map>
#include <utility>

#include "ensemble/observer/observed_files.h"
#include "ensemble/observer/path_patterns.h"

namespace metacomm {

// A larger file is identified by its size and modification time, so that no unit waits minutes for a digest.
// Only a job of several sites also hashes it.
constexpr uint64_t kMaxDigestedInputSize = uint64_t{1} << 30;

// A thread of the runtime tests this path. Its later file operations are then not the program's.
constexpr const char* kExemptThreadPath = "/proc/metacomm-exempt-thread";

struct FileState {
  enum class Type : uint8_t { kMissing, kRegular, kDirectory, kOther };
  std::string path;
  Type type = Type::kMissing;
  uint64_t size = 0;
  uint64_t inode_number = 0;
  uint64_t stamp = 0;                           // Differs after any change. 0 for a missing file.
  Duration change_time{}, modification_time{};  // Since the Unix epoch.
};

// A file's times come from a coarser clock.
constexpr Duration kMaxClockLag = 10ms;
constexpr uint16_t kMaxFunctionId = 0x7ff;

// The attempt that has last written a file.
struct WriterMark {
  uint64_t attempt_id = 0;
  uint64_t unit_id = 0;
  bool is_running = false;
  uint32_t revision = 0;  // 0 for any.
  // The low bits of the file's stamp at the end of the attempt, unless units share the file by updating it.
  std::optional<uint32_t> stamp;
  bool has_reader = false;  // Another unit has read these contents without a lock, and not written the file.
  bool is_varying = false;  // Units have left different contents there.
  bool is_read_back = false;  // By the attempt itself, as a result is.
  uint16_t function_id = 0;   // See FileRules::SetFunctionId.
  // The attempt has replaced the contents unread, and then read them back, with or without a lock. No other
  // unit has read them.
  bool is_own_output = false;
  // These two outlast the contents. Successive units have each had such an output there, and they differed.
  bool is_work_file = false;
  bool has_any_reader = false;  // Another unit has read such an output, with or without a lock.
  bool is_rewritten = false;    // The file existed before the attempt.

  // Whether the job has written what `file` holds, in `current_revision`. Otherwise the file is an input.
  bool Covers(const FileState& file, uint32_t current_revision) const {
    return (revision == 0 || revision >= current_revision) &&
           (!stamp || *stamp == static_cast<uint32_t>(file.stamp));
  }
};
// Returns the mark that replaces the previous one, or nullopt to keep that.
using MarkUpdate = std::function<std::optional<WriterMark>(const std::optional<WriterMark>& previous)>;

std::string DescribeConflict(const std::string& path);
// Returns kModule or kData.
ObservedFile::Kind ClassifyReadFile(std::string_view path);
// Python does not open DIR/NAME.py while DIR/__pycache__/NAME.TAG.pyc is valid (PEP 3147).
std::optional<std::string> FindBytecodeSource(const std::string& path);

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
  // Returns nullopt if reads do not reliably set the access time.
  virtual std::optional<Duration> ReadAccessTime(const std::string& path) = 0;
  // Returns the relative paths of the files and links below `directory`.
  virtual std::vector<std::string> ListTree(const std::string& directory) = 0;
  // Of a regular file's contents, or of the names in a directory.
  virtual uint64_t ComputeDigest(const FileState& file) = 0;
  // Of a regular file's contents, also above kMaxDigestedInputSize.
  virtual uint64_t ComputeFullDigest(const FileState& file) = 0;
  // The workers of a site share the marks. One may be lost.
  virtual std::optional<WriterMark> ReadMark(const std::string& resolved_path) = 0;
  // Returns the previous mark. Of two concurrent callers, one gets the other's.
  virtual std::optional<WriterMark> UpdateMark(const std::string& resolved_path,
                                               const MarkUpdate& update) = 0;
  // As in PathJournal. No entry is lost.
  virtual void AppendJournalEntry(const std::string& resolved_path, bool is_shared) = 0;
  virtual bool HasJournalEntry(const std::string& resolved_path, bool is_shared) = 0;
};

// Each directory ends with a slash.
struct RuleDirectories {
  std::vector<std::string> exempt;    // No rule applies below them.
  std::vector<std::string> caches;    // Likewise for writes, and their locks protect no other file.
  std::vector<std::string> privates;  // Of this worker's attempts.
  std::string temporary;              // The parent of the directories that mkdtemp creates.
  // Their files can conflict, but are no inputs or side effects: most are semaphores and memory segments.
  std::vector<std::string> shared_memory;
  std::vector<std::string> systems;  // They are also exempt, but an upgrade of their files calls for a check.
  PathPatterns ignored_paths;        // They are exempt too.
  bool has_other_sites = false;      // Their units may see the files that this site's have written.
  PathPatterns site_files;           // They may differ between sites.

  // Whether sites compare the data file by a full digest too. `path` is as a unit has named it.
  bool NeedsFullDigest(const std::string& path, const FileState& file) const {
    return has_other_sites && file.size > kMaxDigestedInputSize && !site_files.Match(path);
  }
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
  // It returns the files that the attempt's processes have open or mapped.
  void SetOpenFileCallback(std::function<std::set<std::string>()> callback) {
    list_open_files_ = std::move(callback);
  }
  // Operations outside a unit are no side effects, and have no conflicts.
  void SetRunningUnit(std::optional<uint64_t> unit_id) { unit_id_ = unit_id; }

  // With `allows_changes`, units may depend on earlier ones, and so read the files that those rewrite in each
  // round.
  void SetRevision(uint32_t revision, bool allows_changes) {
    revision_ = revision;
    allows_changes_ = allows_changes;
  }
  // Identifies the function that a Python unit calls. It is at most kMaxFunctionId, and 0 in other programs.
  void SetFunctionId(uint16_t function_id) { function_id_ = function_id; }
  // Of the attempt, since the Unix epoch.
  void SetStartTime(Duration time) { start_time_ = time; }
  // The thread whose operations follow.
  void SetThread(int thread_id) { thread_id_ = thread_id; }
  int thread_id() const { return thread_id_; }

  // `flags` are those of open(2). Returns the resolved path if the descriptor can both read and write a
  // shared file. The caller then reports its first read and its first write, or that it cannot tell.
  std::optional<std::string> OpenFile(const std::string& path, int flags);
  void ReadDescriptor(const std::string& resolved_path);
  void WriteDescriptor(const std::string& resolved_path, bool is_at_end);
  void MapDescriptor(const std::string& resolved_path);  // For writing.
  void LoseDescriptor(const std::string& resolved_path);
  void ExecuteFile(const std::string& path) { ReadFile(path, ObservedFile::Kind::kProgram); }
  // The attempt gets `copy` in place of the file at `path`.
  void ReadCopy(const std::string& path, const FileState& copy, ObservedFile::Kind kind) {
    RecordInput(path, copy, kind);
  }
  // Whether `file` is missing or differs from `copy`, and the job has not caused that.
  bool IsChangedInput(const FileState& file, const FileState& copy);
  bool HasWritten(const std::string& resolved_path) const { return outputs_.contains(resolved_path); }
  bool IsWrittenByJob(const FileState& file) {
    return outputs_.contains(file.path) || FindCoveringMark(file);
  }
  void RecordUnobserved(std::string reason) {
    report_.files.push_back({ObservedFile::Kind::kUnobserved, std::move(reason)});
  }
  void ReadStatus(const std::string& path);
  // A path may appear or go before the kernel looks it up. If the latest operation has tested one whose
  // existence no earlier attempt has reported, this returns it, and the caller passes on the call's result.
  std::optional<std::string> TakeUnconfirmedPath() { return std::exchange(unconfirmed_path_, {}); }
  void ConfirmExistence(const std::string& path, bool exists);
  void RenameFile(const std::string& old_path, const std::string& new_path);
  void RemoveFile(const std::string& path);
  void CreateDirectory(const std::string& path) { CreateEntry(path); }
  void CreateSymbolicLink(const std::string& target, const std::string& path);
  void CreateHardLink(const std::string& old_path, const std::string& new_path);
  // Later paths may be relative to this one, and then lack its links.
  void EnterDirectory(const std::string& path);
  enum class LockType : uint8_t { kUnlocked, kShared, kExclusive };
  void LockFile(const std::string& resolved_path, LockType type);
  // A transaction is about to write to the write-ahead log of an SQLite database.
  void WriteDatabase(const std::string& resolved_path);
  // Whether opening `path` to append would be the attempt's first write of a file that a running execution of
  // the same unit has written since the attempt began.
  bool IsSecondAppender(const std::string& path);

  // Records the contents of the files that the thread has written, unless they are still open. A later
  // change then shows a writer whose marks are elsewhere.
  void RecordClosedFiles();

  bool IsExempt(const std::string& path) const;
  // Returns the resolved path if a write there may outlast the attempt, and is no lock's. It records nothing.
  std::optional<std::string> FindOutputPath(const std::string& path, bool follows_link) const;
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
    FileState state;              // When it was opened.
    bool may_be_written = false;  // Through a descriptor that was lost.
    std::optional<uint64_t> full_digest;

    bool WasEditedInPlace(const FileState& current, uint64_t current_digest) const;
  };
  // Something that may matter to a unit, but whose change only calls for a check.
  struct Listing {
    std::string path;  // As the unit has named it.
    FileState state;
    uint64_t digest = 0;
    std::optional<WriterMark> writer;  // Of a file that was tested under a lock.
  };
  struct KnownDigest {
    uint64_t stamp = 0, digest = 0;
    Duration path_time{};  // Zero until it is read.
    bool is_own_path = false;
    std::optional<uint64_t> full_digest;
  };
  // What another unit had left at a path that the attempt has written or removed.
  struct EarlierVersion {
    uint64_t digest = 0;
    bool has_reader = false;
    Duration change_time{};
  };
  struct Output {
    uint64_t initial_stamp = 0;
    bool had_contents = false;
    bool is_overwritten = false;
    bool is_appended = false;
    bool is_replaced = false;               // It is a new entry, was truncated, or is the target of a rename.
    bool is_read_back = false;              // Without a lock.
    bool has_other_writer = false;          // Its attempt was running when this one wrote.
    bool has_other_execution = false;       // Of this unit. It wrote between two appends of this one.
    std::optional<WriterMark> read_writer;  // Another attempt, whose contents were read back.
    std::optional<uint64_t> digest;         // Of the contents that a rename or a link has put there.
    bool is_shared_update = false;          // It is mapped, or was updated under a lock.
    bool has_earlier_unit = false;          // Another unit has written the path too.
    bool is_own_output = false;             // See WriterMark.
    bool is_written_unread = false;         // Through a descriptor, without truncation.
    bool has_unmarked_writer = false;       // It was read back with other contents than `closed_version`.
    uint64_t write_index = 0;               // In the order of writes and locks.
    std::optional<KnownDigest> closed_version;
    std::optional<WriterMark> source_writer;   // Another attempt, which had written the source of a rename.
    std::optional<Duration> lost_access_time;  // When a descriptor that had not read it was lost.
  };
  enum class WriteMode : uint8_t { kAppend, kUpdate, kMap, kReplace };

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
  // Returns when `file` came to be as it is, or to be missing.
  Duration ReadChangeTime(const FileState& file);
  // It precedes the job's first change of the path.
  void RecordOwnPath(const std::string& resolved_path);
  bool IsOwnPath(const FileState& file);
  void FinishStatus(const std::string& name, const Listing& status);
  void FinishListing(const std::string& name, const Listing& listing);
  void RecordExemptRead(const std::string& path);
  std::optional<WriterMark> FindCoveringMark(const FileState& file);
  void RecordForeignRead(const FileState& file);
  // Returns nullopt if the job has written the file.
  std::optional<uint64_t> FindInputDigest(const FileState& file);
  Output& RecordWrite(const FileState& file, WriteMode mode);
  // Whether the running unit is not meant to use what the attempt of `mark` has written.
  bool IsIndependentOf(const WriterMark& mark) const;
  void RecordEarlierVersion(const FileState& file, const std::optional<WriterMark>& mark);
  // Also a shared lock counts, but none that close(2) has released.
  bool HasReaderLock(const std::string& path);
  void RecordPrivateOverwrite(const std::string& path);
  void CompareWithEarlierUnit(const std::string& path, std::optional<uint64_t> digest);
  void MoveEntry(const std::string& old_path, const std::optional<std::string>& source_path,
                 const std::optional<std::string>& target_path);
  void RecordOwnOutput(const std::string& path);
  void ClearOwnOutput(const std::string& path, uint64_t attempt_id);
  void RecordReadBack(const std::string& path, Output& output);
  bool IsInSharedMemory(const std::string& path) const;
  // Returns when the attempt took the latest lock that protects the file, as a write_index.
  std::optional<uint64_t> FindProtectingLock(const std::string& path);
  bool HasOwnContents(const std::string& path, const Output& output);
  void CheckConflict(const std::string& path, const Output& output);
  void ReportRemovedInputs();
  void FinishForeignRead(const std::string& path, const WriterMark& mark);
  // Whether the attempt has also read shared state, or tested a file that `writer` has not merely rewritten,
  // such as a cache's key.
  bool HasReadKeyOf(const WriterMark& writer);
  void FinishOutputRead(const std::string& path, const WriterMark& mark);
  // Returns `mark` with those flags of `previous` that outlast the contents of `file`.
  WriterMark InheritFlags(WriterMark mark, const std::optional<WriterMark>& previous,
                          const FileState& file) const;
  void FinishInput(const Input& input);
  void FinishOutput(const std::string& path, Output& output);

  FileEnvironment& environment_;
  RuleDirectories directories_;
  std::function<void(const ObservedFile&)> on_input_;
  std::function<std::set<std::string>()> list_open_files_ = [] { return std::set<std::string>(); };
  uint64_t attempt_id_;
  std::optional<uint64_t> unit_id_;
  uint32_t revision_ = 0;
  bool allows_changes_ = false;
  uint16_t function_id_ = 0;
  Duration start_time_ = Duration::max();
  int thread_id_ = 0;
  std::optional<int> exempt_thread_id_;  // See kExemptThreadPath.
  uint64_t operation_count_ = 0;

  // Of the current attempt.
  AttemptReport report_;
  std::map<std::string, Input> inputs_;    // By the path that was opened.
  std::map<std::string, Output> outputs_;  // By resolved path, as are the next eight.
  std::set<std::string> descriptor_reads_, locked_files_;
  std::map<std::string, uint64_t> held_locks_;              // See FindProtectingLock.
  std::map<std::string, WriterMark> foreign_reads_;         // Of what other units have written.
  std::map<std::string, WriterMark> all_foreign_reads_;     // Also those under a lock.
  std::map<std::string, uint64_t> earlier_output_digests_;  // Of the replaced contents with is_own_output.
  std::map<std::string, int> open_outputs_;                 // The threads that have opened them.
  std::map<std::string, EarlierVersion> earlier_versions_;
  // By name. Only the last state counts, since a unit may wait for a file.
  std::map<std::string, Listing> listings_;
  int open_file_listing_count_ = 0;
  std::map<std::string, Duration> link_times_;  // Of EnterDirectory, by the resolved path and a slash.
  bool has_fixed_output_path_ = false;
  bool has_written_link_ = false;  // It may be a cache's key, and readlink(2) is not traced.

  std::unordered_map<std::string, KnownDigest> known_digests_;       // By resolved path.
  std::unordered_map<std::string, ObservedFile> reported_listings_;  // By name.
  size_t status_count_ = 0;
  std::optional<std::string> unconfirmed_path_;
  std::unordered_map<uint64_t, uint64_t> first_tester_ids_;  // The attempts, by ComputePathKey.
  std::set<std::string> previous_inputs_;                    // Of the previous attempt, and one that is gone.
  std::string contended_path_;                               // An attempt was repeated because of it.
  bool has_unseen_writes_ = false;
};

}  // namespace metacomm
