#include "table/member/checkpoint_verifier.h"

#include <algorithm>
#include <utility>

namespace metacomm {

using OrderKind = CheckpointWriteOrder::Kind;

std::optional<std::string> FindNextVersion(const std::string& path, const FileVersions& earlier_files,
                                           const FileVersions& files) {
  if (files.contains(path) && earlier_files.contains(path) && files.at(path) != earlier_files.at(path))
    return path;
  const std::string series_name = GetSeriesName(path);
  std::optional<std::string> next_path;
  for (const auto& [other_path, version] : files) {
    if (!earlier_files.contains(other_path) && GetSeriesName(other_path) == series_name &&
        (!next_path || version.modification_time < files.at(*next_path).modification_time))
      next_path = other_path;
  }
  return next_path;
}

CheckpointVerifier::CheckpointVerifier(CheckpointMetadata metadata, FileVersions restored_files,
                                       ChecksumReader read_checksum)
    : metadata_(std::move(metadata)),
      restored_files_(std::move(restored_files)),
      read_checksum_(std::move(read_checksum)) {
  if (!metadata_.successor) return;
  for (const std::string& path : {metadata_.successor->older_path, metadata_.successor->newer_path})
    restored_checksums_[path] = read_checksum_(path, restored_files_[path]);
}

void CheckpointVerifier::CheckFiles(const FileVersions& files, const CheckpointHistory& history) {
  if (metadata_.successor) CheckSuccessor(files);
  if (!metadata_.first_version_paths.empty()) CheckFirstVersion(files, history);
}

void CheckpointVerifier::HandleExit() {
  if (metadata_.successor) SetOrderKind(OrderKind::kUndecidable);
}

// A model that reaches the next version of the newer file without writing the older one has skipped that
// write. Other contents prove nothing: they may be the restored state, or a day on which it has not changed.
void CheckpointVerifier::CheckSuccessor(const FileVersions& files) {
  const CheckpointSuccessor& successor = *metadata_.successor;
  const auto older_path = FindNextVersion(successor.older_path, restored_files_, files);
  const auto newer_path = FindNextVersion(successor.newer_path, restored_files_, files);
  if (older_path &&
      (!newer_path || files.at(*older_path).modification_time < files.at(*newer_path).modification_time)) {
    // If the newer file is open, the model may have begun it first.
    if (!newer_path && !files.contains(successor.newer_path)) return;
    const bool has_changed =
        read_checksum_(*older_path, files.at(*older_path)) != restored_checksums_.at(successor.older_path);
    SetOrderKind(has_changed ? OrderKind::kEndsWithNewerFile : OrderKind::kUndecidable);
  } else if (newer_path) {
    const std::optional<uint64_t> checksum = read_checksum_(*newer_path, files.at(*newer_path));
    const bool has_skipped_write = !older_path && files.contains(successor.older_path) &&
                                   checksum == successor.newer_checksum &&
                                   checksum != restored_checksums_.at(successor.newer_path);
    SetOrderKind(has_skipped_write ? OrderKind::kBeginsWithNewerFile : OrderKind::kUndecidable);
  }
}

void CheckpointVerifier::SetOrderKind(OrderKind kind) {
  const CheckpointSuccessor successor = *std::exchange(metadata_.successor, std::nullopt);
  if (kind == OrderKind::kUndecidable && successor.is_older_file_growing)
    kind = OrderKind::kUndecidableWithOutput;
  metadata_.order.kind = kind;
  if (kind == OrderKind::kBeginsWithNewerFile) metadata_.order.first_path = successor.newer_path;
  is_refuted_ = kind == OrderKind::kBeginsWithNewerFile || kind == OrderKind::kUndecidable;
}

// A version that replaces all files of the first one, and then adds a file, shows that the first lacked it.
void CheckpointVerifier::CheckFirstVersion(const FileVersions& files, const CheckpointHistory& history) {
  std::vector<std::string>& paths = metadata_.first_version_paths;
  if (std::ranges::any_of(paths, [&](const std::string& path) { return history.CountWrites(path) > 1; }))
    return paths.clear();
  std::optional<Duration> replacement_time;
  for (const auto& [path, version] : files) {
    if (history.CountWrites(path) > 0 && !history.IsNewFile(path))
      replacement_time = std::max(replacement_time, std::optional(version.modification_time));
  }
  const auto new_file =
      std::ranges::find_if(files, [&](const auto& file) { return history.IsNewFile(file.first); });
  if (new_file == files.end()) return;
  if (new_file->second.modification_time >= replacement_time &&
      std::ranges::all_of(paths, [&](const std::string& path) {
        return FindNextVersion(path, restored_files_, files) == path;
      })) {
    metadata_.order.late_path = new_file->first;
    is_refuted_ = true;
  }
  paths.clear();
}

}  // namespace metacomm
