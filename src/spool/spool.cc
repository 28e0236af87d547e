#include "spool/spool.h"

#include <fmt/format.h>

#include <utility>

#include "result_log/storage/log_directory.h"
#include "result_log/storage/record.h"

namespace metacomm {
namespace {

constexpr uint32_t kSpoolFormatVersion = 3;
constexpr std::string_view kExtension = ".spool";
constexpr size_t kHeaderBodySize = sizeof(uint32_t) + sizeof(uint64_t);

}  // namespace

Spool::Spool(FileSystem& file_system, std::string directory, uint64_t run_id, uint64_t segment_size)
    : file_system_(file_system),
      directory_(std::move(directory)),
      run_id_(run_id),
      segment_size_(segment_size),
      lock_(LockDirectory(file_system, directory_, "gateway")) {
  for (const uint64_t number : ListSegments(file_system_, directory_, kExtension)) {
    RecoverSegment(number);
    next_segment_number_ = number + 1;
  }
  file_system_.SyncDirectory(directory_);
}

std::string Spool::GetSegmentPath(uint64_t number) const {
  return directory_ + "/" + FormatSegmentName(number, kExtension);
}

void Spool::RecoverSegment(uint64_t number) {
  const std::string path = GetSegmentPath(number);
  const auto file = file_system_.OpenFile(path, OpenMode::kWrite);
  const uint64_t size = file->GetSize();
  segments_[number].size = size;
  uint32_t version = 0;
  for (RecordScanner scanner(*file, 0, size); scanner.position() < size;) {
    const uint64_t offset = scanner.position();
    const auto record = scanner.ReadRecord();
    if (!record) {
      scanner.SkipDamage();
      LogMessage(fmt::format("dropped {} incomplete or damaged bytes of {} at offset {}",
                             scanner.position() - offset, path, offset));
    } else if (record->header.type == RecordType::kSpoolHeader && record->body.size() >= kHeaderBodySize) {
      ByteReader reader(record->body);
      version = reader.ReadFixed<uint32_t>();
      CheckFormatVersion(version, path, kSpoolFormatVersion);
      CheckRunId(reader.ReadFixed<uint64_t>(), run_id_, path);
    } else if (record->header.type == RecordType::kSpoolEntry && version != 0) {
      // Without the header, the entry could be another run's.
      recovered_count_ = AddEntry(number, offset, record->body.size()) + 1;
      if (version < 3) uncompressed_ids_.Insert(recovered_count_ - 1);
    }
  }
  file->Sync();
  RemoveSegmentIfUnused(number);
}

uint64_t Spool::AddEntry(uint64_t segment_number, uint64_t offset, size_t size) {
  ++segments_[segment_number].entry_count;
  locations_.emplace_hint(locations_.end(), next_id_, Location{segment_number, offset, size});
  return next_id_++;
}

uint64_t Spool::Append(ByteView bytes) {
  if (active_segment_ && segments_[*active_segment_].size >= segment_size_) CloseActiveSegment();
  if (!active_segment_) {
    auto file = file_system_.OpenFile(GetSegmentPath(next_segment_number_), OpenMode::kWrite);
    active_segment_ = next_segment_number_++;
    segments_[*active_segment_].unsynced_file = std::move(file);
    is_directory_synced_ = false;
  }
  Segment& segment = segments_[*active_segment_];
  const auto write_record = [&](RecordType type, ByteView body) {
    WriteRecord(*segment.unsynced_file, type, body, segment.size, segment.chained_hash);
  };
  try {
    if (segment.size == 0) {
      ByteWriter header;
      header.WriteFixed(kSpoolFormatVersion);
      header.WriteFixed(run_id_);
      write_record(RecordType::kSpoolHeader, header.bytes());
    }
    const uint64_t offset = segment.size;
    write_record(RecordType::kSpoolEntry, bytes);
    return AddEntry(*active_segment_, offset, bytes.size());
  } catch (const Error&) {
    CloseActiveSegment();
    throw;
  }
}

void Spool::CloseActiveSegment() {
  if (active_segment_) RemoveSegmentIfUnused(*std::exchange(active_segment_, std::nullopt));
}

void Spool::Sync() {
  try {
    // The segments with open files are the latest ones.
    for (auto entry = segments_.rbegin(); entry != segments_.rend() && entry->second.unsynced_file; ++entry) {
      entry->second.unsynced_file->Sync();
    }
    if (!is_directory_synced_) file_system_.SyncDirectory(directory_);
    is_directory_synced_ = true;
  } catch (const Error&) {
    // Later entries must not depend on a header that may never reach the disk.
    CloseActiveSegment();
    throw;
  }
  for (auto entry = segments_.rbegin(); entry != segments_.rend() && entry->second.unsynced_file; ++entry) {
    if (entry->first != active_segment_) entry->second.unsynced_file.reset();
  }
}

SharedBytes Spool::Read(uint64_t id) {
  const auto entry = locations_.find(id);
  if (entry == locations_.end())
    throw Error(ErrorCode::kNotFound, fmt::format("the spool has no entry {}", id));
  const auto [segment_number, offset, size] = entry->second;
  const std::string path = GetSegmentPath(segment_number);
  if (const auto file = file_system_.OpenFile(path, OpenMode::kRead)) {
    auto record =
        RecordScanner(*file, offset, offset + kRecordHeaderSize + size, kAnyHash, SIZE_MAX).ReadRecord();
    if (record) return std::move(record->body);
  }
  throw Error(ErrorCode::kCorruption,
              fmt::format("the spool entry in {} at offset {} is damaged", path, offset));
}

void Spool::ReleaseEntry(uint64_t id) {
  const auto entry = locations_.extract(id);
  if (!entry) return;
  const uint64_t number = entry.mapped().segment_number;
  --segments_[number].entry_count;
  RemoveSegmentIfUnused(number);
}

void Spool::RemoveSegmentIfUnused(uint64_t number) {
  const auto entry = segments_.find(number);
  if (entry->second.entry_count > 0) return;
  if (number == active_segment_) active_segment_.reset();
  segments_.erase(entry);
  file_system_.RemoveFile(GetSegmentPath(number));
}

}  // namespace metacomm
