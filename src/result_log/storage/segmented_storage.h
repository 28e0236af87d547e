#pragma once

#include <map>
#include <set>

#include "base/files/file_system.h"

namespace metacomm {

// Returns `number` as 16 hexadecimal digits followed by `extension`.
std::string FormatSegmentName(uint64_t number, std::string_view extension);
// Returns the numbers of the files in `directory` that have such names.
std::set<uint64_t> ListSegments(FileSystem& file_system, const std::string& directory,
                                std::string_view extension);

// One byte sequence stored as files that are named by their first position. A range that is missing before
// the last segment reads as zeros. The list of segments is read once, by the constructor.
class SegmentedStorage : public Storage {
 public:
  static constexpr uint64_t kDefaultSegmentSize = uint64_t{1} << 30;

  // A write starts a new segment once the last one has `segment_size` bytes.
  SegmentedStorage(FileSystem& file_system, std::string directory,
                   uint64_t segment_size = kDefaultSegmentSize);

  size_t Read(uint64_t position, std::span<uint8_t> buffer) override;
  void WriteParts(uint64_t position, std::span<const ByteView> parts) override;
  void Sync() override;
  void Truncate(uint64_t size) override;
  uint64_t GetSize() override;
  void StartPrefetch(uint64_t position, uint64_t size) override;
  // Begins a segment at `position`, the end, if the last one has several hard links.
  void LeaveLinkedSegment(uint64_t position);
  // Returns "PATH at offset N", for messages.
  std::string DescribePosition(uint64_t position) const;
  // Their first positions.
  const std::set<uint64_t>& segments() const { return segments_; }

  // The positions that one file holds or would hold.
  struct Extent {
    uint64_t begin;
    uint64_t end;  // UINT64_MAX for the last one.
  };
  Extent FindExtent(uint64_t position) const;
  // The File::GetChangeStamp of the segment that has `position`.
  std::string GetChangeStamp(uint64_t position);

 private:
  std::string GetPath(uint64_t begin) const;
  File* OpenForReading(uint64_t begin);  // Null if the file does not exist.
  File& OpenForWriting(uint64_t begin);

  FileSystem& file_system_;
  std::string directory_;
  uint64_t segment_size_;
  std::set<uint64_t> segments_;
  std::map<uint64_t, std::unique_ptr<File>> read_files_;
  std::map<uint64_t, std::unique_ptr<File>> write_files_;
  bool is_directory_synced_ = true;
};

}  // namespace metacomm
