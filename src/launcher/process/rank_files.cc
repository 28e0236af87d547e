#include "launcher/process/rank_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <fstream>
#include <ranges>

#include "base/checksum.h"
#include "base/system/process_status.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/host_files.h"
#include "launcher/config/host.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Access = FileOverlay::Access;
using Use = RepeatedUpdateCheck::Use;

std::string ReadScriptHeader(const fs::path& path) {
  std::array<char, 256> start{};
  std::ifstream(path).getline(start.data(), start.size());
  return std::string_view(start.data()).starts_with("#!") ? start.data() : "";
}

// The kernel gives an interpreter the path of the execve call, which the interpreter then opens in the view.
bool CanExecuteOriginal(const fs::path& copy, const fs::path& original) {
  if (access(copy.c_str(), X_OK) != 0 || access(original.c_str(), X_OK) != 0) return false;
  const std::string header = ReadScriptHeader(copy);
  return !header.empty() && header == ReadScriptHeader(original);
}

bool HasTextAfter(const fs::path& path, uint64_t offset, const std::string& text) {
  std::ifstream file(path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(offset));
  return std::string(std::istreambuf_iterator<char>(file), {}).find(text) != std::string::npos;
}

std::set<std::string> ListSharedWritableMappings(pid_t pid) {
  std::set<std::string> paths;
  std::ifstream mappings(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(mappings, line);) {
    const size_t offset = line.find('/');
    if (offset != std::string::npos && line.find(" rw-s ") < offset) paths.insert(line.substr(offset));
  }
  return paths;
}

OpenCopies ListOpenCopies(pid_t rank_thread_id, const std::vector<pid_t>& thread_ids) {
  OpenCopies copies{ListOpenOrMappedFiles(rank_thread_id), ListFilesOpenForWriting(rank_thread_id)};
  const uint64_t rank_id = ProcessFile(rank_thread_id, "status").GetNumber("Tgid", 10);
  for (const pid_t thread_id : thread_ids) {
    if (ProcessFile(thread_id, "status").GetNumber("Tgid", 10) != rank_id)
      copies.fixed_paths.merge(ListFilesOpenForWriting(thread_id));
    for (const std::string& path : ListSharedWritableMappings(thread_id)) {
      copies.written_paths.erase(path);
      copies.fixed_paths.insert(path);
    }
  }
  return copies;
}

}  // namespace

RankFiles::RankFiles(FileOverlay::Options options, FileHistory history, bool is_restart,
                     uint64_t output_inode)
    : history_(std::move(history)),
      overlay_(options, history_),
      empty_overlay_(std::move(options), history_),
      output_inode_(output_inode),
      is_replaying_(is_restart) {}

CallPlan RankFiles::BeginCall(pid_t thread_id, const SystemCallStop& stop,
                              const std::optional<PathCall>& path_call) {
  CallPlan plan;
  if (HasEarlySignal() && path_call) {
    for (const std::string& path : path_call->paths) {
      if (!path.empty()) RemoveEarlySignals(empty_overlay_.ResolveLinks(path, false), false);
    }
  } else if (HasEarlySignal() && stop.number_or_result == SYS_getdents64) {
    RemoveEarlySignals(ReadProcessLink(thread_id, fmt::format("fd/{}", static_cast<int>(stop.arguments[0]))),
                       true);
  }
  if (const FilteredCall* call = is_replaying_ ? nullptr : FindFilteredCall(stop);
      call != nullptr &&
      (call->operation == Operation::kLockFile || call->operation == Operation::kLockRange))
    history_.lock_event_counts[ReadProcessLink(
        thread_id, fmt::format("fd/{}", static_cast<int>(stop.arguments[0])))] = event_count_;
  if (path_call && is_replaying_) {
    RedirectPaths(*path_call, plan);
  } else if (path_call) {
    if (update_check_) CheckPathCall(*path_call);
    RecordPathCall(*path_call, plan);
  } else if (const std::optional<WriteCall> write_call = DecodeWriteCall(thread_id, stop)) {
    BeginWrite(thread_id, stop, *write_call, plan);
  } else if (stop.number_or_result == SYS_close) {
    RecordClose(thread_id, static_cast<int>(stop.arguments[0]));
  } else if (is_replaying_ && overlay_.has_lost_input()) {
    overlay_.RecordRead(FindReadFile(thread_id, stop));
  } else if (update_check_) {
    if (const Path path = FindReadFile(thread_id, stop); path.is_absolute())
      update_check_->RecordUse(path, Use::kRead);
  }
  if (is_replaying_) PatchInode(thread_id, stop, plan);
  if (is_replaying_ || !listings_.empty()) ListDirectory(thread_id, stop, plan);
  return plan;
}

