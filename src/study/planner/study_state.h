// The state of each row of a study, as readers derive it from the stored study and the log
// (docs/internals/planner.md).
//
// A *member* is what users call a row of a stage: a row of its table or, with group_by, a group. The log
// knows only *units*. The master adds one whenever a member must run, and withdraws those that it has
// replaced.
#pragma once

#include <memory>

#include "result_log/reader/result_reader.h"
#include "study/folds/fold_planner.h"
#include "study/planner/member_id.h"
#include "study/planner/summary_role.h"

namespace metacomm {

struct StudyDefinition;
class StudyPlanner;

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
  // The state of a master's planner, which must outlive this object and no longer change.
  explicit StudyState(const StudyPlanner& planner);

  RowState GetRowState(MemberId member) const;
  // Whether a skipped member may still run, because its condition or selection has read a provisional result.
  bool IsProvisionallySkipped(MemberId member) const;
  // Returns the unit of a provisional, saved or failed member, or of a ready one that the master has added.
  std::optional<uint64_t> FindUnit(MemberId member) const;
  // Also for replaced units. Returns nullopt for a fold.
  std::optional<MemberId> FindMember(uint64_t unit_id) const;
  // Returns the units that must be discarded to run these members again. That includes an outcome that a
  // waiting or blocked member keeps in case its inputs come out the same.
  RangeSet SelectUnits(uint32_t stage_index, const RangeSet& member_indices) const;
  // Returns the rows that take part in a member that is ready or has an outcome.
  std::vector<uint32_t> ListPassingRows(MemberId member) const;
  // Returns the saved and the skipped members that are, or derive from, a group which has left out a failed
  // or blocked row, as allow_failures lets it.
  RangeSet ListIncompleteMembers(uint32_t stage_index) const;

  // `summary_index` is into StudyDefinition::summaries.
  SummaryRole GetSummaryRole(size_t summary_index, uint32_t member_index) const;
  // It has the summaries of stored fields, and has been given all members. Its indices are into
  // ListFoldedSummaries.
  const FoldPlanner& GetFoldPlanner() const;
  const std::map<uint64_t, LoggedFold>& GetFolds() const;  // By unit id.

 private:
  struct Implementation;
  std::shared_ptr<const Implementation> implementation_;
};

}  // namespace metacomm
