#include "ensemble/observer/file_rules.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <utility>

#include "base/checksum.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;
using Type = FileState::Type;

// Bounds the memory of a worker whose units each read their own files.
constexpr size_t kMaxRememberedPathCount = 50'000;
// Each may cost a lookup at the end of an attempt.
constexpr size_t kMaxPreviousInputCount = 1000;
constexpr size_t kMaxEnteredLinkCount = 100;  // Each costs a comparison for each input.
// A lock file holds at most a process id and a host name. HDF5 locks the data files that it writes.
constexpr uint64_t kMaxLockFileSize = 256;
constexpr int kMaxFollowedLinkCount = 40;  // As in path_resolution(7).
constexpr std::string_view kBytecodeDirectory = "/__pycache__";

bool IsBelowAny(const std::string& path, const std::vector<std::string>& directories) {
  return std::ranges::any_of(directories, [&](const std::string& directory) {
    return path.starts_with(directory) || path == std::string_view(directory).substr(0, directory.size() - 1);
  });
}

std::string_view GetFileName(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// Python does not open DIR/NAME.py while DIR/__pycache__/NAME.TAG.pyc is valid (PEP 3147).
std::optional<std::string> FindBytecodeSource(const std::string& path) {
  const std::string_view name = GetFileName(path);
  const std::string_view directory = std::string_view(path).substr(0, path.size() - name.size() - 1);
  if (!name.ends_with(".pyc") || !directory.ends_with(kBytecodeDirectory)) return std::nullopt;
  return fmt::format("{}/{}.py", directory.substr(0, directory.size() - kBytecodeDirectory.size()),
                     name.substr(0, name.find('.')));
}

bool IsModule(std::string_view path) {
  const std::string_view name = GetFileName(path);
  return name.ends_with(".py") || name.ends_with(".so") || name.find(".so.") != std::string_view::npos;
}

// Programs also lock by creating a file or a directory such as "trace.lock", but not "block_3".
bool HasLockName(std::string_view path) {
  const std::string_view name = GetFileName(path);
  const size_t offset = name.rfind("lock");
  return name.ends_with(".lck") ||
         (offset != std::string_view::npos &&
          (offset == 0 || std::isalpha(static_cast<unsigned char>(name[offset - 1])) == 0));
}

}  // namespace

bool FileRules::IsExempt(const std::string& path) const {
  // With PYTHONPYCACHEPREFIX, bytecode is in other directories too.
  return IsBelowAny(path, directories_.exempt) || IsBelowAny(path, directories_.caches) ||
         (path.starts_with("/dev/") && !path.starts_with("/dev/shm/")) ||
         path.find(kBytecodeDirectory) != std::string::npos ||
         (path.find(".cpython-") != std::string::npos && path.find(".pyc") != std::string::npos);
}

bool FileRules::IsInSharedMemory(const std::string& path) const {
  return IsBelowAny(path, directories_.shared_memory);
}

std::optional<std::string> FileRules::ResolveSharedPath(const std::string& path, bool follows_link,
                                                        bool is_read) {
  const bool is_private = IsBelowAny(path, directories_.privates);
  if (!is_private && IsExempt(path)) return std::nullopt;
  std::string resolved_path = environment_.ResolvePath(path, follows_link);
  if (resolved_path != path) {
    for (const std::string& link : ListOwnLinks(follows_link ? path : path.substr(0, path.rfind('/'))))
      RecordReadBack(link, outputs_.at(link));
  }
  const bool records_read = is_read && report_.private_reads.size() < 4 * kMaxRememberedPathCount;
  if (is_private && records_read) report_.private_reads.insert(path);
  if (!IsBelowAny(resolved_path, directories_.privates))
    return IsExempt(resolved_path) ? std::nullopt : std::optional(std::move(resolved_path));
  if (records_read) report_.private_reads.insert(std::move(resolved_path));
  return std::nullopt;
}

