#pragma once

#include <map>
#include <utility>

#include "base/range_set.h"
#include "ensemble/protocol/checkpoint_messages.h"

namespace metacomm {

// Which checkpoints a gateway or a neighbor has, at most one per unit, and which it admits. No I/O.
class CheckpointIndex {
 public:
  struct Entry {
    CheckpointHeader header;
    uint64_t file_id = 0;
    TimePoint use_time;
  };

  // Returns null unless `key` accepts a stored checkpoint.
  const Entry* FindEntry(const CheckpointKey& key, TimePoint now);
  // Whether the unit would need space of its own, which the latest such upload has not found.
  bool IsFullFor(uint64_t unit_id) const { return is_full_ && !entries_.contains(unit_id); }
  // Reserves space unless the reply is a refusal. kBusy means that the space is free once the other uploads
  // have ended. `size_limit` covers the stored and the reserved bytes.
  CheckpointReply ReserveSpace(const CheckpointHeader& header, uint64_t size_limit, TimePoint now);
  void ReleaseSpace(const CheckpointHeader& header) { reserved_size_ -= GetFileSize(header); }
  // Keeps the later of `entry` and the unit's previous checkpoint.
  void AddEntry(const Entry& entry);
  void RemoveUnits(const RangeSet& units);
  std::vector<CheckpointHeader> ListHeaders() const;
  // Returns the files of the entries that have been removed since the previous call.
  std::vector<uint64_t> TakeObsoleteFiles() { return std::exchange(obsolete_files_, {}); }

  bool has_obsolete_files() const { return !obsolete_files_.empty(); }
  uint64_t stored_size() const { return stored_size_; }

 private:
  using Iterator = std::map<uint64_t, Entry>::iterator;

  static uint64_t GetFileSize(const CheckpointHeader& header);
  bool IsSuperseded(const CheckpointHeader& header) const;
  Iterator RemoveEntry(Iterator entry);
  void RemoveAbandonedEntries(TimePoint now);

  std::map<uint64_t, Entry> entries_;  // By unit.
  std::vector<uint64_t> obsolete_files_;
  uint64_t stored_size_ = 0, reserved_size_ = 0;
  TimePoint next_search_time_;
  bool is_full_ = false;
};

}  // namespace metacomm