void RankFiles::EndCall(pid_t thread_id, const CallPlan& plan, std::optional<int64_t> result) {
  if (result && *result < 0) return;
  if (plan.inode_patch)
    WriteTraceeMemory(thread_id, plan.inode_patch->first, &plan.inode_patch->second, sizeof(uint64_t));
  for (FileChange change : plan.changes) {
    if (!result && ReadEntryVersion(change.path) == change.previous_version) continue;
    if (result && change.kind == FileChange::Kind::kWrite) change.size = *result;
    if (change.is_append) {
      if (!result && !HasTextAfter(change.path, change.offset, plan.appended_text)) continue;
      GetStream(change.path)
          .FilterText(std::string_view(plan.appended_text).substr(0, change.size), event_count_, false);
    }
    undone_changes_.erase(change.path);
    history_.EndChange(change, event_count_);
    if (result && change.kind == FileChange::Kind::kCreate)
      created_paths_[{thread_id, *result}] = change.path;
    const auto stream = streams_.find(change.path);
    if (stream != streams_.end() && change.kind != FileChange::Kind::kWrite)
      stream->second.ForgetEarlierLines();
  }
  if (plan.exclusive_path.empty() || !result) return;
  history_.exclusive_creations[plan.exclusive_path].insert(event_count_);
  history_.creations[plan.exclusive_path] = {event_count_, ++history_.change_count};
  latest_creations_.push_back(plan.exclusive_path);
}

void RankFiles::SetEventCounts(std::pair<uint32_t, uint32_t> counts) {
  event_count_ = counts.first;
  if (std::exchange(program_event_count_, counts.second) != counts.second) latest_creations_.clear();
}

void RankFiles::RedirectPaths(const PathCall& call, CallPlan& plan) {
  const auto& [filtered_call, paths, accesses, open_flags] = call;
  const Operation operation = filtered_call->operation;
  if (std::ranges::any_of(paths, &std::string::empty) ||
      (operation == Operation::kRename && overlay_.RenameOwnDirectory(paths[0], paths[1])))
    return;
  if (call.IsOpenForReading()) overlay_.RestoreInput(paths[0], event_count_, !call.IsOpenForWriting());
  for (size_t index = 0; index < paths.size(); ++index) {
    std::optional<Path> path;
    if (call.IsExclusiveCreation() && index + 1 == paths.size())
      path = overlay_.PrepareExclusiveCreation(paths[index], accesses[index], event_count_);
    if (!path) path = overlay_.RedirectPath(paths[index], accesses[index]);
    if (path && (operation != Operation::kExecute || !CanExecuteOriginal(*path, paths[index])))
      plan.redirected_paths.emplace(filtered_call->GetPathArgumentIndex(index), *path);
  }
  if (operation == Operation::kRename) overlay_.RecordRename(paths[0], paths[1]);
}

// A copy has the inode number of its original, since a program such as SQLite notices a change of it.
void RankFiles::PatchInode(pid_t thread_id, const SystemCallStop& stop, CallPlan& plan) const {
  const std::optional<StatusCall> call = DecodeStatusCall(thread_id, stop);
  if (!call || (!call->descriptor && plan.redirected_paths.empty())) return;
  const Path* original = overlay_.FindOriginal(
      call->descriptor ? ReadProcessLink(thread_id, fmt::format("fd/{}", *call->descriptor))
                       : Path(plan.redirected_paths.begin()->second));
  const uint64_t inode_number = original != nullptr ? ReadEntryVersion(*original).inode_number : 0;
  if (inode_number != 0) plan.inode_patch = {call->inode_address, inode_number};
}

