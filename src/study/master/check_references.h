// Selects the results that the site check repeats, and keeps their data until the job ends.
#pragma once

#include "ensemble/master/contexts/checked_stage.h"
#include "study/planner/study_log_reader.h"

namespace metacomm {

// Where the upstream results of one unit are. It stays valid while the planner goes on.
struct InputLocations {
  std::vector<uint32_t> row_indices;
  std::map<MemberId, StudyLogReader::ResultLocation> upstream_results;
};
// For a member that is ready or has an outcome.
InputLocations LocateInputs(const StudyPlanner& planner, const StudyLogReader& log_reader, MemberId member);

// What the log has of a reference, under kPinnedRowsRecordName.
struct PinnedRow {
  uint64_t unit_id = 0;
  SiteIndex site = 0;
  RangeSet pinned_units;
  bool operator==(const PinnedRow&) const = default;
  METACOMM_FIELDS(unit_id, site, pinned_units)
};

class CheckReferences {
 public:
  // The arguments must outlive this object.
  CheckReferences(const StudyPlanner& planner, const StudyLogReader& log_reader);

  // Takes the references of the previous master, once the planner has derived the states from its log.
  void RestoreRows(const std::vector<PinnedRow>& rows);
  // Call it between the derivation of states and the plan that may release the new results' inputs. Temporary
  // data is kept only if `may_pin_data`, and only if it takes a small part of a store of `min_capacity`
  // bytes. The references among `replaceable_units` give way to later results.
  void Update(bool may_pin_data, uint64_t min_capacity, const RangeSet& replaceable_units = {});
  // Returns the references since the previous call.
  RangeSet TakeNewUnits() { return std::exchange(new_units_, {}); }

  // Returns null unless the unit is a reference.
  const InputLocations* FindInputs(uint64_t unit_id) const;
  const std::vector<CheckedStage>& stages() const { return stages_; }
  // No field of these units may be deleted.
  RangeSet ListPinnedUnits() const;
  std::vector<PinnedRow> ListRows() const;

 private:
  struct Reference {
    MemberId member;
    SiteIndex site = 0;
    InputLocations inputs;
    RangeSet pinned_units;
  };

  bool IsCurrentResult(MemberId member, uint64_t unit_id) const;
  void RemoveReplacedReferences();
  void AddReference(uint64_t unit_id, Reference reference);
  void RemoveReference(uint64_t unit_id);
  void OfferResult(uint64_t unit_id, SiteIndex site, uint64_t max_pinned_size,
                   const RangeSet& replaceable_units);
  uint64_t EstimatePinnedSize(uint32_t stage_index) const;

  const StudyPlanner& planner_;
  const StudyLogReader& log_reader_;
  std::vector<CheckedStage> stages_;
  std::map<uint64_t, Reference> references_;  // By unit id.
  RangeSet new_units_;
};

}  // namespace metacomm