std::vector<std::string> FileRules::ListOwnLinks(const std::string& path) {
  std::vector<std::string> links;
  if (outputs_.empty()) return links;
  int link_count = 0;
  const std::function<std::filesystem::path(const std::filesystem::path&)> resolve_path =
      [&](const std::filesystem::path& unresolved_path) {
        std::filesystem::path prefix;
        for (const std::filesystem::path& name : unresolved_path) {
          prefix = (prefix / name).lexically_normal();
          const std::string target = environment_.ReadLink(prefix);
          if (target.empty() || ++link_count > kMaxFollowedLinkCount) continue;
          if (outputs_.contains(prefix)) links.push_back(prefix);
          prefix = resolve_path(prefix.parent_path() / target);
        }
        return prefix;
      };
  resolve_path(path);
  return links;
}

std::optional<std::string> FileRules::OpenFile(const std::string& path, int flags) {
  if ((flags & (O_PATH | O_DIRECTORY)) != 0 && (flags & O_NOFOLLOW) == 0) EnterDirectory(path);
  // O_TMPFILE includes O_DIRECTORY.
  if ((flags & O_PATH) != 0 || ((flags & O_DIRECTORY) != 0 && (flags & O_ACCMODE) != O_RDONLY))
    return std::nullopt;
  const Kind kind = (flags & O_DIRECTORY) != 0 ? Kind::kListing
                    : IsModule(path)           ? Kind::kModule
                                               : Kind::kData;
  if ((flags & O_ACCMODE) == O_RDONLY) {
    const std::optional<std::string> source = FindBytecodeSource(path);
    ReadFile(source.value_or(path), source ? Kind::kModule : kind);
    return std::nullopt;
  }
  const bool can_read = (flags & O_ACCMODE) == O_RDWR, is_truncated = (flags & O_TRUNC) != 0;
  std::optional<std::string> resolved_path = ResolveSharedPath(path, true, can_read && !is_truncated);
  if (!resolved_path) return std::nullopt;
  const FileState file = environment_.ReadState(*resolved_path);
  const bool is_exclusive = (flags & O_EXCL) != 0;
  if (file.type == Type::kMissing ? (flags & O_CREAT) == 0 : file.type != Type::kRegular || is_exclusive)
    return std::nullopt;
  if ((flags & O_APPEND) != 0) {
    RecordWrite(file, WriteMode::kAppend);
    return can_read ? resolved_path : std::nullopt;
  }
  if (is_exclusive && HasLockName(path)) held_locks_.insert(file.path);
  if (can_read && !is_truncated && file.type == Type::kRegular) {
    // Fortran opens its inputs like this.
    if (!outputs_.contains(file.path)) RecordInput(path, file, kind);
  } else {
    const bool had_fixed_output_path = has_fixed_output_path_;
    RecordWrite(file, is_truncated ? WriteMode::kReplace : WriteMode::kUpdate);
    // No other attempt gets the name that mkstemp has chosen.
    if (is_exclusive) has_fixed_output_path_ = had_fixed_output_path;
  }
  return can_read && !is_exclusive ? resolved_path : std::nullopt;
}

void FileRules::EnterDirectory(const std::string& path) {
  const std::optional<std::string> resolved_path = ResolveSharedPath(path, true, false);
  if (resolved_path && resolved_path != path && !HasOwnLink(path) &&
      link_times_.size() < kMaxEnteredLinkCount)
    link_times_[*resolved_path + '/'] = environment_.ReadPathTime(path);
}

bool FileRules::HasOwnLink(const std::string& path) {
  return IsBelowAny(path, directories_.privates) || IsInSharedMemory(path) || !ListOwnLinks(path).empty();
}

void FileRules::ReadFile(const std::string& path, Kind kind) {
  const std::optional<std::string> resolved_path = ResolveSharedPath(path, true, kind != Kind::kListing);
  if (!resolved_path) return;
  if (const auto output = outputs_.find(*resolved_path); output != outputs_.end())
    return RecordReadBack(output->first, output->second);
  const FileState file = environment_.ReadState(*resolved_path);
  if (kind != Kind::kListing) return RecordInput(path, file, kind);
  if (file.type == Type::kDirectory && !IsInSharedMemory(file.path) &&
      listed_directories_.size() < kMaxRememberedPathCount && listed_directories_.insert(path).second) {
    report_.files.push_back({kind, path, environment_.ComputeDigest(file)});
  }
}