void RankFiles::ListDirectory(pid_t thread_id, const SystemCallStop& stop, CallPlan& plan) {
  const std::pair key(thread_id, static_cast<int>(stop.arguments[0]));
  const bool is_rewind =
#ifdef SYS__llseek
      stop.number_or_result == SYS__llseek ||
#endif
      stop.number_or_result == SYS_lseek;
  if (is_rewind || stop.number_or_result == SYS_close) listings_.erase(key);
  if (stop.number_or_result != SYS_getdents64) return;
  if (!listings_.contains(key)) {
    const Path directory = ReadProcessLink(thread_id, fmt::format("fd/{}", key.second));
    const bool has_begun =
        ProcessFile(thread_id, fmt::format("fdinfo/{}", key.second)).GetNumber("pos", 10) != 0;
    std::optional<Listing> listing =
        is_replaying_ && !has_begun ? overlay_.ListDirectory(directory) : std::nullopt;
    if (!listing) return;
    std::ranges::reverse(listings_[key] = std::move(*listing));
  }
  const std::string records = TakeDirectoryEntries(listings_[key], static_cast<uint32_t>(stop.arguments[2]));
  WriteTraceeMemory(thread_id, stop.arguments[1], records.data(), records.size());
  plan.result = std::ssize(records);
}

void RankFiles::RecordPathCall(const PathCall& call, CallPlan& plan) {
  using Kind = FileChange::Kind;
  const Operation operation = call.call->operation;
  for (size_t index = 0; index < call.paths.size(); ++index) {
    const Access access = call.accesses[index];
    const bool is_change =
        access != Access::kRead && access != Access::kReadLink && access != Access::kChangeStatus;
    const bool is_input = call.IsOpenForReading() && !IsSystemPath(call.paths[index]);
    if (call.paths[index].empty() || (!is_change && !is_input)) continue;
    const Path path = empty_overlay_.ResolveLinks(call.paths[index], access <= Access::kChangeStatus);
    std::error_code ignored;
    const fs::file_status status = fs::symlink_status(path, ignored);
    if (empty_overlay_.IsExempt(path) || fs::is_other(status) || fs::is_directory(status)) continue;
    if (is_input) history_.RecordInput(path, event_count_);
    if (is_input && !call.IsOpenForWriting()) history_.source_event_counts[path] = event_count_;
    const bool is_exclusive = call.IsExclusiveCreation() && index + 1 == call.paths.size();
    if (is_exclusive) plan.exclusive_path = path;
    // An entry that is created without contents may be a lock or a signal, which a restart must not take
    // back.
    std::optional<Kind> kind;
    if (call.IsOpenForWriting() && !fs::exists(status)) {
      kind = Kind::kCreate;
    } else if (access == Access::kReplace) {
      kind = Kind::kTruncate;
    } else if (operation == Operation::kRename || (operation == Operation::kRemove && fs::exists(status))) {
      kind = Kind::kSetEntry;
    }
    if (kind)
      plan.changes.push_back(
          history_.BeginChange({.path = path, .kind = *kind, .is_exclusive = is_exclusive}));
  }
}

void RankFiles::RecordClose(pid_t thread_id, int descriptor) {
  const auto path = created_paths_.extract({thread_id, descriptor});
  if (!path) return;
  ChangedFile& file = history_.changed_files.at(path.mapped());
  file.is_signal = file.version.inode_number != 0 && file.version.size == 0;
}

void RankFiles::CheckPathCall(const PathCall& call) {
  const Operation operation = call.call->operation;
  for (size_t index = 0; index < call.paths.size(); ++index) {
    const Access access = call.accesses[index];
    const Path path = empty_overlay_.ResolveLinks(call.paths[index], access <= Access::kChangeStatus);
    const bool is_read = access == Access::kRead || access == Access::kReadLink;
    if (access == Access::kRenameSource || (is_read && call.IsOpenForReading()))
      update_check_->RecordUse(path, Use::kRead);
    std::error_code ignored;
    const bool is_created =
        call.open_flags && (*call.open_flags & O_CREAT) != 0 && !fs::exists(path, ignored);
    if (access == Access::kReplace || (access == Access::kSetEntry && operation == Operation::kRename)) {
      update_check_->RecordUse(path, Use::kReplace);
    } else if (is_created || access == Access::kSetEntry ||
               (access == Access::kRenameSource && operation == Operation::kRename)) {
      update_check_->RecordUse(path, Use::kWrite);
    }
  }
}

