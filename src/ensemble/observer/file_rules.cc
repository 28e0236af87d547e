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
// A file that stays open is looked for this often. Marks still show the writers of this site directory.
constexpr int kMaxOpenFileListingCount = 32;
// Most of the further ones belong to single units, so they count only once a second attempt tests them.
constexpr size_t kMaxStatusCount = 5000;
constexpr int kMaxFollowedLinkCount = 40;  // As in path_resolution(7).
constexpr std::string_view kBytecodeDirectory = "/__pycache__";

bool IsBelowAny(const std::string& path, const std::vector<std::string>& directories) {
  return std::ranges::any_of(directories, [&](const std::string& directory) {
    return path.starts_with(directory) || path == std::string_view(directory).substr(0, directory.size() - 1);
  });
}

std::string_view GetFileName(std::string_view path) { return path.substr(path.rfind('/') + 1); }

std::string DescribeForeignRead(const std::string& path) {
  return fmt::format(
      "a unit has read {} without writing it, and other units leave different contents there. Give each unit "
      "its "
      "own path. If the file is a cache, restore what it is made from, and remove it",
      path);
}

uint64_t ComputeStatusDigest(const FileState& file) {
  return file.type == Type::kMissing ? 0 : 1 + (file.type == Type::kRegular ? file.size : 0);
}

