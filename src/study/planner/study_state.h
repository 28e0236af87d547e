// The state of each row of a study, as readers derive it from the stored study and the log
// (docs/internals/planner.md).
//
// A *member* is what users call a row of a stage: a row of its table or, with group_by, a group. The log knows
// only *units*. The master adds one whenever a member must run, and withdraws those that it has replaced.
#pragma once

#include <memory>

#include "result_log/reader/result_reader.h"
#include "study/planner/member_id.h"

namespace metacomm {

struct StudyDefinition;

enum class RowState : uint8_t {
  kWaiting,  // For an input, or for the other rows of its selection.
  kReady,    // It is queued or running.
  kProvisional,
  kSaved,
  kFailed,
  kSkipped,
  kBlocked,
};

class StudyState {
 public:
  // Reads the log up to the view of `reader`, in the time of one pass over it. Each unit that this object
  // names as an outcome has that outcome in `reader`. Keeps no reference to its arguments.
  StudyState(const StudyDefinition& study, const ResultReader& reader);

  RowState GetRowState(MemberId member) const { return stages_[member.stage_index][member.index].state; }
  // Returns the unit of a provisional, saved or failed member, or of a ready one that the master has added.
  std::optional<uint64_t> FindUnit(MemberId member) const;
  // Also for replaced units. Returns nullopt for a fold.
  std::optional<MemberId> FindMember(uint64_t unit_id) const;
  // Returns the units that must be discarded to run these members again. That includes an outcome that a
  // waiting or blocked member keeps in case its inputs come out the same.
  RangeSet SelectUnits(uint32_t stage_index, const RangeSet& member_indices) const;

 private:
  struct Entry {
    uint32_t unit_id = kNoUnit;
    RowState state = RowState::kWaiting;
  };

  std::vector<std::vector<Entry>> stages_;
  std::vector<MemberId> members_;  // By unit id.
};

}  // namespace metacomm