std::optional<uint64_t> FileRules::FindInputDigest(const FileState& file) {
  const auto known = known_digests_.find(file.path);
  if (known != known_digests_.end() && known->second.stamp == file.stamp) return known->second.digest;
  if (environment_.ReadMark(file.path)) return std::nullopt;
  if (file.type != Type::kRegular) return kMissingFileDigest;
  const uint64_t digest = environment_.ComputeDigest(file);
  if (known_digests_.size() >= kMaxRememberedPathCount) known_digests_.clear();
  known_digests_[file.path] = {file.stamp, digest};
  return digest;
}

void FileRules::RecordInput(const std::string& path, const FileState& file, Kind kind) {
  if (file.type != Type::kRegular || IsInSharedMemory(file.path)) return;
  const std::optional<uint64_t> digest = FindInputDigest(file);
  // The path keeps its links, since one such as "current" may later select another version. The attempt's
  // own links select a file for this attempt only.
  const std::string& name = path != file.path && HasOwnLink(path) ? file.path : path;
  Duration change_time = file.change_time;
  if (digest) {
    Duration& path_time = known_digests_.at(file.path).path_time;
    if (path_time == 0s) path_time = environment_.ReadPathTime(name);
    change_time = std::max(change_time, path_time);
  }
  for (const auto& [directory, time] : link_times_) {
    if (name.starts_with(directory)) change_time = std::max(change_time, time);
  }
  const Input input{
      digest ? ObservedFile{kind, name, *digest, file.stamp, change_time} : ObservedFile{Kind::kOutput, name},
      file.path, file.inode_number};
  const auto [entry, is_new] = inputs_.try_emplace(name, input);
  const ObservedFile& earlier = entry->second.file;
  if (is_new && digest && on_input_) on_input_(input.file);
  if (is_new || earlier.digest == input.file.digest) return;
  if (digest && earlier.is_input()) {
    report_.files.push_back(earlier);
    report_.interruption = name + " was changed while the unit was reading it";
  }
  entry->second = input;
}

FileRules::Output& FileRules::RecordWrite(const FileState& file, WriteMode mode) {
  Output& output = outputs_.try_emplace(file.path, Output{.initial_stamp = file.stamp}).first->second;
  if (!unit_id_) {
    if (!environment_.ReadMark(file.path)) environment_.WriteMark(file.path, {attempt_id_});
    return output;
  }
  const bool was_appended = output.is_appended;
  (mode == WriteMode::kAppend ? output.is_appended : output.is_overwritten) = true;
  output.is_replaced = output.is_replaced || mode == WriteMode::kReplace;
  output.digest.reset();
  const std::optional<WriterMark> mark = environment_.WriteMark(file.path, {attempt_id_, *unit_id_, true});
  if (mark && mark->attempt_id != attempt_id_ && mark->is_running) output.has_other_writer = true;
  if (mark && was_appended && IsOtherExecution(*mark)) output.has_other_execution = true;
  if (mode == WriteMode::kAppend || (mode == WriteMode::kUpdate && IsInSharedMemory(file.path)))
    return output;
  // The directory that mkdtemp has created is an output of this attempt.
  const size_t name_end = file.path.find('/', directories_.temporary.size());
  const bool is_temporary = file.path.starts_with(directories_.temporary) && name_end != std::string::npos &&
                            outputs_.contains(file.path.substr(0, name_end));
  has_fixed_output_path_ = has_fixed_output_path_ || (!is_temporary && !HasLockName(file.path));
  return output;
}

bool FileRules::IsProtectedByLock(const std::string& path) {
  // SQLite locks DATABASE, and also writes DATABASE-journal or DATABASE-wal.
  const size_t suffix_offset = path.rfind('-');
  if (suffix_offset != std::string::npos && locked_files_.contains(path.substr(0, suffix_offset)))
    return true;
  return std::ranges::any_of(held_locks_, [&](const std::string& lock_path) {
    const FileState lock = environment_.ReadState(lock_path);
    return lock_path == path ? HasLockName(path)
                             : lock.type != Type::kRegular || lock.size <= kMaxLockFileSize;
  });
}

