#include "study/planner/study_state.h"

#include "study/planner/provisional_members.h"
#include "study/planner/study_log_reader.h"

namespace metacomm {
namespace {

struct ReplayedStudy {
  ReplayedStudy(StudyDefinition definition, const ResultReader& reader) : study(std::move(definition)) {
    StudyLogReader(reader.directory(), planner).ReplayLog(reader.state());
    planner.UpdateStates();
  }

  const StudyDefinition study;
  const StudyGraph graph{study};
  StudyPlanner planner{graph};
};

}  // namespace

struct StudyState::Implementation {
  explicit Implementation(const StudyPlanner& master_planner) : planner(master_planner) {}
  Implementation(const StudyDefinition& definition, const ResultReader& reader)
      : replay(std::make_unique<ReplayedStudy>(definition, reader)), planner(replay->planner) {}

  const std::unique_ptr<const ReplayedStudy> replay;  // Null in the master.
  const StudyPlanner& planner;
  const StudyGraph& graph = planner.graph();
  const StudyDefinition& study = graph.study();
  const MemberMask is_provisional = FindProvisionalMembers(planner);
};

StudyState::StudyState(const StudyDefinition& study, const ResultReader& reader)
    : implementation_(std::make_shared<Implementation>(study, reader)) {}

StudyState::StudyState(const StudyPlanner& planner)
    : implementation_(std::make_shared<Implementation>(planner)) {}

RowState StudyState::GetRowState(MemberId member) const {
  using enum RowState;
  constexpr std::array<RowState, kMemberStateCount> kStates{kWaiting, kReady,   kSaved,
                                                            kFailed,  kSkipped, kBlocked};
  const StudyPlanner& planner = implementation_->planner;
  const MemberTracker::Member& entry = planner.members().GetMember(member);
  const RowState state = kStates[static_cast<size_t>(entry.state)];
  if (state != kSaved || !planner.graph().GetNode(member.stage_index).may_be_provisional) return state;
  const FinalResults& results = planner.final_results();
  const bool is_final = results.commands ? results.final_units.Contains(entry.unit_id)
                                         : !implementation_->is_provisional[member.stage_index][member.index];
  return is_final ? kSaved : kProvisional;
}

bool StudyState::IsProvisionallySkipped(MemberId member) const {
  return GetRowState(member) == RowState::kSkipped &&
         implementation_->is_provisional[member.stage_index][member.index];
}

std::optional<uint64_t> StudyState::FindUnit(MemberId member) const {
  const MemberTracker::Member& entry = implementation_->planner.members().GetMember(member);
  if (entry.unit_id == kNoUnit || entry.state == MemberState::kWaiting ||
      entry.state == MemberState::kBlocked)
    return std::nullopt;
  return entry.unit_id;
}

std::optional<MemberId> StudyState::FindMember(uint64_t unit_id) const {
  return implementation_->planner.FindMember(unit_id);
}

RangeSet StudyState::SelectUnits(uint32_t stage_index, const RangeSet& member_indices) const {
  RangeSet units;
  member_indices.Intersect({0, implementation_->study.stages.at(stage_index).unit_count()})
      .ForEach([&](uint64_t index) {
        const MemberId member{stage_index, static_cast<uint32_t>(index)};
        if (const uint32_t unit_id = implementation_->planner.members().GetMember(member).unit_id;
            unit_id != kNoUnit)
          units.Insert(unit_id);
      });
  return units;
}

std::vector<uint32_t> StudyState::ListPassingRows(MemberId member) const {
  return implementation_->planner.members().ListPassingRows(member);
}

RangeSet StudyState::ListIncompleteMembers(uint32_t stage_index) const {
  if (!implementation_->study.allows_failures) return {};
  const StudyGraph& graph = implementation_->graph;
  const MemberTracker& members = implementation_->planner.members();
  std::vector<RangeSet> incomplete_members(stage_index + 1);  // By stage.
  for (uint32_t stage = 0; stage <= stage_index; ++stage) {
    const auto is_incomplete = [&](StageRowId row) {
      return members.GetRowVerdict(row) == Verdict::kBlock ||
             (!members.FailsCellCondition(row) &&
              std::ranges::any_of(graph.GetNode(stage).upstream_stages, [&](uint32_t upstream) {
                return incomplete_members[upstream].Contains(graph.GetSource(row, upstream).index);
              }));
    };
    for (uint32_t index = 0; index < graph.GetStage(stage).unit_count(); ++index) {
      const RowState state = GetRowState({stage, index});
      if (state != RowState::kSaved && state != RowState::kProvisional && state != RowState::kSkipped)
        continue;
      graph.ForEachRow({stage, index}, [&](StageRowId row) {
        if (is_incomplete(row)) incomplete_members[stage].Insert(index);
      });
    }
  }
  return std::move(incomplete_members[stage_index]);
}

SummaryRole StudyState::GetSummaryRole(size_t summary_index, uint32_t member_index) const {
  return implementation_->planner.summaries().GetRole(summary_index, member_index);
}

const FoldPlanner& StudyState::GetFoldPlanner() const {
  return implementation_->planner.summaries().planner();
}

const std::map<uint64_t, LoggedFold>& StudyState::GetFolds() const {
  return implementation_->planner.summaries().folds();
}

}  // namespace metacomm
