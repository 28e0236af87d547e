#include "study/planner/provisional_members.h"

#include <unordered_map>

namespace metacomm {
namespace {

// Computes the least sets for which these rules hold. A member *may run* if it has no outcome yet, if it is
// provisional, or if something that reads its stored fields may run. It is *provisional* if something that
// reads its temporary fields may run, or if it is derived from a provisional member. A summary may run for a
// member until that is at the master.
class ProvisionalSearch {
 public:
  explicit ProvisionalSearch(const StudyPlanner& planner) : planner_(planner), graph_(planner.graph()) {
    for (uint32_t stage_index = 0; stage_index < graph_.stage_count(); ++stage_index) {
      const StageDefinition& stage = graph_.GetStage(stage_index);
      is_provisional_.emplace_back(stage.unit_count());
      may_run_.emplace_back(stage.unit_count());
      is_row_provisional_.emplace_back(stage.row_count());
      is_group_provisional_.emplace_back(stage.selection ? graph_.CountSelectionGroups(stage_index) : 0);
    }
    is_summary_provisional_.resize(graph_.study().summaries.size());
  }

  std::vector<std::vector<bool>> Run() {
    const auto has_temporary_field = [](const StageDefinition& stage) {
      return std::ranges::count(stage.fields, StageField::Store::kTemporary, &StageField::store) > 0;
    };
    if (std::ranges::none_of(graph_.study().stages, has_temporary_field)) return std::move(is_provisional_);
    for (uint32_t stage_index = 0; stage_index < graph_.stage_count(); ++stage_index) {
      for (uint32_t index = 0; index < graph_.GetStage(stage_index).unit_count(); ++index) {
        const MemberId member{stage_index, index};
        const MemberState state = planner_.members().GetMember(member).state;
        if (state == MemberState::kWaiting || state == MemberState::kReady) MarkRunnable(member);
        FinishTasks();
      }
    }
    for (size_t summary_index = 0; summary_index < is_summary_provisional_.size(); ++summary_index)
      AddSummary(summary_index);
    return std::move(is_provisional_);
  }

 private:
  enum class Task : uint8_t { kNeedInputs, kMarkReaders, kMarkSummaries };

  void AddSummary(size_t summary_index) {
    const std::optional<size_t> folded_index = planner_.summaries().FindFoldedIndex(summary_index);
    if (!folded_index) return;
    const StudySummary& summary = graph_.study().summaries[summary_index];
    const FieldId field = summary.field;
    const MemberTable& members = graph_.GetStage(field.stage_index).job.members;
    std::unordered_map<std::string_view, std::pair<bool, bool>> groups;
    for (uint32_t index = 0; index < graph_.GetStage(field.stage_index).unit_count(); ++index) {
      const SummaryRole role = planner_.summaries().GetRole(summary_index, index);
      const MemberCoverage coverage = planner_.summaries().planner().GetCoverage(*folded_index, index);
      if (role == SummaryRole::kPending ||
          (role == SummaryRole::kCounted && coverage != MemberCoverage::kAtMaster))
        NeedField({field.stage_index, index}, field.field_index, false);
      // A partial has its earlier result, or its group's maximum without it.
      bool may_discard_partial = role == SummaryRole::kPending && coverage != MemberCoverage::kUncounted;
      if (summary.maximum_by_column) {
        auto& [has_finished_member, has_open_member] =
            groups[members.GetCell(index, *summary.maximum_by_column)];
        has_finished_member |= coverage == MemberCoverage::kAtMaster;
        has_open_member |= role == SummaryRole::kPending ||
                           (role == SummaryRole::kCounted && coverage != MemberCoverage::kAtMaster);
        may_discard_partial |= has_finished_member && has_open_member;
      }
      if (may_discard_partial) MarkSummaries(field.stage_index, false);
      FinishTasks();
    }
  }

  // `may_be_at_master` is false if the reason ends once the member's summary is at the master.
  void NeedField(MemberId member, uint32_t field_index, bool may_be_at_master) {
    const MemberState state = planner_.members().GetMember(member).state;
    if (state == MemberState::kSkipped || state == MemberState::kFailed || state == MemberState::kBlocked)
      return;
    MarkRunnable(member);
    if (graph_.study().GetField({member.stage_index, field_index}).store == StageField::Store::kTemporary)
      MarkProvisional(member, may_be_at_master);
  }

