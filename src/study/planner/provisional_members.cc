#include "study/planner/provisional_members.h"

#include <unordered_map>
#include <utility>

#include "study/folds/partial_ledger.h"

namespace metacomm {
namespace {

// Computes the least sets for which these rules hold. A member *may run* if it has no outcome yet, if it is
// provisional, or if something that reads its stored fields may run. It is *provisional* if something that
// reads its temporary fields may run, or if it is derived from a provisional member. A summary may run for a
// member until that is at the master, and again if the member's partial there may be discarded.
class ProvisionalSearch {
 public:
  // With `is_for_command`, the search does not end at final members.
  ProvisionalSearch(const StudyPlanner& planner, bool is_for_command)
      : planner_(planner), graph_(planner.graph()), is_for_command_(is_for_command) {
    for (uint32_t stage_index = 0; stage_index < graph_.stage_count(); ++stage_index) {
      const StageDefinition& stage = graph_.GetStage(stage_index);
      is_provisional_.emplace_back(stage.unit_count());
      may_run_.emplace_back(stage.unit_count());
      is_row_provisional_.emplace_back(stage.row_count());
      is_group_provisional_.emplace_back(stage.selection ? graph_.CountSelectionGroups(stage_index) : 0);
    }
    for (size_t index = 0; index < graph_.study().summaries.size(); ++index) IndexSummary(index);
  }

  void AddUnfinishedWork() {
    for (uint32_t stage_index = 0; stage_index < graph_.stage_count(); ++stage_index) {
      for (uint32_t index = 0; index < graph_.GetStage(stage_index).unit_count(); ++index) {
        const MemberId member{stage_index, index};
        const MemberState state = planner_.members().GetMember(member).state;
        if (state == MemberState::kWaiting || state == MemberState::kReady) MarkRunnable(member);
        FinishTasks();
      }
    }
    for (SummaryIndex& summary : summaries_) {
      for (uint32_t index = 0; index < graph_.GetStage(summary.field.stage_index).unit_count(); ++index) {
        const SummaryRole role = planner_.summaries().GetRole(summary.summary_index, index);
        if (role == SummaryRole::kPending ||
            (role == SummaryRole::kCounted && planner_.summaries().planner().GetCoverage(
                                                  summary.folded_index, index) != MemberCoverage::kAtMaster))
          NeedSummaryMember(summary, index);
        FinishTasks();
      }
    }
  }

  void AddDiscardedMember(MemberId member) {
    MarkProvisional(member);
    FinishTasks();
  }

  MemberMask TakeMembers() { return std::move(is_provisional_); }

 private:
  enum class Task : uint8_t { kNeedInputs, kMarkReaders };
  struct SummaryIndex {
    size_t summary_index = 0, folded_index = 0;
    FieldId field;
    std::span<const uint32_t> group_indices;  // By member. Without maximum_by, each member is a group.
    std::vector<uint32_t> partial_ids;        // By group: its partial at the master, or kNoUnit.
    std::unordered_map<uint64_t, const RangeSet*> kept_partials;  // Their members, until they are marked.
    std::unordered_multimap<uint64_t, uint64_t> dependent_partial_ids;  // By a partial of their basis.

    uint32_t GetGroupIndex(uint64_t member_index) const {
      return group_indices.empty() ? member_index : group_indices[member_index];
    }
  };

  void IndexSummary(size_t summary_index) {
    const std::optional<size_t> folded_index = planner_.summaries().FindFoldedIndex(summary_index);
    if (!folded_index) return;
    const PartialLedger& ledger = planner_.summaries().planner().GetLedger(*folded_index);
    SummaryIndex& summary = summaries_.emplace_back(
        SummaryIndex{summary_index, *folded_index, graph_.study().summaries[summary_index].field,
                     ledger.summary().group_indices});
    summary.partial_ids.assign(ledger.summary().member_count, kNoUnit);
    for (const auto& entry : ledger.partials()) {
      const PartialEntry& partial = entry.second;
      if (!partial.IsAtMaster()) continue;
      summary.kept_partials[entry.first] = &partial.members;
      partial.members.ForEach(
          [&](uint64_t index) { summary.partial_ids[summary.GetGroupIndex(index)] = entry.first; });
      partial.basis_units.ForEach(
          [&](uint64_t unit_id) { summary.dependent_partial_ids.emplace(unit_id, entry.first); });
    }
  }

  // The other members of a discarded partial are folded again.
  void MarkPartial(SummaryIndex& summary, uint64_t partial_id) {
    const auto node = summary.kept_partials.extract(partial_id);
    if (!node) return;
    node.mapped()->ForEach([&](uint64_t index) {
      NeedField({summary.field.stage_index, static_cast<uint32_t>(index)}, summary.field.field_index);
    });
    const auto [begin, end] = summary.dependent_partial_ids.equal_range(partial_id);
    for (auto entry = begin; entry != end; ++entry) MarkPartial(summary, entry->second);
  }

  // The member may enter the summary, leave it, or get another value. Each discards its group's partial.
  void NeedSummaryMember(SummaryIndex& summary, uint32_t member_index) {
    NeedField({summary.field.stage_index, member_index}, summary.field.field_index);
    MarkPartial(summary, summary.partial_ids[summary.GetGroupIndex(member_index)]);
  }