std::optional<uint64_t> FileRules::ComputeContentDigest(const FileState& file) {
  if (file.type == Type::kRegular) return environment_.ComputeDigest(file);
  const std::string target = environment_.ReadLink(file.path);
  return target.empty() ? std::nullopt : std::optional(ComputeChecksum(AsBytes(target)));
}

// Units that fill one cache each rename the same contents to it, and units may each link the same file.
bool FileRules::HasOwnContents(const std::string& path, const Output& output) {
  return output.digest && ComputeContentDigest(environment_.ReadState(path)) == output.digest;
}

void FileRules::RecordReadBack(const std::string& path, Output& output) {
  if ((!output.is_overwritten && !output.is_appended) || IsProtectedByLock(path)) return;
  output.is_read_back = true;
  if (output.is_appended) has_fixed_output_path_ = true;
  const std::optional<WriterMark> mark = environment_.ReadMark(path);
  if (mark && mark->attempt_id != attempt_id_ && !HasOwnContents(path, output)) output.read_writer = mark;
}

// An attempt that only may have read another one's contents is repeated once, since the other one may be
// dead.
void FileRules::CheckConflict(const std::string& path, const Output& output) {
  // A lock on a file that is truncated, as HDF5 takes, ends before the file is read back. SQLite reads its
  // header before it takes the lock.
  if (!output.is_read_back || (!output.is_replaced && locked_files_.contains(path))) return;
  // The file keeps the lines of both, so a repetition would read them too.
  if (!output.is_overwritten &&
      (output.has_other_execution || (output.read_writer && IsOtherExecution(*output.read_writer)))) {
    report_.conflict = fmt::format(
        "two executions of unit {} have both appended to {}, which it reads. Remove what they have written, "
        "and let units keep such files in their scratch directory or a temporary directory",
        unit_id_.value_or(0), path);
    return;
  }
  const bool is_certain = output.read_writer.has_value();
  const std::optional<WriterMark> other = is_certain ? output.read_writer : environment_.ReadMark(path);
  const bool has_other_writer = output.has_other_writer || (other && other->attempt_id != attempt_id_);
  if (!is_certain && (!has_other_writer || HasOwnContents(path, output))) return;
  if (other && IsOtherExecution(*other)) {
    report_.interruption = "another execution of this unit also wrote " + path;
  } else if (std::exchange(contended_path_, path) != path && !is_certain) {
    report_.interruption = "another unit also wrote " + path;
  } else {
    report_.conflict = fmt::format(
        "units that run at the same time write {} and read it back, so one would get another's values. Give "
        "each unit its own path, such as one in its scratch directory or a temporary directory",
        path);
  }
}

void FileRules::ReadDescriptor(const std::string& resolved_path) {
  descriptor_reads_.insert(resolved_path);
  if (const auto output = outputs_.find(resolved_path); output != outputs_.end())
    RecordReadBack(resolved_path, output->second);
}

void FileRules::WriteDescriptor(const std::string& resolved_path, bool is_at_end) {
  const bool is_append = is_at_end && !descriptor_reads_.contains(resolved_path);
  RecordWrite(environment_.ReadState(resolved_path), is_append ? WriteMode::kAppend : WriteMode::kUpdate);
  if (descriptor_reads_.contains(resolved_path)) ReadDescriptor(resolved_path);
}

void FileRules::LoseDescriptor(const std::string& resolved_path) {
  // A log that stays open is not read.
  const auto output = outputs_.find(resolved_path);
  if (output != outputs_.end() && output->second.is_appended && !output->second.is_overwritten) return;
  ReadDescriptor(resolved_path);
  if (const auto input = inputs_.find(resolved_path); input != inputs_.end()) {
    input->second.may_be_written = true;
  } else if (output == outputs_.end()) {
    for (auto& [path, other] : inputs_) other.may_be_written |= other.resolved_path == resolved_path;
  }
}

