#include "launcher/process/file_history.h"

#include <fstream>

#include "ensemble/identity/code_pin.h"

namespace metacomm {
namespace {

constexpr uint64_t kMaxKeptFileSize = 64 << 10;
// Files from before the launch, most of which never change, may take half of it.
constexpr uint64_t kMaxTotalKeptSize = 16 << 20;
constexpr size_t kMaxOverwriteCount = 256;

}  // namespace

FileVersion ReadEntryVersion(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 ? GetFileVersion(status) : FileVersion();
}

std::optional<std::string> FileHistory::KeepContents(const std::string& path, const FileVersion& version) {
  const bool is_old = version.modification_time < std::chrono::microseconds(launch_id);
  if (version.size > kMaxKeptFileSize || kept_size + version.size > kMaxTotalKeptSize / (is_old ? 2 : 1))
    return std::nullopt;
  std::error_code ignored;
  if (!is_regular_file(std::filesystem::symlink_status(path, ignored))) return std::nullopt;
  std::string contents(version.size, '\0');
  if (!std::ifstream(path, std::ios::binary).read(contents.data(), std::ssize(contents))) return std::nullopt;
  kept_size += version.size;
  return contents;
}

FileChange FileHistory::BeginChange(FileChange change) {
  const FileVersion version = change.previous_version = ReadEntryVersion(change.path);
  if (version.inode_number != 0 && !changed_files.contains(change.path)) {
    // It counts as changed from here on, since the contents cannot be read later.
    ChangedFile& file = changed_files[change.path] = {.version = version, .existed = true};
    file.base_size = version.size;
    file.base_contents = KeepContents(change.path, version);
    file.exclusive_since = 0;
  }
  return change;
}

void FileHistory::EndChange(const FileChange& change, uint64_t event_count) {
  using Kind = FileChange::Kind;
  const FileVersion version = ReadEntryVersion(change.path);
  const auto [entry, is_new] = changed_files.try_emplace(change.path);
  ChangedFile& file = entry->second;
  if (is_new) file.exclusive_since = 0;
  const uint64_t previous_size = change.previous_version.size;
  const auto mark_as_shared = [&] {
    file.is_shared = true;
    file.exclusive_since.reset();
  };
  if (file.version != change.previous_version) mark_as_shared();
  const bool is_replacement =
      change.kind == Kind::kTruncate ? change.offset == 0 : change.kind != Kind::kWrite;
  if (is_replacement && !file.exclusive_since) file.exclusive_since = event_count + 1;
  if (is_replacement && change.previous_version.inode_number != 0) file.replacement_event_count = event_count;
  if (change.previous_version.inode_number == 0) {
    file.creation_event_count = event_count;
    file.is_creation_exclusive = change.is_exclusive || change.kind == Kind::kSetEntry;
  }
  // A gap is another rank's part, and so is a size that the call does not explain.
  const uint64_t max_size =
      change.kind == Kind::kWrite ? std::max(previous_size, change.offset + change.size) : change.offset;
  if (change.kind != Kind::kSetEntry && (change.offset > previous_size || version.size > max_size))
    mark_as_shared();
  if (is_replacement || change.offset < file.base_size.value_or(0)) file.base_size.reset();
  if (change.kind == Kind::kWrite && change.offset < previous_size) {
    file.overwrites.push_back({event_count, change.offset, change.checksum});
    if (file.overwrites.size() > kMaxOverwriteCount) file.overwrites.pop_front();
  }
  if (change.kind == Kind::kWrite && !change.is_append && change.offset == previous_size && previous_size > 0)
    file.extension_event_count = event_count;
  file.first_change_indices.try_emplace(event_count, ++change_count);
  if (file.first_change_indices.size() > kMaxOverwriteCount)
    file.first_change_indices.erase(file.first_change_indices.begin());
  if (change.kind == Kind::kCreate) creations[change.path] = {event_count, change_count};
  if (change.kind == Kind::kSetEntry) source_event_counts[change.path] = event_count;
  file.is_signal = false;
  file.version = version;
  file.change_event_count = event_count;
}

void FileHistory::RecordInput(const std::string& path, uint64_t event_count) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return;
  const FileVersion version = GetFileVersion(status);
  if (const ChangedFile* file = FindChangedFile(path); file != nullptr && file->version == version) return;
  // Programs and libraries are pinned, or compared by rank 0.
  if (!inputs.contains(path) && IsElfFile(path)) return;
  std::vector<InputVersion>& versions = inputs[path];
  if (versions.empty() || versions.back().version != version)
    versions.push_back({event_count, version, KeepContents(path, version)});
}

void FileHistory::DiscardEventsFrom(uint64_t event_count) {
  std::erase_if(creations, [&](const auto& entry) { return entry.second.event_count >= event_count; });
  for (auto& [path, versions] : inputs)
    std::erase_if(versions, [&](const InputVersion& input) { return input.event_count >= event_count; });
  for (auto& [path, counts] : exclusive_creations)
    counts.erase(counts.lower_bound(event_count), counts.end());
}

const ChangedFile* FileHistory::FindChangedFile(const std::string& path) const {
  const auto entry = changed_files.find(path);
  return entry != changed_files.end() ? &entry->second : nullptr;
}

}  // namespace metacomm