  void NeedField(MemberId member, uint32_t field_index) {
    const MemberTracker::Member& entry = planner_.members().GetMember(member);
    if (entry.state == MemberState::kSkipped || entry.state == MemberState::kFailed ||
        entry.state == MemberState::kBlocked)
      return;
    MarkRunnable(member);
    if (graph_.study().GetField({member.stage_index, field_index}).store != StageField::Store::kTemporary)
      return;
    const bool is_covered = is_for_command_ && planner_.data().GetBlob(member, field_index).state !=
                                                   StoredDataTracker::Blob::State::kPresent;
    if (is_covered || !planner_.final_results().IsProtected(entry.unit_id)) MarkProvisional(member);
  }

  void NeedInputs(StageRowId row) {
    for (const FieldId field : graph_.GetNode(row.stage_index).stored_inputs)
      NeedField(graph_.GetSource(row, field.stage_index), field.field_index);
  }

  void MarkRunnable(MemberId member) {
    if (may_run_[member.stage_index][member.index]) return;
    may_run_[member.stage_index][member.index] = true;
    tasks_.emplace_back(Task::kNeedInputs, member);
  }

  void MarkProvisional(MemberId member) {
    if (is_provisional_[member.stage_index][member.index] ||
        (!is_for_command_ &&
         planner_.final_results().final_units.Contains(planner_.members().GetMember(member).unit_id)))
      return;
    is_provisional_[member.stage_index][member.index] = true;
    MarkRunnable(member);
    tasks_.emplace_back(Task::kMarkReaders, member);
  }

  void MarkRow(StageRowId row) {
    if (is_row_provisional_[row.stage_index][row.index] || planner_.members().FailsCellCondition(row)) return;
    is_row_provisional_[row.stage_index][row.index] = true;
    NeedInputs(row);
    MarkProvisional(graph_.GetMember(row));
  }

  void MarkSelectionGroup(StageRowId row) {
    if (!graph_.GetStage(row.stage_index).selection || planner_.members().FailsCellCondition(row)) return;
    const uint32_t group_index = graph_.GetSelectionGroup(row);
    if (is_group_provisional_[row.stage_index][group_index]) return;
    is_group_provisional_[row.stage_index][group_index] = true;
    graph_.ForEachCandidate(row.stage_index, group_index, [&](StageRowId candidate) { MarkRow(candidate); });
  }

  void MarkSummaryConditions(MemberId member) {
    for (SummaryIndex& summary : summaries_) {
      if (summary.field.stage_index == member.stage_index &&
          !graph_.study().summaries[summary.summary_index].conditions.empty())
        NeedSummaryMember(summary, member.index);
    }
  }

  void MarkReaders(MemberId member) {
    for (SummaryIndex& summary : summaries_) {
      if (summary.field.stage_index == member.stage_index) NeedSummaryMember(summary, member.index);
    }
    for (const ReaderLink& link : graph_.GetNode(member.stage_index).readers) {
      link.ForEachRow(member.index, [&](uint32_t row_index) {
        const StageRowId row{link.reader_stage_index, row_index};
        if (link.is_read_by_summaries) MarkSummaryConditions(graph_.GetMember(row));
        if (link.is_read_by_rows) MarkRow(row);
        if (link.is_compared) MarkSelectionGroup(row);
      });
    }
  }

  void FinishTasks() {
    while (!tasks_.empty()) {
      const auto [task, member] = tasks_.back();
      tasks_.pop_back();
      if (task == Task::kMarkReaders) {
        MarkReaders(member);
      } else {
        graph_.ForEachRow(member, [&](StageRowId row) {
          if (planner_.members().GetRowVerdict(row) != Verdict::kSkip) NeedInputs(row);
        });
      }
    }
  }

  const StudyPlanner& planner_;
  const StudyGraph& graph_;
  const bool is_for_command_;
  MemberMask is_provisional_, may_run_, is_row_provisional_, is_group_provisional_;
  std::vector<SummaryIndex> summaries_;
  std::vector<std::pair<Task, MemberId>> tasks_;
};

}  // namespace

MemberMask FindProvisionalMembers(const StudyPlanner& planner) {
  ProvisionalSearch search(planner, false);
  if (planner.graph().HasTemporaryField()) search.AddUnfinishedWork();
  return search.TakeMembers();
}

MemberMask FindCoveredMembers(const StudyPlanner& planner, const RangeSet* discarded_units) {
  ProvisionalSearch search(planner, true);
  if (!planner.graph().HasTemporaryField()) return search.TakeMembers();
  bool covers_all_work = discarded_units == nullptr;
  if (discarded_units != nullptr) {
    discarded_units->ForEach([&](uint64_t unit_id) {
      const std::optional<MemberId> member = planner.FindMember(unit_id);
      if (member) search.AddDiscardedMember(*member);
      // The members of a discarded fold are among those that a summary lacks.
      covers_all_work |= !member;
    });
  }
  if (covers_all_work) search.AddUnfinishedWork();
  return search.TakeMembers();
}

}  // namespace metacomm