void FileRules::RenameFile(const std::string& old_path, const std::string& new_path) {
  const std::optional<std::string> source_path = ResolveSharedPath(old_path, false, true);
  const std::optional<std::string> target_path = ResolveSharedPath(new_path, false, false);
  if (!source_path && !target_path) return;
  const FileState source = environment_.ReadState(source_path.value_or(old_path));
  if (source.type == Type::kMissing) return;
  if (target_path)
    RecordWrite(environment_.ReadState(*target_path), WriteMode::kReplace).digest =
        ComputeContentDigest(source);
  if (!source_path) return;
  const std::string prefix = *source_path + '/';
  for (auto entry = outputs_.lower_bound(prefix); entry != outputs_.end() && entry->first.starts_with(prefix);
       entry = outputs_.erase(entry)) {
    CheckConflict(entry->first, entry->second);
    if (target_path)
      RecordWrite({*target_path + entry->first.substr(source_path->size())}, WriteMode::kReplace);
  }
  RemoveFile(old_path);
}

void FileRules::RemoveFile(const std::string& path) {
  const std::optional<std::string> resolved_path = ResolveSharedPath(path, false, false);
  if (!resolved_path) return;
  held_locks_.erase(*resolved_path);
  const FileState file = environment_.ReadState(*resolved_path);
  if (const auto output = outputs_.extract(file.path)) {
    // What the attempt has both written and removed is a temporary file.
    CheckConflict(file.path, output.mapped());
  } else if (file.type == Type::kMissing) {
    return;
  } else if (unit_id_ && !IsInSharedMemory(file.path)) {
    report_.has_side_effects = true;
  }
  if (file.type != Type::kDirectory) environment_.WriteMark(file.path, {attempt_id_, unit_id_.value_or(0)});
}

std::optional<std::string> FileRules::CreateEntry(const std::string& path) {
  std::optional<std::string> resolved_path = ResolveSharedPath(path, false, false);
  if (!resolved_path || environment_.ReadState(*resolved_path).type != Type::kMissing) return std::nullopt;
  outputs_.try_emplace(*resolved_path, Output{.is_replaced = unit_id_.has_value()});
  if (HasLockName(path)) held_locks_.insert(*resolved_path);
  return resolved_path;
}

void FileRules::CreateSymbolicLink(const std::string& target, const std::string& path) {
  if (const std::optional<std::string> resolved_path = CreateEntry(path))
    RecordWrite({*resolved_path}, WriteMode::kUpdate).digest = ComputeChecksum(AsBytes(target));
}

void FileRules::CreateHardLink(const std::string& old_path, const std::string& new_path) {
  OpenFile(old_path, O_RDONLY);
  if (const std::optional<std::string> resolved_path = CreateEntry(new_path))
    RecordWrite({*resolved_path}, WriteMode::kUpdate).digest =
        ComputeContentDigest(environment_.ReadState(old_path));
}

void FileRules::LockFile(const std::string& resolved_path, LockType type) {
  if (IsBelowAny(resolved_path, directories_.privates) || IsBelowAny(resolved_path, directories_.caches))
    return;
  if (type == LockType::kUnlocked) held_locks_.erase(resolved_path);
  if (type == LockType::kExclusive) held_locks_.insert(resolved_path);
  locked_files_.insert(resolved_path);
}

void FileRules::FinishInput(const Input& input) {
  const ObservedFile& file = input.file;
  if (outputs_.contains(input.resolved_path)) return report_.files.push_back({Kind::kOutput, file.path});
  const FileState current = file.is_input() ? environment_.ReadState(input.resolved_path) : FileState();
  // flock(1) opens its lock file for reading.
  if (file.is_input() && current.size == 0 && locked_files_.contains(current.path)) return;
  if (file.is_input() && current.stamp != file.stamp) {
    const std::optional<uint64_t> digest = FindInputDigest(current);
    if (!digest) return report_.files.push_back({Kind::kOutput, file.path});
    // A file that was replaced or removed was still read whole.
    if (*digest != file.digest && current.inode_number == input.inode_number) {
      // The first such change may be the user's, which the next attempt then reads.
      if (input.may_be_written && std::exchange(has_unseen_writes_, true)) {
        RecordWrite(current, WriteMode::kUpdate).initial_stamp = file.stamp;
        return ReadDescriptor(current.path);
      }
      report_.interruption = file.path + " was changed while the unit was reading it";
    }
  }
  report_.files.push_back(file);
}

