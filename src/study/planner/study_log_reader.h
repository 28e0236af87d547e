// Passes the records of a study's log to a planner, and finds the results that it has passed.
#pragma once

#include <deque>

#include "result_log/reader/outcome_scanner.h"
#include "result_log/reader/position_reader.h"
#include "study/planner/planner_index.h"
#include "study/planner/study_planner.h"
#include "study/worker/stage_input.h"

namespace metacomm {

// The units whose blobs may be deleted, by BlobId::field_index.
using BlobReleases = std::map<uint32_t, RangeSet>;

// Damage throws kCorruption.
class StudyLogReader {
 public:
  struct StageResults {
    uint64_t result_count = 0;
    double total_seconds = 0;
    std::map<SiteIndex, uint64_t> latest_units;  // By the site that has computed them.
  };
  struct ResultLocation {
    uint64_t unit_id = 0;
    std::vector<uint64_t> positions;
    uint64_t committed_position = 0;  // It follows those records.
  };

  // `planner` is new, and must outlive this object.
  // Only the master gives an `index_block_size`, and so writes the PlannerIndex.
  StudyLogReader(LogDirectory directory, StudyPlanner& planner, size_t index_block_size = 0);

  // Reads the records of earlier masters. `state` is the state after them, and must be committed.
  void ReplayLog(const LogState& state);
  // Reads the records that follow, up to a commit point. The planner has made their additions itself.
  void FollowLog(uint64_t end_position);

  // For a unit whose result has been read.
  ResultLocation LocateResult(uint64_t unit_id) const;
  // Returns the index in StageDefinition::fields of the field to which a blob of the stage belongs.
  std::optional<uint32_t> FindBlobField(uint32_t stage_index, uint32_t blob_index) const;
  void AddBlobReleases(const FieldReleases& fields, BlobReleases& releases) const;
  // These two are of ReplayLog.
  BlobReleases TakeLoggedReleases() { return std::exchange(logged_releases_, {}); }
  const RangeSet& discarded_units() const { return discarded_units_; }  // Those that are not withdrawn.
  // Whether a job record follows the last addition. Only a replay without a PlannerIndex finds every such
  // one.
  bool is_job_changed() const { return is_job_changed_; }
  // For a type of a result that has been read.
  const TypePtr& GetType(uint64_t type_id);
  uint64_t position() const { return scanner_->state().end_position; }
  const StageResults& GetStageResults(uint32_t stage_index) const { return stage_results_[stage_index]; }
  const LogDirectory& directory() const { return directory_; }

 private:
  // Returns the releases, which must follow the results that precede the record.
  FieldReleases ReplayAddition(uint64_t position, const SharedBytes& body, const LogState& state);
  void ReplayReleases(const FieldReleases& releases);
  void ReplayBlock(const PlannerIndexBlock& block, const LogState& state);
  // For each record that the index lacks.
  void HandleEntry(const LogEntry& entry);
  void ReadOutcomes(const LogEntry& entry);
  // Sets the kind and the contents of outcome_. `read_bytes` returns the result of its unit, which is open.
  template <typename Function>
  void DecodeResult(uint64_t type_id, Function&& read_bytes);
  void ApplyOutcome();
  void WriteIndexBlock(const Record& last_record);

  const LogDirectory directory_;
  StudyPlanner& planner_;
  const size_t index_block_size_;
  std::optional<PlannerIndex> index_;
  std::optional<OutcomeScanner> scanner_{directory_};
  uint64_t logged_unit_count_ = 0;
  LoggedOutcome outcome_;
  std::map<uint64_t, SharedBytes> type_descriptions_;  // At the start; the scanner has the later ones.
  std::map<uint64_t, TypePtr> types_;
  std::deque<uint64_t> positions_;                                // By unit id.
  std::map<uint64_t, std::vector<uint64_t>> fragment_positions_;  // Likewise, of the large results.
  std::vector<BlobLayout> layouts_;                               // By stage.
  std::vector<StageResults> stage_results_;
  BlobReleases logged_releases_;
  RangeSet discarded_units_;
  bool is_job_changed_ = false;
};

// Reads results whose location is known, on any one thread.
class LocatedResultReader {
 public:
  explicit LocatedResultReader(LogDirectory directory) : directory_(std::move(directory)) {}

  // Returns the type id and the packed result.
  std::pair<uint64_t, SharedBytes> ReadResult(const StudyLogReader::ResultLocation& location);

 private:
  const LogDirectory directory_;
  std::optional<PositionReader> reader_;
  uint64_t committed_position_ = 0;  // When reader_ was opened.
  // The latest batch that was read.
  uint64_t batch_position_ = UINT64_MAX, type_id_ = 0;
  std::map<uint64_t, SharedBytes> results_;
};

}  // namespace metacomm