  void NeedInputs(StageRowId row) {
    for (const FieldId field : graph_.GetNode(row.stage_index).stored_inputs)
      NeedField(graph_.GetSource(row, field.stage_index), field.field_index, true);
  }

  void MarkRunnable(MemberId member) {
    if (may_run_[member.stage_index][member.index]) return;
    may_run_[member.stage_index][member.index] = true;
    tasks_.emplace_back(Task::kNeedInputs, member);
  }

  void MarkProvisional(MemberId member, bool may_be_at_master) {
    if (may_be_at_master) MarkSummaries(member.stage_index, false);
    if (is_provisional_[member.stage_index][member.index]) return;
    is_provisional_[member.stage_index][member.index] = true;
    MarkRunnable(member);
    tasks_.emplace_back(Task::kMarkReaders, member);
  }

  // The replacement of one member discards a partial, and so needs the data of its other members again.
  void MarkSummaries(uint32_t stage_index, bool is_condition) {
    for (size_t index = 0; index < is_summary_provisional_.size(); ++index) {
      const StudySummary& summary = graph_.study().summaries[index];
      if (summary.field.stage_index != stage_index || is_summary_provisional_[index] ||
          (is_condition && summary.conditions.empty()) || !planner_.summaries().FindFoldedIndex(index))
        continue;
      is_summary_provisional_[index] = true;
      tasks_.emplace_back(Task::kMarkSummaries, MemberId{stage_index, static_cast<uint32_t>(index)});
    }
  }

  void MarkRow(StageRowId row) {
    if (is_row_provisional_[row.stage_index][row.index] || planner_.members().FailsCellCondition(row)) return;
    is_row_provisional_[row.stage_index][row.index] = true;
    NeedInputs(row);
    MarkProvisional(graph_.GetMember(row), true);
  }

  void MarkSelectionGroup(StageRowId row) {
    if (!graph_.GetStage(row.stage_index).selection || planner_.members().FailsCellCondition(row)) return;
    const uint32_t group_index = graph_.GetSelectionGroup(row);
    if (is_group_provisional_[row.stage_index][group_index]) return;
    is_group_provisional_[row.stage_index][group_index] = true;
    graph_.ForEachCandidate(row.stage_index, group_index, [&](StageRowId candidate) { MarkRow(candidate); });
  }

  void MarkReaders(MemberId member) {
    for (const ReaderLink& link : graph_.GetNode(member.stage_index).readers) {
      if (link.is_read_by_summaries) MarkSummaries(link.reader_stage_index, true);
      if (!link.is_read_by_rows) continue;
      link.ForEachRow(member.index, [&](uint32_t row_index) {
        MarkRow({link.reader_stage_index, row_index});
        if (link.is_compared) MarkSelectionGroup({link.reader_stage_index, row_index});
      });
    }
  }

  void FinishTasks() {
    while (!tasks_.empty()) {
      const auto [task, member] = tasks_.back();
      tasks_.pop_back();
      if (task == Task::kMarkReaders) {
        MarkReaders(member);
      } else if (task == Task::kNeedInputs) {
        graph_.ForEachRow(member, [&](StageRowId row) {
          if (planner_.members().GetRowVerdict(row) != Verdict::kSkip) NeedInputs(row);
        });
      } else {
        const FieldId field = graph_.study().summaries[member.index].field;
        for (uint32_t index = 0; index < graph_.GetStage(field.stage_index).unit_count(); ++index)
          NeedField({field.stage_index, index}, field.field_index, true);
      }
    }
  }

  const StudyPlanner& planner_;
  const StudyGraph& graph_;
  std::vector<std::vector<bool>> is_provisional_, may_run_, is_row_provisional_, is_group_provisional_;
  std::vector<bool> is_summary_provisional_;
  // For kMarkSummaries, the member's index is that of the summary.
  std::vector<std::pair<Task, MemberId>> tasks_;
};

}  // namespace

std::vector<std::vector<bool>> FindProvisionalMembers(const StudyPlanner& planner) {
  return ProvisionalSearch(planner).Run();
}

}  // namespace metacomm