void FileRules::FinishOutput(const std::string& path, const Output& output) {
  const bool is_on_disk = !IsInSharedMemory(path);
  if (is_on_disk && output.initial_stamp != 0) report_.files.push_back({Kind::kOutput, path});
  if (is_on_disk && (output.is_overwritten || output.is_replaced)) {
    const FileState file = environment_.ReadState(path);
    const bool is_lock_file = locked_files_.contains(path) && file.size <= kMaxLockFileSize;
    if (file.stamp != output.initial_stamp && !is_lock_file) report_.has_side_effects = true;
  }
  CheckConflict(path, output);
  const std::optional<WriterMark> mark =
      output.is_overwritten || output.is_appended ? environment_.ReadMark(path) : std::nullopt;
  if (mark && mark->attempt_id == attempt_id_) environment_.WriteMark(path, {attempt_id_, mark->unit_id});
}

size_t FileRules::CountFiles() const { return inputs_.size() + outputs_.size(); }

bool FileRules::HasReport() const {
  return CountFiles() > 0 || !locked_files_.empty() || !report_.files.empty() ||
         !report_.private_reads.empty() || report_.has_side_effects || has_fixed_output_path_ ||
         !previous_inputs_.empty();
}

AttemptSnapshot FileRules::TakeSnapshot() {
  AttemptSnapshot snapshot{.is_disturbed = !report_.interruption.empty() || !report_.conflict.empty()};
  for (const auto& [path, input] : inputs_) {
    if (!input.file.is_input() || outputs_.contains(input.resolved_path)) continue;
    // If the file has changed since it was read, no later attempt finds this digest unless it is restored.
    const FileState current = environment_.ReadState(input.resolved_path);
    const std::optional<uint64_t> digest = FindInputDigest(current);
    const bool is_modified = digest != input.file.digest && current.inode_number == input.inode_number;
    if (!digest || (is_modified && input.may_be_written)) continue;
    snapshot.is_disturbed |= is_modified;
    snapshot.input_digests[path] = input.file.digest;
    if (input.file.kind == Kind::kData) snapshot.data_change_times[path] = input.file.change_time;
    if (input.file.kind == Kind::kProgram) snapshot.program_paths.push_back(path);
  }
  return snapshot;
}

// A model may fall back on a default. The report of a failed attempt is dropped, so each one repeats the
// file.
void FileRules::ReportRemovedInputs() {
  for (const std::string& path : std::exchange(previous_inputs_, {})) {
    if (inputs_.contains(path) || !previous_inputs_.empty()) continue;
    const FileState file = environment_.ReadState(environment_.ResolvePath(path, true));
    if (file.type != Type::kMissing || environment_.ReadMark(file.path)) continue;
    report_.files.push_back({Kind::kRemoved, path});
    previous_inputs_.insert(path);
  }
  for (const auto& [path, input] : inputs_) {
    if (input.file.is_input() && previous_inputs_.size() < kMaxPreviousInputCount)
      previous_inputs_.insert(path);
  }
}

AttemptReport FileRules::TakeReport() {
  if (unit_id_) ReportRemovedInputs();
  for (const auto& [path, input] : inputs_) FinishInput(input);
  for (const auto& [path, output] : outputs_) FinishOutput(path, output);
  inputs_.clear();
  outputs_.clear();
  link_times_.clear();
  for (auto* paths : {&descriptor_reads_, &locked_files_, &held_locks_}) paths->clear();
  has_fixed_output_path_ = false;
  ++attempt_id_;
  return std::exchange(report_, {});
}

}  // namespace metacomm
