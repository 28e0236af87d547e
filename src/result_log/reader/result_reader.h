#pragma once

#include <functional>

#include "base/files/file_system.h"
#include "result_log/state/log_state.h"

namespace metacomm {

class LogDirectory;
class ResultSource;

struct StoredResult {
  uint64_t type_id = 0;  // A key of LogState::types.
  SharedBytes bytes;     // Packed, in the sender's format.
  SiteIndex site = 0;
  Rank rank = 0;
  Incarnation incarnation = 0;
  std::string host;
  ResultCost cost;
};

// Whether a reader shows the units that `metacomm limit` hides.
enum class UnitScope : uint8_t { kBelowLimit, kAll };

// A view of the saved records of a log, which a master may be writing. Use an object on one thread at a
// time. Everything read is checked against its checksum; damage throws kCorruption.
class ResultReader {
 public:
  // `result` is valid during the call; copying it does not copy the bytes.
  using ResultVisitor = std::function<void(uint64_t unit_id, const StoredResult& result)>;
  // `result` has no bytes. A copy of `source` (result_source.h) stays valid after the call.
  using SourceVisitor =
      std::function<void(uint64_t unit_id, const StoredResult& result, ResultSource& source)>;

  // Opens the log in `output_directory`/log. Throws kNotFound if there is none.
  explicit ResultReader(const std::string& output_directory, UnitScope scope = UnitScope::kBelowLimit);
  ResultReader(FileSystem& file_system, const std::string& log_directory,
               UnitScope scope = UnitScope::kBelowLimit);
  // Cheap: the copy shares the view and its index, and may be used on another thread.
  ResultReader(const ResultReader& other);
  ResultReader& operator=(const ResultReader&) = delete;
  ~ResultReader();

  // Extends the view to what is saved now, and ends a renumbering.
  void Refresh();

  // From now on, the job seems to have one unit for each of `unit_ids`, with the outcome of that unit of the
  // log, or none for kNoUnitId. `withdrawn_units` have the new numbers.
  static constexpr uint64_t kNoUnitId = UINT64_MAX;
  void RenumberUnits(std::vector<uint64_t> unit_ids, const RangeSet& withdrawn_units);

  // From now on, results have the bytes that `transform` returns. Copies share it, on their threads.
  using ResultTransform = std::function<SharedBytes(uint64_t unit_id, const StoredResult& result)>;
  void SetTransform(ResultTransform transform) { transform_ = std::move(transform); }

  // The job record, the types, and the saved and failed units.
  const LogState& state() const;
  const LogDirectory& directory() const;

  // These throw kNotFound if the unit has no such outcome. The first call loads the index, which takes
  // 16 bytes of memory for each run of consecutive units in a batch.
  StoredResult ReadResult(uint64_t unit_id);
  StoredResult ReadDescription(uint64_t unit_id);  // Without the bytes.
  UnitFailure ReadFailure(uint64_t unit_id);
  // Visits the saved results among `units` in ascending unit order, with read-ahead.
  void ScanResults(const RangeSet& units, const ResultVisitor& visit_result);
  // The same, but reads of a large result only what its source is asked for, unless there is a transform.
  void ScanSources(const RangeSet& units, const SourceVisitor& visit_source, bool reads_ahead = false);
  // Visits results without their bytes.
  void ScanDescriptions(const RangeSet& units, const ResultVisitor& visit_result);

 private:
  class Implementation;
  struct Renumbering {
    std::vector<uint64_t> unit_ids;
    LogState state;
  };

  // The visitor may set the bytes of its result.
  using LoggedVisitor = std::function<void(uint64_t unit_id, StoredResult& result, ResultSource& source)>;

  void ScanLoggedResults(const RangeSet& units, const LoggedVisitor& visit_result, bool reads_ahead);

  std::unique_ptr<Implementation> implementation_;
  std::shared_ptr<const Renumbering> renumbering_;  // Optional.
  ResultTransform transform_;                       // Optional.
};

}  // namespace metacomm