bool MayBeLockFile(const FileState& file) {
  return file.type != Type::kRegular || file.size <= kMaxLockFileSize;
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

std::optional<std::string> FindBytecodeSource(const std::string& path) {
  const std::string_view name = GetFileName(path);
  const std::string_view directory = std::string_view(path).substr(0, path.size() - name.size() - 1);
  if (!name.ends_with(".pyc") || !directory.ends_with(kBytecodeDirectory)) return std::nullopt;
  return fmt::format("{}/{}.py", directory.substr(0, directory.size() - kBytecodeDirectory.size()),
                     name.substr(0, name.find('.')));
}

Kind ClassifyReadFile(std::string_view path) {
  const std::string_view name = GetFileName(path);
  const bool is_module =
      name.ends_with(".py") || name.ends_with(".so") || name.find(".so.") != std::string_view::npos;
  return is_module ? Kind::kModule : Kind::kData;
}

std::string DescribeConflict(const std::string& path) {
  return fmt::format(
      "units that run at the same time write {} and read it back, so one would get another's values. Give "
      "each unit its own path, such as one in its scratch directory or a temporary directory. If no result "
      "depends on the file, put this line at the top of the configuration: {}",
      path, PathPatterns().FormatExtendedLine("ignored_paths", {path}));
}

bool FileRules::IsExempt(const std::string& path) const {
  // With PYTHONPYCACHEPREFIX, bytecode is in other directories too. Java ignores TMPDIR for its counters.
  return IsBelowAny(path, directories_.exempt) || IsBelowAny(path, directories_.caches) ||
         (path.starts_with("/dev/") && !path.starts_with("/dev/shm/")) ||
         path.starts_with("/tmp/hsperfdata_") || path.find(kBytecodeDirectory) != std::string::npos ||
         (path.find(".cpython-") != std::string::npos && path.find(".pyc") != std::string::npos) ||
         directories_.ignored_paths.Match(path) || thread_id_ == exempt_thread_id_;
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

std::optional<std::string> FileRules::FindOutputPath(const std::string& path, bool follows_link) const {
  if (IsExempt(path) && !IsBelowAny(path, directories_.privates)) return std::nullopt;
  std::string resolved_path = environment_.ResolvePath(path, follows_link);
  if (IsBelowAny(resolved_path, directories_.privates) || IsExempt(resolved_path) ||
      IsInSharedMemory(resolved_path) || HasLockName(resolved_path))
    return std::nullopt;
  return resolved_path;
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
  if ((flags & O_PATH) != 0) ReadStatus(path);
  // O_TMPFILE includes O_DIRECTORY.
  if ((flags & O_PATH) != 0 || ((flags & O_DIRECTORY) != 0 && (flags & O_ACCMODE) != O_RDONLY))
    return std::nullopt;
  const Kind kind = (flags & O_DIRECTORY) != 0 ? Kind::kListing : ClassifyReadFile(path);
  if ((flags & O_ACCMODE) == O_RDONLY) {
    const std::optional<std::string> source = FindBytecodeSource(path);
    ReadFile(source.value_or(path), source ? Kind::kModule : kind);
    return std::nullopt;
  }
  const bool can_read = (flags & O_ACCMODE) == O_RDWR, is_truncated = (flags & O_TRUNC) != 0;
  if (is_truncated) RecordPrivateOverwrite(path);
  std::optional<std::string> resolved_path = ResolveSharedPath(path, true, can_read && !is_truncated);
  if (!resolved_path) return std::nullopt;
  const FileState file = environment_.ReadState(*resolved_path);
  const bool is_exclusive = (flags & O_EXCL) != 0;
  if (file.type == Type::kMissing && (flags & O_CREAT) == 0 && kind == Kind::kData) ReadStatus(path);
  // Fortran opens an input with O_CREAT by default, which fails only without the directory.
  if ((flags & O_CREAT) != 0 && can_read && !is_truncated && !is_exclusive)
    ReadStatus(std::filesystem::path(path).parent_path());
  if (file.type == Type::kMissing ? (flags & O_CREAT) == 0 : file.type != Type::kRegular || is_exclusive)
    return std::nullopt;
  if ((flags & O_APPEND) != 0) {
    if (is_truncated) RecordWrite(file, WriteMode::kReplace);
    RecordWrite(file, WriteMode::kAppend);
    return can_read ? resolved_path : std::nullopt;
  }
  if (is_exclusive && HasLockName(path)) held_locks_[file.path] = ++operation_count_;
  if (can_read && !is_truncated && file.type == Type::kRegular) {
    // Fortran opens its inputs like this.
    if (const auto output = outputs_.find(file.path); output == outputs_.end()) {
      RecordInput(path, file, kind);
    } else {
      output->second.closed_version.reset();
      open_outputs_.erase(file.path);
    }
  } else {
    const bool had_fixed_output_path = has_fixed_output_path_;
    RecordWrite(file, is_truncated ? WriteMode::kReplace : WriteMode::kUpdate);
    // No other attempt gets the name that mkstemp has chosen.
    if (is_exclusive) has_fixed_output_path_ = had_fixed_output_path;
  }
  return can_read && !is_exclusive ? resolved_path : std::nullopt;
}

void FileRules::RecordPrivateOverwrite(const std::string& path) {
  if (!IsBelowAny(path, directories_.privates) ||
      report_.private_overwrites.size() >= kMaxRememberedPathCount)
    return;
  // The rename of a directory counts as a read of its files.
  for (std::string prefix = path; !prefix.empty(); prefix.resize(prefix.rfind('/'))) {
    if (report_.private_reads.contains(prefix)) return;
  }
  report_.private_overwrites.insert(path);
}

void FileRules::EnterDirectory(const std::string& path) {
  const std::optional<std::string> resolved_path = ResolveSharedPath(path, true, false);
  if (IsBelowAny(path, directories_.privates) && environment_.ResolvePath(path, true) != path)
    report_.private_reads.insert(path);
  if (resolved_path && resolved_path != path && !HasOwnLink(path) &&
      link_times_.size() < kMaxEnteredLinkCount)
    link_times_[*resolved_path + '/'] = environment_.ReadPathTime(path);
}

bool FileRules::HasOwnLink(const std::string& path) {
  return IsBelowAny(path, directories_.privates) || IsInSharedMemory(path) || !ListOwnLinks(path).empty();
}

void FileRules::ReadFile(const std::string& path, Kind kind) {
  const std::optional<std::string> resolved_path = ResolveSharedPath(path, true, kind != Kind::kListing);
  if (!resolved_path) return RecordExemptRead(path);
  if (const auto output = outputs_.find(*resolved_path); output != outputs_.end())
    return RecordReadBack(output->first, output->second);
  const FileState file = environment_.ReadState(*resolved_path);
  // The search for code has its own rules.
  if (file.type == Type::kMissing && (kind == Kind::kData || kind == Kind::kListing)) return ReadStatus(path);
  if (kind != Kind::kListing) {
    RecordForeignRead(file);
    return RecordInput(path, file, kind);
  }
  if (file.type != Type::kDirectory || IsInSharedMemory(file.path)) return;
  // A directory may be large, and the job's own logs and outputs change it. A worker reads it once.
  if (!reported_listings_.contains(path))
    reported_listings_[path] = {Kind::kListing, path, environment_.ComputeDigest(file)};
  listings_[path] = {path, file, reported_listings_[path].digest};
}

// Packages and download tools keep models and data sets there, but most changes have no effect on results.
void FileRules::RecordExemptRead(const std::string& path) {
  if (unit_id_ && IsBelowAny(path, directories_.systems)) {
    FileState file = environment_.ReadState(path);
    if (file.type == Type::kOther) file = environment_.ReadState(environment_.ResolvePath(path, true));
    // A package gives its files the same times on every host.
    if (file.type == Type::kRegular)
      listings_[path] = {path, file, file.size << 32 ^ static_cast<uint64_t>(file.modification_time / 1s)};
    return;
  }
  if (!IsBelowAny(path, directories_.caches) || IsBelowAny(path, directories_.exempt) ||
      IsBelowAny(path, directories_.privates))
    return;
  const FileState file = environment_.ReadState(environment_.ResolvePath(path, true));
  if (file.type != Type::kRegular) return;
  if (const std::optional<uint64_t> digest = FindInputDigest(file)) listings_[path] = {path, file, *digest};
}

void FileRules::ReadStatus(const std::string& path) {
  if (path == kExemptThreadPath) exempt_thread_id_ = thread_id_;
  if (IsExempt(path) || IsBelowAny(path, directories_.privates) || outputs_.contains(path)) return;
  const std::string name = GetStatusPath(path);
  if (!reported_listings_.contains(name) && !listings_.contains(name) && ++status_count_ > kMaxStatusCount &&
      first_tester_ids_.try_emplace(ComputePathKey(path), attempt_id_).first->second == attempt_id_)
    return;
  FileState file = environment_.ReadState(path);
  // Most paths are as an earlier attempt has reported them.
  const auto reported = reported_listings_.find(name);
  const bool is_new = reported == reported_listings_.end();
  if (is_new || file.type == Type::kOther || !held_locks_.empty() ||
      reported->second.digest != ComputeStatusDigest(file)) {
    file = environment_.ReadState(environment_.ResolvePath(path, true));
    if (IsInSharedMemory(path) || (file.path != path && HasOwnLink(path))) return;
  }
  if (is_new ||
      (!reported->second.IsOwnPath() && (reported->second.digest == 0) != (file.type == Type::kMissing)))
    unconfirmed_path_ = path;
  listings_[name] = {
      path, file, ComputeStatusDigest(file),
      file.type != Type::kRegular || held_locks_.empty() ? std::nullopt : environment_.ReadMark(file.path)};
}

void FileRules::ConfirmExistence(const std::string& path, bool exists) {
  const auto status = listings_.find(GetStatusPath(path));
  if (status != listings_.end() && (status->second.digest != 0) != exists) ReadStatus(path);
  unconfirmed_path_.reset();
}

Duration FileRules::ReadChangeTime(const FileState& file) {
  if (file.type != Type::kMissing) return file.change_time;
  FileState directory = file;
  for (size_t size = 0;
       directory.type == Type::kMissing && (size = directory.path.rfind('/')) != std::string::npos;)
    directory = environment_.ReadState(directory.path.substr(0, size));
  return directory.modification_time;
}

void FileRules::RecordOwnPath(const std::string& resolved_path) {
  // No other site sees a host's temporary files.
  const std::string& temporary = directories_.temporary;
  const size_t name_end = resolved_path.find('/', temporary.size());
  const bool is_temporary =
      IsInSharedMemory(resolved_path) ||
      (resolved_path.starts_with(temporary) &&
       (name_end == std::string::npos || outputs_.contains(resolved_path.substr(0, name_end))));
  environment_.AppendJournalEntry(resolved_path, directories_.has_other_sites && !is_temporary);
}

bool FileRules::IsOwnPath(const FileState& file) {
  return outputs_.contains(file.path) ||
         environment_.HasJournalEntry(file.path, directories_.has_other_sites) ||
         environment_.ReadMark(file.path);
}

// A log that only grows keeps the size that was reported first.
void FileRules::FinishStatus(const std::string& name, const Listing& status) {
  const auto [entry, is_new] = reported_listings_.try_emplace(name);
  ObservedFile& reported = entry->second;
  if (is_new || (!reported.IsOwnPath() && reported.digest != status.digest &&
                 std::min(reported.digest, status.digest) <= 1)) {
    reported = IsOwnPath(status.state)
                   ? ObservedFile{Kind::kTestedPath, name, kOwnPathDigest}
                   : ObservedFile{Kind::kTestedPath, name, status.digest, 0, ReadChangeTime(status.state)};
  }
  report_.files.push_back(reported);
}

// The report of a failed attempt is dropped, so each attempt repeats its listings.
void FileRules::FinishListing(const std::string& name, const Listing& listing) {
  if (name.ends_with(kStatusSuffix)) return FinishStatus(name, listing);
  const auto [reported, is_new] =
      reported_listings_.try_emplace(name, ObservedFile{Kind::kListing, name, listing.digest});
  if ((is_new || reported->second.digest != listing.digest) && !outputs_.contains(listing.state.path) &&
      !FindCoveringMark(environment_.ReadState(listing.state.path))) {
    reported->second.digest = listing.digest;
    reported->second.change_time =
        std::max(ReadChangeTime(listing.state), is_new ? 0s : environment_.ReadPathTime(listing.path));
  }
  report_.files.push_back(reported->second);
}

std::optional<WriterMark> FileRules::FindCoveringMark(const FileState& file) {
  const std::optional<WriterMark> mark = environment_.ReadMark(file.path);
  return mark && mark->Covers(file, revision_) ? mark : std::nullopt;
}

// Where units may depend on each other, only the work file of one function is known to be no message.
bool FileRules::IsIndependentOf(const WriterMark& mark) const {
  return unit_id_ && mark.revision != 0 && mark.unit_id != *unit_id_ &&
         (!allows_changes_ || (function_id_ != 0 && mark.function_id == function_id_ &&
                               (mark.is_read_back || mark.is_own_output)));
}

bool FileRules::HasReaderLock(const std::string& path) {
  if (FindProtectingLock(path) == UINT64_MAX ||
      std::ranges::any_of(held_locks_, [&](const auto& lock) { return !locked_files_.contains(lock.first); }))
    return true;
  return !locked_files_.empty() && std::ranges::any_of(list_open_files_(), [&](const std::string& open_path) {
    return open_path != path && locked_files_.contains(open_path) &&
           MayBeLockFile(environment_.ReadState(open_path));
  });
}

// Whether the attempt also writes the file is known only at its end.
void FileRules::RecordForeignRead(const FileState& file) {
  const auto known = known_digests_.find(file.path);
  if (!unit_id_ || file.type != Type::kRegular || IsInSharedMemory(file.path) ||
      (known != known_digests_.end() && known->second.stamp == file.stamp))
    return;
  const std::optional<WriterMark> mark = FindCoveringMark(file);
  if (!mark || !IsIndependentOf(*mark)) return;
  // The next writer may come before the end of this attempt.
  if (all_foreign_reads_.try_emplace(file.path, *mark).second && mark->is_own_output)
    ClearOwnOutput(file.path, mark->attempt_id);
  if (!HasReaderLock(file.path)) foreign_reads_[file.path] = *mark;
}

WriterMark FileRules::InheritFlags(WriterMark mark, const std::optional<WriterMark>& previous,
                                   const FileState& file) const {
  if (!unit_id_ || !previous || !previous->Covers(file, revision_)) return mark;
  mark.is_varying = previous->is_varying;
  mark.is_work_file = previous->is_work_file;
  mark.has_any_reader = previous->has_any_reader;
  return mark;
}

std::optional<uint64_t> FileRules::FindInputDigest(const FileState& file) {
  const auto known = known_digests_.find(file.path);
  if (known != known_digests_.end() && known->second.stamp == file.stamp) return known->second.digest;
  if (FindCoveringMark(file)) return std::nullopt;
  if (file.type != Type::kRegular) return kMissingFileDigest;
  const uint64_t digest = environment_.ComputeDigest(file);
  if (known_digests_.size() >= kMaxRememberedPathCount) known_digests_.clear();
  known_digests_[file.path] = {file.stamp, digest};
  return digest;
}

bool FileRules::IsChangedInput(const FileState& file, const FileState& copy) {
  const std::optional<uint64_t> digest = outputs_.contains(file.path) ? std::nullopt : FindInputDigest(file);
  return digest && copy.size <= kMaxDigestedInputSize && digest != FindInputDigest(copy);
}

void FileRules::RecordInput(const std::string& path, const FileState& file, Kind kind) {
  if (file.type != Type::kRegular || IsInSharedMemory(file.path)) return;
  const std::optional<uint64_t> digest = FindInputDigest(file);
  // The path keeps its links, since one such as "current" may later select another version. The attempt's
  // own links select a file for this attempt only.
  const std::string& name = path != file.path && HasOwnLink(path) ? file.path : path;
  Duration change_time{};
  std::optional<uint64_t> full_digest;
  // The unit may have waited for the file.
  if (const auto status = listings_.find(GetStatusPath(path));
      status != listings_.end() && status->second.digest == 0)
    listings_.erase(status);
  if (digest) {
    KnownDigest& known = known_digests_.at(file.path);
    if (known.path_time == 0s) {
      known.path_time = std::max(environment_.ReadPathTime(name),
                                 name != file.path ? environment_.ReadPathTime(file.path) : 0s);
      known.is_own_path = environment_.HasJournalEntry(file.path, directories_.has_other_sites);
    }
    change_time = known.path_time;
    if (kind == Kind::kData && directories_.NeedsFullDigest(name, file)) {
      if (!known.full_digest) known.full_digest = environment_.ComputeFullDigest(file);
      full_digest = known.full_digest;
    }
    // An earlier unit may have missed what another site has written since.
    if (known.is_own_path) listings_[GetStatusPath(name)] = {name, file, 1 + file.size};
  }
  for (const auto& [directory, time] : link_times_) {
    if (name.starts_with(directory)) change_time = std::max(change_time, time);
  }
  const Input input{
      digest ? ObservedFile{kind, name, *digest, file.stamp, change_time} : ObservedFile{Kind::kOutput, name},
      file, false, full_digest};
  // The digest of such a file covers only its size and modification time.
  if (digest && file.size > kMaxDigestedInputSize)
    listings_[name + " (change time)"] = {name, file, static_cast<uint64_t>(file.change_time.count())};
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
  RecordOwnPath(file.path);
  Output& output =
      outputs_.try_emplace(file.path, Output{.initial_stamp = file.stamp, .had_contents = file.size > 0})
          .first->second;
  if (!unit_id_) {
    environment_.UpdateMark(file.path, [&](const std::optional<WriterMark>& previous) {
      return previous && previous->is_running ? std::nullopt : std::optional(WriterMark{attempt_id_});
    });
    return output;
  }
  const bool was_appended = output.is_appended;
  output.is_written_unread |= mode == WriteMode::kUpdate && !descriptor_reads_.contains(file.path);
  (mode == WriteMode::kAppend ? output.is_appended : output.is_overwritten) = true;
  output.is_replaced = output.is_replaced || mode == WriteMode::kReplace;
  output.is_own_output = false;
  output.digest.reset();
  output.closed_version.reset();
  output.source_writer.reset();
  output.write_index = ++operation_count_;
  output.is_shared_update |=
      mode == WriteMode::kMap || (mode == WriteMode::kUpdate && FindProtectingLock(file.path));
  const bool replaces_contents = mode != WriteMode::kAppend && !output.is_shared_update;
  const std::optional<WriterMark> mark =
      environment_.UpdateMark(file.path, [&](const std::optional<WriterMark>& previous) {
        return InheritFlags({.attempt_id = attempt_id_,
                             .unit_id = *unit_id_,
                             .is_running = true,
                             .revision = revision_,
                             .is_rewritten = output.initial_stamp != 0},
                            previous, file);
      });
  if (mark && mark->attempt_id != attempt_id_ && mark->is_running) output.has_other_writer = true;
  if (mark && was_appended && IsOtherExecution(*mark)) output.has_other_execution = true;
  output.has_earlier_unit |= mark && mark->revision != 0 && mark->unit_id != *unit_id_;
  if (replaces_contents || (mark && mark->is_own_output)) RecordEarlierVersion(file, mark);
  if (replaces_contents) {
    open_outputs_[file.path] = thread_id_;
    open_file_listing_count_ = 0;
  }
  if (mode == WriteMode::kAppend || (mode != WriteMode::kReplace && IsInSharedMemory(file.path)))
    return output;
  // The directory that mkdtemp has created is an output of this attempt.
  const size_t name_end = file.path.find('/', directories_.temporary.size());
  const bool is_temporary = file.path.starts_with(directories_.temporary) && name_end != std::string::npos &&
                            outputs_.contains(file.path.substr(0, name_end));
  has_fixed_output_path_ = has_fixed_output_path_ || (!is_temporary && !HasLockName(file.path));
  return output;
}

// Contents that nobody has read may be those of a killed writer.
void FileRules::RecordEarlierVersion(const FileState& file, const std::optional<WriterMark>& mark) {
  if (!mark || !IsIndependentOf(*mark) || file.type != Type::kRegular || !mark->Covers(file, revision_))
    return;
  if (!mark->is_varying && ((mark->stamp && mark->is_read_back) || mark->has_reader))
    earlier_versions_[file.path] = {environment_.ComputeDigest(file), mark->has_reader, file.change_time};
  if (mark->is_own_output && !mark->is_work_file)
    earlier_output_digests_[file.path] = environment_.ComputeDigest(file);
}

// `digest` is of the attempt's own contents.
void FileRules::CompareWithEarlierUnit(const std::string& path, std::optional<uint64_t> digest) {
  const auto earlier = earlier_versions_.extract(path);
  if (!earlier || !digest || digest == earlier.mapped().digest) return;
  if (earlier.mapped().has_reader) report_.conflict = DescribeForeignRead(path);
  environment_.UpdateMark(path, [](std::optional<WriterMark> mark) {
    if (mark) mark->is_varying = true;
    return mark;
  });
}

void FileRules::RecordClosedFiles() {
  std::optional<std::set<std::string>> open_paths;
  std::erase_if(open_outputs_, [&](const auto& entry) {
    const auto& [path, thread_id] = entry;
    if (thread_id != thread_id_) return false;
    const auto output = outputs_.find(path);
    // Only a path that units have in common is worth the time.
    if (output == outputs_.end() || !output->second.has_earlier_unit) return true;
    if (!open_paths) {
      if (++open_file_listing_count_ > kMaxOpenFileListingCount) return true;
      open_paths = list_open_files_();
    }
    if (open_paths->contains(path)) return false;
    if (const FileState file = environment_.ReadState(path);
        file.type == Type::kRegular && file.size <= kMaxDigestedInputSize)
      output->second.closed_version = {file.stamp, environment_.ComputeDigest(file)};
    return true;
  });
}

std::optional<uint64_t> FileRules::FindProtectingLock(const std::string& path) {
  // SQLite locks DATABASE, and also writes DATABASE-journal or DATABASE-wal.
  const size_t suffix_offset = path.rfind('-');
  if (suffix_offset != std::string::npos && locked_files_.contains(path.substr(0, suffix_offset)))
    return UINT64_MAX;
  std::optional<uint64_t> latest_index;
  for (const auto& [lock_path, index] : held_locks_) {
    const FileState lock = environment_.ReadState(lock_path);
    if (lock_path == path && HasLockName(path)) return UINT64_MAX;
    if (lock_path != path && MayBeLockFile(lock)) latest_index = std::max(latest_index.value_or(0), index);
  }
  return latest_index;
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

// The next holder of a lock may come before the end of this attempt.
void FileRules::RecordOwnOutput(const std::string& path) {
  const auto earlier = earlier_output_digests_.extract(path);
  const bool is_different = earlier && ComputeContentDigest(environment_.ReadState(path)) != earlier.mapped();
  environment_.UpdateMark(path, [&](std::optional<WriterMark> mark) {
    if (!mark || mark->attempt_id != attempt_id_) return std::optional<WriterMark>();
    if (is_different && mark->has_any_reader) report_.conflict = DescribeForeignRead(path);
    mark->is_own_output = true;
    mark->is_work_file |= is_different;
    mark->function_id = function_id_;
    return mark;
  });
}

void FileRules::ClearOwnOutput(const std::string& path, uint64_t attempt_id) {
  environment_.UpdateMark(path, [&](std::optional<WriterMark> mark) {
    if (mark && mark->attempt_id == attempt_id) mark->is_own_output = false;
    return mark;
  });
}

void FileRules::RecordReadBack(const std::string& path, Output& output) {
  if (!output.is_overwritten && !output.is_appended) return;
  const std::optional<uint64_t> lock_index = FindProtectingLock(path);
  // Fortran overwrites a file without O_TRUNC.
  const bool is_rewritten = output.is_replaced || (output.is_written_unread && lock_index &&
                                                   lock_index != UINT64_MAX && !locked_files_.contains(path));
  if (is_rewritten && !has_written_link_ && !all_foreign_reads_.contains(path) &&
      !std::exchange(output.is_own_output, true))
    RecordOwnOutput(path);
  if (lock_index > output.write_index || (lock_index && !output.is_replaced)) return;
  std::optional<WriterMark> writer = environment_.ReadMark(path);
  if (writer && (writer->attempt_id == attempt_id_ || HasOwnContents(path, output))) writer.reset();
  // A lock that the attempt has held since before its write protects only if it has kept the others out.
  if (lock_index && !writer) return;
  output.is_read_back = true;
  if (output.is_appended) has_fixed_output_path_ = true;
  if (writer || output.source_writer) {
    output.read_writer = writer ? writer : output.source_writer;
  } else if (output.closed_version) {
    const FileState file = environment_.ReadState(path);
    output.has_unmarked_writer |= file.type == Type::kRegular && file.stamp != output.closed_version->stamp &&
                                  environment_.ComputeDigest(file) != output.closed_version->digest;
  }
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
  const bool is_certain = output.read_writer || output.has_unmarked_writer;
  const std::optional<WriterMark> other = is_certain ? output.read_writer : environment_.ReadMark(path);
  const bool has_other_writer = output.has_other_writer || (other && other->attempt_id != attempt_id_);
  if (!is_certain && (!has_other_writer || HasOwnContents(path, output))) return;
  if (other && IsOtherExecution(*other)) {
    report_.interruption = "another execution of this unit also wrote " + path;
  } else if (std::exchange(contended_path_, path) != path && !is_certain) {
    report_.interruption = "another unit also wrote " + path;
  } else {
    report_.conflict = DescribeConflict(path);
  }
}

void FileRules::ReadDescriptor(const std::string& resolved_path) {
  descriptor_reads_.insert(resolved_path);
  if (const auto output = outputs_.find(resolved_path); output != outputs_.end())
    return RecordReadBack(resolved_path, output->second);
  if (!locked_files_.contains(resolved_path)) RecordForeignRead(environment_.ReadState(resolved_path));
}

void FileRules::WriteDescriptor(const std::string& resolved_path, bool is_at_end) {
  const bool is_append = is_at_end && !descriptor_reads_.contains(resolved_path);
  RecordWrite(environment_.ReadState(resolved_path), is_append ? WriteMode::kAppend : WriteMode::kUpdate);
  if (descriptor_reads_.contains(resolved_path)) ReadDescriptor(resolved_path);
}

void FileRules::MapDescriptor(const std::string& resolved_path) {
  RecordWrite(environment_.ReadState(resolved_path), WriteMode::kMap);
  if (descriptor_reads_.contains(resolved_path)) ReadDescriptor(resolved_path);
}

void FileRules::LoseDescriptor(const std::string& resolved_path) {
  // A log that stays open is not read.
  const auto output = outputs_.find(resolved_path);
  if (output != outputs_.end() && output->second.is_appended && !output->second.is_overwritten) return;
  if (output != outputs_.end() && output->second.is_overwritten &&
      !descriptor_reads_.contains(resolved_path)) {
    std::optional<Duration>& access_time = output->second.lost_access_time;
    if (!access_time) access_time = environment_.ReadAccessTime(resolved_path);
    if (access_time) return;
  }
  ReadDescriptor(resolved_path);
  if (const auto input = inputs_.find(resolved_path); input != inputs_.end()) {
    input->second.may_be_written = true;
  } else if (output == outputs_.end()) {
    for (auto& [path, other] : inputs_) other.may_be_written |= other.state.path == resolved_path;
  }
}

void FileRules::RenameFile(const std::string& old_path, const std::string& new_path) {
  const std::optional<std::string> source_path = ResolveSharedPath(old_path, false, true);
  const std::optional<std::string> target_path = ResolveSharedPath(new_path, false, false);
  if (!source_path && !target_path) return;
  const FileState source = environment_.ReadState(source_path.value_or(old_path));
  if (source.type == Type::kMissing) return;
  if (source.type != Type::kDirectory) return MoveEntry(old_path, source_path, target_path);
  // The kernel renames nothing to a directory that has entries.
  if (target_path && !environment_.ListTree(*target_path).empty()) return;
  for (const std::string& name : environment_.ListTree(source.path)) {
    const auto append_name = [&](const std::optional<std::string>& path) {
      return path ? std::optional(*path + '/' + name) : std::nullopt;
    };
    MoveEntry(fmt::format("{}/{}", old_path, name), append_name(source_path), append_name(target_path));
  }
  MoveEntry(old_path, source_path, target_path);
  if (!source_path) return;
  const std::string prefix = *source_path + '/';
  for (auto entry = outputs_.lower_bound(prefix);
       entry != outputs_.end() && entry->first.starts_with(prefix);)
    entry = outputs_.erase(entry);
}

// The paths are those of ResolveSharedPath.
void FileRules::MoveEntry(const std::string& old_path, const std::optional<std::string>& source_path,
                          const std::optional<std::string>& target_path) {
  const FileState source = environment_.ReadState(source_path.value_or(old_path));
  if (target_path) {
    // Reading the target is reading the source, which another unit may have overwritten.
    const auto own_source = source_path ? outputs_.find(*source_path) : outputs_.end();
    std::optional<WriterMark> writer =
        own_source != outputs_.end() ? environment_.ReadMark(source.path) : std::nullopt;
    if (writer && (writer->attempt_id == attempt_id_ || source.type == Type::kDirectory ||
                   HasOwnContents(source.path, own_source->second)))
      writer.reset();
    const bool has_unique_source = own_source != outputs_.end() && !own_source->second.has_earlier_unit;
    const FileState target = environment_.ReadState(*target_path);
    Output& output = RecordWrite(target, WriteMode::kReplace);
    output.digest = ComputeContentDigest(source);
    output.source_writer = writer;
    open_outputs_.erase(*target_path);
    // Units that have both missed a cache may store equal data in different bytes.
    const auto earlier = earlier_versions_.find(*target_path);
    const bool is_concurrent = target.change_time + kMaxClockLag > start_time_;
    // So may a unit that refills one which others have used. It takes a temporary name of its own.
    // An edited input must not reach other units in that way.
    const bool is_refill =
        has_unique_source && earlier != earlier_versions_.end() && earlier->second.has_reader &&
        std::ranges::all_of(inputs_, [&](const auto& entry) {
          const Input& input = entry.second;
          return input.state.path == *target_path ||
                 std::max(input.file.change_time, input.state.change_time) < target.change_time;
        });
    const bool is_cache = allows_changes_ || is_concurrent || is_refill;
    if (is_cache) earlier_output_digests_.erase(*target_path);
    CompareWithEarlierUnit(*target_path, is_cache ? std::nullopt : output.digest);
  } else if (source.type == Type::kRegular) {
    // Later reads are private.
    ReadFile(source.path, Kind::kData);
  }
  if (source_path) RemoveFile(old_path);
}

void FileRules::RemoveFile(const std::string& path) {
  RecordPrivateOverwrite(path);
  const std::optional<std::string> resolved_path = ResolveSharedPath(path, false, false);
  if (!resolved_path) return;
  held_locks_.erase(*resolved_path);
  const FileState file = environment_.ReadState(*resolved_path);
  if (file.type != Type::kMissing) RecordOwnPath(file.path);
  if (const auto output = outputs_.extract(file.path)) {
    // What the attempt has both written and removed is a temporary file.
    CheckConflict(file.path, output.mapped());
    foreign_reads_.erase(file.path);
    all_foreign_reads_.erase(file.path);
  } else if (file.type == Type::kMissing) {
    return;
  } else if (unit_id_ && !IsInSharedMemory(file.path)) {
    report_.has_side_effects = true;
    report_.has_erased_file |= file.size > 0;
  }
  if (file.type == Type::kDirectory) return;
  const auto mark = environment_.UpdateMark(file.path, [&](const std::optional<WriterMark>& previous) {
    return InheritFlags({attempt_id_, unit_id_.value_or(0), false, unit_id_ ? revision_ : 0}, previous, file);
  });
  RecordEarlierVersion(file, mark);
}

std::optional<std::string> FileRules::CreateEntry(const std::string& path) {
  std::optional<std::string> resolved_path = ResolveSharedPath(path, false, false);
  if (!resolved_path || environment_.ReadState(*resolved_path).type != Type::kMissing) return std::nullopt;
  RecordOwnPath(*resolved_path);
  outputs_.try_emplace(*resolved_path, Output{.is_replaced = unit_id_.has_value()});
  if (HasLockName(path)) held_locks_[*resolved_path] = ++operation_count_;
  return resolved_path;
}

void FileRules::CreateSymbolicLink(const std::string& target, const std::string& path) {
  const std::optional<std::string> resolved_path = CreateEntry(path);
  if (!resolved_path) return;
  RecordWrite({*resolved_path}, WriteMode::kUpdate).digest = ComputeChecksum(AsBytes(target));
  has_written_link_ = true;
  for (auto& [output_path, output] : outputs_) {
    if (std::exchange(output.is_own_output, false)) ClearOwnOutput(output_path, attempt_id_);
  }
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
  // Closing the file releases a lock unseen.
  if (type == LockType::kExclusive || held_locks_.contains(resolved_path))
    held_locks_[resolved_path] = ++operation_count_;
  locked_files_.insert(resolved_path);
  // In WAL mode, a connection locks DATABASE once, and DATABASE-shm for each transaction.
  if (resolved_path.ends_with("-shm"))
    locked_files_.insert(resolved_path.substr(0, resolved_path.rfind('-')));
}

void FileRules::WriteDatabase(const std::string& resolved_path) {
  if (!IsBelowAny(resolved_path, directories_.privates) && !IsExempt(resolved_path))
    RecordWrite(environment_.ReadState(resolved_path), WriteMode::kMap);
}

bool FileRules::IsSecondAppender(const std::string& path) {
  const std::optional<std::string> resolved_path =
      unit_id_ ? ResolveSharedPath(path, true, false) : std::nullopt;
  if (!resolved_path || outputs_.contains(*resolved_path)) return false;
  const std::optional<WriterMark> mark = environment_.ReadMark(*resolved_path);
  return mark && mark->is_running && IsOtherExecution(*mark) &&
         environment_.ReadState(*resolved_path).change_time > start_time_;
}

void FileRules::FinishForeignRead(const std::string& path, const WriterMark& mark) {
  // HDF5 locks each file that it opens.
  if (outputs_.contains(path) || (locked_files_.contains(path) && !mark.is_read_back)) return;
  if (mark.is_varying) report_.conflict = DescribeForeignRead(path);
  if (mark.has_reader) return;
  environment_.UpdateMark(path, [&](std::optional<WriterMark> current) {
    if (current && current->attempt_id == mark.attempt_id) current->has_reader = true;
    return current;
  });
}

bool FileRules::HasReadKeyOf(const WriterMark& writer) {
  const auto is_key = [](const WriterMark& mark) { return !mark.is_own_output && !mark.has_any_reader; };
  return std::ranges::any_of(
             all_foreign_reads_,
             [&](const auto& read) { return is_key(read.second) || outputs_.contains(read.first); }) ||
         std::ranges::any_of(listings_, [&](const auto& entry) {
           const Listing& file = entry.second;
           return file.writer && file.writer->attempt_id != attempt_id_ &&
                  !(file.writer->attempt_id == writer.attempt_id && file.writer->is_rewritten) &&
                  is_key(*file.writer) && !locked_files_.contains(file.state.path);
         });
}

// A lock keeps other units out, but does not make the previous unit's output this one's.
void FileRules::FinishOutputRead(const std::string& path, const WriterMark& mark) {
  if (!mark.is_own_output || outputs_.contains(path) || HasReadKeyOf(mark)) return;
  environment_.UpdateMark(path, [&](std::optional<WriterMark> current) {
    if (current.value_or(mark).is_work_file) report_.conflict = DescribeForeignRead(path);
    if (current) current->has_any_reader = true;
    return current;
  });
}

// An edit may have been undone since. A descriptor that was lost may have written equal contents.
bool FileRules::Input::WasEditedInPlace(const FileState& current, uint64_t current_digest) const {
  return current.inode_number == state.inode_number &&
         (current_digest != file.digest ||
          (!may_be_written && current.modification_time != state.modification_time));
}

void FileRules::FinishInput(const Input& input) {
  const ObservedFile& file = input.file;
  if (outputs_.contains(input.state.path)) return report_.files.push_back({Kind::kOutput, file.path});
  const FileState current = file.is_input() ? environment_.ReadState(input.state.path) : FileState();
  // flock(1) opens its lock file for reading.
  if (file.is_input() && current.size == 0 && locked_files_.contains(current.path)) return;
  if (file.is_input() && current.stamp != file.stamp) {
    const std::optional<uint64_t> digest = FindInputDigest(current);
    if (!digest) return report_.files.push_back({Kind::kOutput, file.path});
    // A file that was replaced or removed was still read whole.
    if (input.WasEditedInPlace(current, *digest)) {
      // The first such change may be the user's, which the next attempt then reads.
      if (input.may_be_written && std::exchange(has_unseen_writes_, true)) {
        RecordWrite(current, WriteMode::kUpdate).initial_stamp = file.stamp;
        return ReadDescriptor(current.path);
      }
      report_.interruption = file.path + " was changed while the unit was reading it";
    }
  }
  report_.files.push_back(file);
  if (input.full_digest) report_.files.push_back(file.MakeFullDigestListing(*input.full_digest));
}

void FileRules::FinishOutput(const std::string& path, Output& output) {
  if (output.lost_access_time && environment_.ReadAccessTime(path) != output.lost_access_time)
    RecordReadBack(path, output);
  const bool is_on_disk = !IsInSharedMemory(path);
  if (is_on_disk && output.initial_stamp != 0) report_.files.push_back({Kind::kOutput, path});
  if (is_on_disk && (output.is_overwritten || output.is_replaced)) {
    const FileState file = environment_.ReadState(path);
    const bool is_lock_file = locked_files_.contains(path) && file.size <= kMaxLockFileSize;
    if (file.stamp != output.initial_stamp && !is_lock_file) report_.has_side_effects = true;
    report_.has_erased_file |= output.had_contents && file.stamp != output.initial_stamp && !is_lock_file;
  }
  CheckConflict(path, output);
  if (!output.is_overwritten && !output.is_appended) return;
  const FileState file = environment_.ReadState(path);
  if (earlier_versions_.contains(path)) CompareWithEarlierUnit(path, ComputeContentDigest(file));
  const bool is_shared = output.is_shared_update || !output.is_overwritten ||
                         (locked_files_.contains(path) && !(output.is_replaced && output.is_read_back));
  environment_.UpdateMark(path, [&](std::optional<WriterMark> mark) {
    if (!mark || (mark->attempt_id != attempt_id_ && !mark->stamp)) return std::optional<WriterMark>();
    // This attempt may have gone on writing after a later writer had ended.
    mark->is_running = false;
    mark->is_read_back = output.is_read_back && !is_shared;
    mark->function_id = function_id_;
    mark->stamp = is_shared ? std::nullopt : std::optional(static_cast<uint32_t>(file.stamp));
    return mark;
  });
}

size_t FileRules::CountFiles() const { return inputs_.size() + outputs_.size() + listings_.size(); }

bool FileRules::HasReport() const {
  return CountFiles() > 0 || !locked_files_.empty() || !report_.files.empty() ||
         !report_.private_reads.empty() || report_.has_side_effects || has_fixed_output_path_ ||
         !previous_inputs_.empty() || !first_tester_ids_.empty();
}

AttemptSnapshot FileRules::TakeSnapshot() {
  AttemptSnapshot snapshot{.is_disturbed = !report_.interruption.empty() || !report_.conflict.empty()};
  for (const auto& [path, input] : inputs_) {
    if (!input.file.is_input() || outputs_.contains(input.state.path)) continue;
    // If the file has changed since it was read, no later attempt finds this digest unless it is restored.
    const FileState current = environment_.ReadState(input.state.path);
    const std::optional<uint64_t> digest = FindInputDigest(current);
    const bool is_modified = digest && input.WasEditedInPlace(current, *digest);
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
  for (const auto& [name, listing] : listings_) FinishListing(name, listing);
  for (const auto& [path, input] : inputs_) FinishInput(input);
  for (const auto& [path, mark] : std::exchange(foreign_reads_, {})) FinishForeignRead(path, mark);
  for (const auto& [path, mark] : all_foreign_reads_) FinishOutputRead(path, mark);
  for (auto& [path, output] : outputs_) FinishOutput(path, output);
  if (reported_listings_.size() >= kMaxRememberedPathCount) reported_listings_.clear();
  if (first_tester_ids_.size() >= kMaxRememberedPathCount) first_tester_ids_.clear();
  listings_.clear();
  inputs_.clear();
  outputs_.clear();
  link_times_.clear();
  held_locks_.clear();
  open_outputs_.clear();
  earlier_versions_.clear();
  all_foreign_reads_.clear();
  earlier_output_digests_.clear();
  for (auto* paths : {&descriptor_reads_, &locked_files_}) paths->clear();
  has_fixed_output_path_ = has_written_link_ = false;
  ++attempt_id_;
  return std::exchange(report_, {});
}

}  // namespace metacomm
