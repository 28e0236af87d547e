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

class CheckReferences {
 public:
  // The arguments must outlive this object.
  CheckReferences(const StudyPlanner& planner, const StudyLogReader& log_reader);

  // Call it between the derivation of states and the plan that may release the new results' inputs. Temporary
  // data is kept only if `may_pin_data`, and only if it takes a small part of a store of `min_capacity`
  // bytes.
  void Update(bool may_pin_data, uint64_t min_capacity);

  // Returns null unless the unit is a reference.
  const InputLocations* FindInputs(uint64_t unit_id) const;
  const std::vector<CheckedStage>& stages() const { return stages_; }
  // No field of these units may be deleted.
  RangeSet ListPinnedUnits() const;

 private:
  struct Reference {
    MemberId member;
    SiteIndex site = 0;
    InputLocations inputs;
    RangeSet pinned_units;
  };

  bool IsCurrentResult(MemberId member, uint64_t unit_id) const;
  void RemoveReplacedReferences();
  void AddReference(uint64_t unit_id, SiteIndex site, uint64_t max_pinned_size);

  const StudyPlanner& planner_;
  const StudyLogReader& log_reader_;
  std::vector<CheckedStage> stages_;
  std::map<uint64_t, Reference> references_;  // By unit id.
};

}  // namespace metacomm
