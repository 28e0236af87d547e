#pragma once

#include <map>

#include "base/files/file_system.h"
#include "base/range_set.h"

namespace metacomm {

// A gateway's disk buffer for results that the master has not acknowledged (docs/internals/log-format.md).
// Calls block; use an object on one thread at a time. After a kSystem error, such as a full disk, it remains
// usable.
class Spool {
 public:
  static constexpr uint64_t kDefaultSegmentSize = uint64_t{16} << 20;

  // Creates and locks `directory`, and recovers its entries. Damaged entries are dropped with a logged
  // message, because their units are recomputed. Throws kFenced if another Spool has the directory, and
  // kInvalidArgument if it holds another run's entries or an unknown format version.
  Spool(FileSystem& file_system, std::string directory, uint64_t run_id,
        uint64_t segment_size = kDefaultSegmentSize);

  // The constructor found the entries with ids below this, in append order. They may include released
  // entries.
  uint64_t recovered_count() const { return recovered_count_; }

  // Whether an earlier release has written this recovered entry, which is then one uncompressed batch.
  bool IsUncompressed(uint64_t id) const { return uncompressed_ids_.Contains(id); }

  // Returns the id of the new entry. Ids ascend.
  uint64_t Append(ByteView bytes);
  // Makes the entries appended since the previous Sync durable. If it throws, they may never be.
  void Sync();
  // Throws kCorruption if the entry is damaged, and kNotFound if it was released.
  SharedBytes Read(uint64_t id);
  // Deletes the entry's segment if it was the last unreleased one there. Ignores an unknown id.
  void ReleaseEntry(uint64_t id);

 private:
  struct Segment {
    uint64_t size = 0;
    uint64_t chained_hash = 0;
    size_t entry_count = 0;
    std::unique_ptr<File> unsynced_file;  // Set while it is appended to or has unsynced entries.
  };
  struct Location {
    uint64_t segment_number = 0;
    uint64_t offset = 0;
    size_t size = 0;
  };

  std::string GetSegmentPath(uint64_t number) const;
  void RecoverSegment(uint64_t number);
  void CloseActiveSegment();
  uint64_t AddEntry(uint64_t segment_number, uint64_t offset, size_t size);
  void RemoveSegmentIfUnused(uint64_t number);

  FileSystem& file_system_;
  std::string directory_;
  uint64_t run_id_;
  uint64_t segment_size_;
  std::unique_ptr<File> lock_;
  std::map<uint64_t, Segment> segments_;
  std::map<uint64_t, Location> locations_;
  RangeSet uncompressed_ids_;
  std::optional<uint64_t> active_segment_;
  uint64_t next_segment_number_ = 0;
  uint64_t next_id_ = 0, recovered_count_ = 0;
  bool is_directory_synced_ = true;
};

}  // namespace metacomm
