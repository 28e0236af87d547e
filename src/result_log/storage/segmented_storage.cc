#include "result_log/storage/segmented_storage.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace metacomm {
namespace {

constexpr std::string_view kExtension = ".log";
constexpr size_t kMaxOpenFileCount = 16;

}  // namespace

std::string FormatSegmentName(uint64_t number, std::string_view extension) {
  return fmt::format("{:016x}{}", number, extension);
}

std::set<uint64_t> ListSegments(FileSystem& file_system, const std::string& directory,
                                std::string_view extension) {
  std::set<uint64_t> numbers;
  for (const std::string& name : file_system.ListDirectory(directory)) {
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number, 16);
    if (number < uint64_t{1} << 62 && name == FormatSegmentName(number, extension)) numbers.insert(number);
  }
  return numbers;
}

SegmentedStorage::SegmentedStorage(FileSystem& file_system, std::string directory, uint64_t segment_size)
    : file_system_(file_system),
      directory_(std::move(directory)),
      segment_size_(segment_size),
      segments_(ListSegments(file_system, directory_, kExtension)) {}

SegmentedStorage::Extent SegmentedStorage::FindExtent(uint64_t position) const {
  const auto next = segments_.upper_bound(position);
  return {next == segments_.begin() ? 0 : *std::prev(next), next == segments_.end() ? UINT64_MAX : *next};
}

std::string SegmentedStorage::GetChangeStamp(uint64_t position) {
  File* file = OpenForReading(FindExtent(position).begin);
  return file != nullptr ? file->GetChangeStamp() : "";
}

std::string SegmentedStorage::GetPath(uint64_t begin) const {
  return directory_ + "/" + FormatSegmentName(begin, kExtension);
}

std::string SegmentedStorage::DescribePosition(uint64_t position) const {
  const uint64_t begin = FindExtent(position).begin;
  return fmt::format("{} at offset {}", GetPath(begin), position - begin);
}

File* SegmentedStorage::OpenForReading(uint64_t begin) {
  if (read_files_.size() >= kMaxOpenFileCount && !read_files_.contains(begin)) read_files_.clear();
  auto& file = read_files_[begin];
  if (!file) file = file_system_.OpenFile(GetPath(begin), OpenMode::kRead);
  return file.get();
}

File& SegmentedStorage::OpenForWriting(uint64_t begin) {
  if (const auto entry = write_files_.find(begin); entry != write_files_.end()) return *entry->second;
  if (write_files_.size() >= kMaxOpenFileCount) Sync();
  auto file = file_system_.OpenFile(GetPath(begin), OpenMode::kWriteDirect);
  read_files_.erase(begin);  // OpenFile may have replaced the inode.
  if (segments_.insert(begin).second) is_directory_synced_ = false;
  return *(write_files_[begin] = std::move(file));
}

size_t SegmentedStorage::Read(uint64_t position, std::span<uint8_t> buffer) {
  for (size_t size = 0; size < buffer.size();) {
    const Extent extent = FindExtent(position + size);
    const auto part =
        buffer.subspan(size, std::min<uint64_t>(buffer.size() - size, extent.end - position - size));
    File* file = OpenForReading(extent.begin);
    const size_t read_size = file != nullptr ? file->Read(position + size - extent.begin, part) : 0;
    if (extent.end == UINT64_MAX) return size + read_size;
    std::fill(part.begin() + read_size, part.end(), 0);
    size += part.size();
  }
  return buffer.size();
}

void SegmentedStorage::WriteParts(uint64_t position, std::span<const ByteView> parts) {
  std::vector<ByteView> remaining_parts(parts.rbegin(), parts.rend());
  while (!remaining_parts.empty()) {
    Extent extent = FindExtent(position);
    if (extent.end == UINT64_MAX) {
      // A segment may exceed segment_size_ if it was written with another setting or filled a missing range.
      File* file = position - extent.begin >= segment_size_ ? OpenForReading(extent.begin) : nullptr;
      const uint64_t file_end = extent.begin + (file != nullptr ? file->GetSize() : 0);
      extent.end = std::max(extent.begin + segment_size_, file_end);
      if (position >= extent.end) extent = {position, position + segment_size_};
    }
    const uint64_t offset = position - extent.begin;
    std::vector<ByteView> file_parts;
    while (!remaining_parts.empty() && position < extent.end) {
      ByteView& part = remaining_parts.back();
      const size_t size = std::min<uint64_t>(part.size(), extent.end - position);
      file_parts.push_back(part.first(size));
      position += size;
      part = part.subspan(size);
      if (part.empty()) remaining_parts.pop_back();
    }
    OpenForWriting(extent.begin).WriteParts(offset, file_parts);
  }
}

void SegmentedStorage::LeaveLinkedSegment(uint64_t position) {
  File* file = segments_.empty() ? nullptr : OpenForReading(*segments_.rbegin());
  if (file != nullptr && position > *segments_.rbegin() && file->HasOtherLinks()) OpenForWriting(position);
}

void SegmentedStorage::Sync() {
  for (const auto& [begin, file] : write_files_) file->Sync();
  if (!is_directory_synced_) file_system_.SyncDirectory(directory_);
  is_directory_synced_ = true;
  while (write_files_.size() > 1) write_files_.erase(write_files_.begin());
}

void SegmentedStorage::Truncate(uint64_t size) {
  while (!segments_.empty() && *segments_.rbegin() >= size) {
    const uint64_t begin = *segments_.rbegin();
    file_system_.RemoveFile(GetPath(begin));
    segments_.erase(begin);
    read_files_.erase(begin);
    write_files_.erase(begin);
    is_directory_synced_ = false;
  }
  if (GetSize() > size) OpenForWriting(*segments_.rbegin()).Truncate(size - *segments_.rbegin());
}

uint64_t SegmentedStorage::GetSize() {
  if (segments_.empty()) return 0;
  File* file = OpenForReading(*segments_.rbegin());
  return *segments_.rbegin() + (file != nullptr ? file->GetSize() : 0);
}

void SegmentedStorage::StartPrefetch(uint64_t position, uint64_t size) {
  const uint64_t begin = FindExtent(position).begin;
  if (File* file = OpenForReading(begin)) file->StartPrefetch(position - begin, size);
}

}  // namespace metacomm