void RankFiles::BeginWrite(pid_t thread_id, const SystemCallStop& stop, const WriteCall& call,
                           CallPlan& plan) {
  const bool is_output = call.path.empty() && call.version.inode_number == output_inode_ && call.has_text;
  const bool is_copy = overlay_.FindOriginal(call.path) != nullptr;
  if (!is_output && (call.path.empty() || (!is_copy && empty_overlay_.IsExempt(call.path)))) return;
  if (is_output || call.is_append) {
    if (update_check_ && !is_output) update_check_->RecordUse(call.path, Use::kAppend);
    WriteStream(call, ReadWrittenText(thread_id, stop), plan);
  } else if (is_copy && call.is_truncation) {
    overlay_.RecordTruncation(call.path, call.offset);
  } else if (is_copy) {
    overlay_.RecordWrite(call.path, call.offset, call.size);
  } else if (is_replaying_) {
    // The descriptor of a file that the replay appends to is real.
    if (call.is_truncation && !overlay_.IsExempt(call.path)) plan.result = 0;
  } else {
    const bool is_overwrite = call.has_text && call.offset < call.version.size;
    const uint64_t checksum = is_overwrite ? ComputeChecksum(AsBytes(ReadWrittenText(thread_id, stop))) : 0;
    if (update_check_) CheckWrite(call, checksum);
    const auto kind = call.is_truncation ? FileChange::Kind::kTruncate : FileChange::Kind::kWrite;
    plan.changes.push_back(history_.BeginChange({call.path, kind, {}, call.offset, call.size, checksum}));
  }
}

// A truncation replaces the file, and so does a series of writes from its start to its end.
void RankFiles::CheckWrite(const WriteCall& call, uint64_t checksum) {
  uint64_t& rewritten_size = rewritten_sizes_[call.path];
  if (call.offset <= rewritten_size) rewritten_size = call.offset + call.size;
  const bool is_replacement = call.is_truncation || rewritten_size >= call.version.size;
  update_check_->RecordUse(call.path, is_replacement ? Use::kReplace : Use::kWrite);
  update_check_->RecordWrite(call.path, call.offset, checksum);
}

void RankFiles::WriteStream(const WriteCall& call, std::string text, CallPlan& plan) {
  if (text.empty()) return;
  const Path* original = overlay_.FindOriginal(call.path);
  const std::string key = original != nullptr ? original->native() : call.path;
  StreamFilter& stream = GetStream(key);
  if (!is_replaying_ && !key.empty() && original == nullptr && stream.IsCaughtUp()) {
    plan.changes.push_back(
        history_.BeginChange({.path = key, .offset = call.offset, .size = text.size(), .is_append = true}));
    plan.appended_text = std::move(text);
    return;
  }
  const std::string new_text = stream.FilterText(text, event_count_, is_replaying_);
  if (is_replaying_ && !key.empty() && (original != nullptr || overlay_.IsExempt(key))) {
    stream.TakeWithheldText();
    return;
  }
  const int result = AppendText(key, original != nullptr ? key : call.descriptor_path, new_text);
  plan.result = result < 0 ? result : std::ssize(text);
}

void RankFiles::RemoveEarlySignals(const Path& path, bool is_listing) {
  const uint64_t first_index = std::ranges::min(std::views::values(undone_changes_));
  std::erase_if(signals_, [&](const auto& signal) { return signal.second < first_index; });
  const auto is_used = [&](const auto& signal) {
    return path.empty() || signal.first.starts_with(path.native() + '/') ||
           (!is_listing && signal.first == path);
  };
  const auto is_revealed = [&](const auto& signal) {
    return path.empty() || (is_listing ? Path(signal.first).parent_path() == path : signal.first == path);
  };
  if (std::ranges::none_of(signals_, is_revealed)) return;
  std::error_code ignored;
  for (const auto& signal : std::views::reverse(signals_)) {
    if (!is_used(signal)) continue;
    const std::string& signal_path = signal.first;
    if (!fs::is_regular_file(fs::symlink_status(signal_path, ignored)) || fs::is_empty(signal_path, ignored))
      fs::remove(signal_path, ignored);
    history_.changed_files.erase(signal_path);
  }
  std::erase_if(signals_, is_used);
}

int RankFiles::AppendText(const std::string& key, const std::string& descriptor_path, std::string_view text) {
  if (text.empty()) return 0;
  const FileDescriptor file(open(descriptor_path.c_str(), O_WRONLY | O_APPEND | O_NONBLOCK | O_CLOEXEC));
  if (!file) return errno == ENXIO ? -EPIPE : -errno;
  fcntl(file.get(), F_SETFL, O_APPEND);
  if (key.empty()) return WriteAll(file.get(), text) ? 0 : -errno;
  FileChange change = history_.BeginChange({.path = key, .size = text.size(), .is_append = true});
  undone_changes_.erase(key);
  change.offset = change.previous_version.size;
  const int result = WriteAll(file.get(), text) ? 0 : -errno;
  history_.EndChange(change, event_count_);
  return result;
}

