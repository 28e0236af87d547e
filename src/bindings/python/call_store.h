#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "bindings/python/pool_protocol.h"
#include "bindings/python/stored_call.h"
#include "wire/job_description.h"

namespace metacomm::python {

// Makes the inputs of a Pool's units from the log. It keeps the position of each record, and the contents of
// recent ones.
class CallStore {
 public:
  CallStore(const ProcessContext& context, const StoredCall& first_call)
      : context_(context), first_call_(first_call) {}

  // ---- On the progress thread. ----
  // Precedes the other calls. The records of earlier masters are read when their units need inputs.
  void Start(const LogState& state);
  void AddRecord(uint64_t position, uint64_t size, LoggedCalls calls);
  // The script has given these units a class in place of their records' own.
  void ReplaceClass(const RangeSet& units);
  void SetCommitPosition(uint64_t position);
  // Calls `visit` with each logged definition, or with those of earlier masters. It reads all of their
  // records.
  void ForEachDefinition(bool includes_own, const std::function<void(const LoggedDefinition&)>& visit);

  // ---- On the callback thread. ----
  void MakeInput(uint64_t unit_id, Bytes& output);
  // Those of the earlier masters' records that MakeInput has read.
  UnitClasses TakeClasses();

 private:
  struct CachedRecord {
    uint64_t size = 0;
    LoggedCalls calls;
    std::vector<uint64_t> call_ends;  // The end unit of each call.
  };
  using CachedPointer = std::shared_ptr<const CachedRecord>;

  CachedPointer CacheRecord(uint64_t position, uint64_t size, LoggedCalls calls);
  CachedPointer LoadRecord(uint64_t position);
  uint64_t FindPosition(uint64_t unit_id);
  void MakeFileInput(uint64_t unit_id, Bytes& output);

  const ProcessContext& context_;
  const StoredCall& first_call_;
  uint64_t file_unit_count_ = 0;  // Version 0.2.0 stored the calls of these units in files.
  uint64_t start_position_ = 0;   // Of the last record of the earlier masters, or 0.
  uint64_t last_position_ = 0;    // Of the last record, or 0.

  std::mutex mutex_;
  std::deque<std::pair<uint64_t, uint64_t>> positions_;  // The first unit and the position of each record.
  std::map<uint64_t, CachedPointer> cache_;              // By position.
  std::deque<uint64_t> cache_order_;
  RangeSet reclassified_units_;
  uint64_t cache_size_ = 0, commit_position_ = 0;

  // ---- The callback thread's. ----
  uint64_t unindexed_position_ = 0;  // Of the record that precedes positions_, or 0.
  UnitClasses classes_;
  CachedPointer record_, definition_record_;
  // The call file that is in memory.
  RangeSet file_units_;
  std::optional<CallRows> file_rows_;
  SharedBytes file_definition_;
};

}  // namespace metacomm::python
