#include "study/planner/finality_planner.h"

#include "study/planner/provisional_members.h"

namespace metacomm {
namespace {

// Returns those of `units` that are their member's, and for which `accepts_member` returns true.
template <typename Predicate>
RangeSet SelectCurrentUnits(const StudyPlanner& planner, const RangeSet& units, Predicate&& accepts_member) {
  RangeSet selected_units;
  units.ForEach([&](uint64_t unit_id) {
    const std::optional<MemberId> member = planner.FindMember(unit_id);
    if (member && planner.members().GetMember(*member).unit_id == unit_id && accepts_member(*member))
      selected_units.Insert(unit_id);
  });
  return selected_units;
}

}  // namespace

std::optional<FinalityRecord> ApplyCommands(StudyPlanner& planner, const CommandStamp& commands,
                                            bool is_job_changed) {
  const RangeSet discarded_units = planner.TakeDiscardedUnits();
  const FinalResults& results = planner.final_results();
  if (results.commands == commands) return std::nullopt;
  planner.UpdateStates();
  const CommandStamp applied = results.commands.value_or(CommandStamp{.gap_count = commands.gap_count});
  const auto is_committed = [&](MemberId member) {
    return planner.members().GetMember(member).state == MemberState::kCommitted;
  };
  FinalityRecord record{commands};
  // Under the earlier definition, release 0.5.0 may have shown any of its results as saved.
  if (!results.commands && is_job_changed) {
    record.final_units = SelectCurrentUnits(planner, {0, planner.unit_count()}, [&](MemberId member) {
      return planner.members().GetMember(member).outcome == MemberTracker::Member::Outcome::kResult;
    });
    planner.ApplyFinalityRecord(record);
  }
  record.conditional_units =
      results.final_units.Subtract(SelectCurrentUnits(planner, results.final_units, is_committed));
  const bool covers_study =
      commands.acceptance_id != applied.acceptance_id || commands.gap_count != applied.gap_count;
  if (covers_study || commands.discard_position != applied.discard_position) {
    const MemberMask is_covered = FindCoveredMembers(planner, covers_study ? nullptr : &discarded_units);
    RangeSet protected_units = results.final_units;
    protected_units.Insert(results.conditional_units);
    record.reopened_units = SelectCurrentUnits(planner, protected_units, [&](MemberId member) -> bool {
      return is_covered[member.stage_index][member.index];
    });
  }
  planner.ApplyFinalityRecord(record);
  return record;
}

std::optional<FinalityRecord> FinalizeResults(StudyPlanner& planner) {
  const FinalResults& results = planner.final_results();
  const MemberMask is_provisional = FindProvisionalMembers(planner);
  const auto is_final = [&](MemberId member) {
    return planner.members().GetMember(member).state == MemberState::kCommitted &&
           !is_provisional[member.stage_index][member.index];
  };
  FinalityRecord record{
      .commands = results.commands.value(),
      .final_units = SelectCurrentUnits(
          planner, RangeSet(0, planner.unit_count()).Subtract(results.final_units), is_final)};
  if (record.final_units.empty()) return std::nullopt;
  planner.ApplyFinalityRecord(record);
  return record;
}

}  // namespace metacomm