StreamFilter& RankFiles::GetStream(const std::string& key) {
  return streams_.try_emplace(key, history_.streams[key], history_.was_killed).first->second;
}

void RankFiles::EndReplay(pid_t rank_thread_id, const std::vector<pid_t>& thread_ids, bool has_moved) {
  if (!is_replaying_) return;
  if (has_moved) MarkHistoryIncomplete();
  auto [settled_paths, undone_changes, signals] = HandOverFiles(
      overlay_, history_, {event_count_, has_moved, ListOpenCopies(rank_thread_id, thread_ids)});
  is_replaying_ = false;
  undone_changes_ = std::move(undone_changes);
  signals_ = std::move(signals);
  for (const auto& [path, file] : history_.changed_files) {
    if (file.change_event_count < event_count_ || settled_paths.contains(path)) continue;
    RepeatedUpdateCheck::Suspicion& suspicion = suspicions_[path];
    suspicion.is_gone = file.replacement_event_count >= event_count_;
    suspicion.is_ahead = !undone_changes_.empty() && history_.streams.contains(path);
    if (file.extension_event_count >= event_count_ && !file.is_shared)
      suspicion.extended_size = file.version.size;
    for (const ChangedFile::Overwrite& overwrite : file.overwrites) {
      if (overwrite.event_count >= event_count_)
        suspicion.overwrites.emplace(overwrite.offset, overwrite.checksum);
    }
  }
  for (const auto& [key, earlier] : history_.streams) {
    StreamFilter& stream = GetStream(key);
    if (!key.empty()) stream.SkipLinesBefore(event_count_);
    const auto suspicion = suspicions_.find(key);
    if (settled_paths.contains(key) || (suspicion != suspicions_.end() && suspicion->second.is_gone))
      stream.ForgetEarlierLines();
    const std::string text = stream.TakeWithheldText();
    if (history_.is_complete || event_count_ == 0)
      AppendText(key, key.empty() ? "/proc/self/fd/1" : key, text);
  }
  history_.DiscardEventsFrom(event_count_);
  if (!history_.is_complete || !suspicions_.empty())
    update_check_.emplace([this](const Path& path) { return FindSuspicion(path); });
}

RepeatedUpdateCheck::Suspicion RankFiles::FindSuspicion(const Path& path) const {
  if (const auto entry = suspicions_.find(path); entry != suspicions_.end()) return entry->second;
  if (history_.is_complete) return {};
  // Without a record, the contents or the time tell whether the dead process may have changed the file.
  const auto copy = overlay_.copies().find(path);
  if (copy != overlay_.copies().end() && (copy->second.is_exact || copy->second.is_extended == false)) {
    // A copy that is gone has replaced its original, or was removed by the replay.
    const bool is_applied = ReadEntryVersion(copy->second.path).inode_number == 0 &&
                            ReadFileState(path, true).change_time > start_time_;
    return {.is_changed = !is_applied && ComputeFileChecksum(path) != ComputeFileChecksum(copy->second.path)};
  }
  const FileState file = ReadFileState(path, true);
  return {.is_replaced = file.type == FileState::Type::kRegular &&
                         file.change_time > std::chrono::microseconds(history_.launch_id) &&
                         file.change_time <= start_time_};
}

FileHistory RankFiles::TakeHistory(bool was_killed) {
  if (HasEarlySignal()) RemoveEarlySignals({}, false);
  FileHistory history = history_;
  if (is_replaying_) return history;
  history.was_killed = was_killed;
  // A replay reaches these calls only before the first event, or while it awaits another thread's. What stays
  // must exist for it as it will afterwards.
  for (const std::string& path : latest_creations_) {
    const auto child = history.changed_files.lower_bound(path + '/');
    const bool has_child = child != history.changed_files.end() && child->first.starts_with(path + '/');
    std::multiset<uint64_t>& event_counts = history.exclusive_creations[path];
    if (!has_child && !history.changed_files.contains(path) && !event_counts.empty())
      event_counts.erase(std::prev(event_counts.end()));
  }
  for (const auto& [key, stream] : streams_) history.streams[key] = stream.GetHistory();
  return history;
}

}  // namespace metacomm
