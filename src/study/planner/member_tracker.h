// Derives the state of each member from the tables and the outcomes, in time proportional to what changes.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "study/planner/row_selector.h"
#include "wire/identity.h"

namespace metacomm {

enum class MemberState : uint8_t { kWaiting, kReady, kCommitted, kFailed, kSkipped, kBlocked };
constexpr size_t kMemberStateCount = 6;

// What the planner keeps of a member's result.
struct ResultFacts {
  struct Field {
    uint64_t digest = 0;
    uint64_t stored_size = 0;  // In bytes; 0 at the master.
  };

  SiteIndex site = 0;
  std::vector<Field> fields;             // One for each of StageDefinition::fields.
  std::vector<bool> condition_outcomes;  // One for each of StageNode::tested_conditions.
  std::vector<long double> ranked_keys;  // One for each of StageNode::ranked_operands. NaN is missing.
  double seconds = 0;                    // Of its execution.
};

class MemberTracker {
 public:
  struct Member {
    enum class Outcome : uint8_t { kNone, kResult, kFailure };

    uint64_t input_hash = 0;  // Of its unit.
    // A waiting or blocked member keeps a unit with an outcome, in case its inputs come out the same.
    uint32_t unit_id = kNoUnit;
    SiteIndex site = 0;  // Of the latest result.
    Outcome outcome = Outcome::kNone;
    MemberState state = MemberState::kWaiting;
  };
  struct Changes {
    std::deque<StageRowId> rows;  // Their verdict has changed.
    // Their state or their unit has changed, or a field that the conditions of a summary read.
    std::deque<MemberId> members;
    std::vector<std::pair<MemberId, uint32_t>> obsolete_units;  // The members no longer have them.
  };

  // `graph` must outlive this object. `has_rewritten_files` says whether a member's unit is outdated although
  // its hash matches.
  MemberTracker(const StudyGraph& graph, std::function<bool(MemberId)> has_rewritten_files);
  MemberTracker(const MemberTracker&) = delete;
  MemberTracker& operator=(const MemberTracker&) = delete;

  // Gives the member a unit without an outcome, or with kNoUnit none.
  void SetUnit(MemberId member, uint32_t unit_id, uint64_t input_hash);
  void SetResult(MemberId member, const ResultFacts& facts);
  void SetFailure(MemberId member);
  // The states and verdicts below are those of the latest call.
  Changes UpdateStates();

  const Member& GetMember(MemberId member) const { return stages_[member.stage_index].members[member.index]; }
  Verdict GetRowVerdict(StageRowId row) const { return stages_[row.stage_index].rows[row.index].verdict; }
  uint64_t CountMembers(uint32_t stage_index, MemberState state) const {
    return stages_[stage_index].state_counts[static_cast<size_t>(state)];
  }
  // For a field that a stage references or a summary folds.
  uint64_t GetDigest(MemberId member, uint32_t field_index) const {
    return stages_[member.stage_index].digests[field_index][member.index];
  }
  // Returns the rows that take part in a member that is ready or has an outcome.
  std::vector<uint32_t> ListPassingRows(MemberId member) const;
  // The identity of such a member: its stage's checksum, and the cells and upstream fields that it receives.
  uint64_t ComputeInputHash(MemberId member) const { return HashInputs(member, false); }
  // For a committed member of a stage with a stored field. A temporary field that nothing reads may differ.
  bool HasSameFields(MemberId member, const ResultFacts& facts) const;
  Verdict TestSummaryConditions(size_t summary_index, uint32_t member_index) const;
  // Whether a condition on a column skips the row.
  bool FailsCellCondition(StageRowId row) const {
    return stages_[row.stage_index].rows[row.index].fails_cell;
  }

 private:
  struct Row {
    Verdict verdict = Verdict::kWait;
    bool fails_cell : 1 = false;
    bool is_dirty : 1 = false;
    bool is_candidate_dirty : 1 = false;
  };
  struct MemberFlags {
    bool is_dirty : 1 = false;
    bool is_reported : 1 = false;
    bool has_new_facts : 1 = false;
  };
  struct Stage {
    std::vector<Row> rows;
    std::vector<Member> members;
    std::vector<MemberFlags> flags;
    std::vector<std::array<uint32_t, 4>> verdict_counts;  // With group_by: by member, then by verdict.
    std::array<uint64_t, kMemberStateCount> state_counts{};
    std::unique_ptr<RowSelector> selector;
    std::vector<uint32_t> dirty_rows, dirty_members;
    // The facts of the latest results, each by member. Only referenced fields have digests.
    std::vector<std::vector<uint64_t>> digests;
    std::vector<uint64_t> result_digests;  // Only with a stored field.
    std::vector<std::vector<bool>> condition_outcomes;
    std::vector<std::vector<long double>> ranked_keys;
  };

  void InitializeStage(uint32_t stage_index);
  void MarkRow(StageRowId row, bool is_candidate);
  void MarkMember(MemberId member, bool is_reported);
  void MarkReaders(MemberId member);
  Verdict GetSourceVerdict(MemberId source) const;
  Verdict TestFieldConditions(StageRowId row, const std::vector<StudyCondition>& conditions,
                              const std::vector<uint32_t>& slots) const;
  Verdict TestConditions(StageRowId row) const;
  void ReadCandidate(StageRowId row, SelectionCandidate& candidate) const;
  Verdict TestReferences(StageRowId row, bool are_inputs) const;
  Verdict TestResources(MemberId member) const;
  uint64_t HashInputs(MemberId member, bool includes_resources) const;
  bool HasCurrentInputs(MemberId member) const;
  uint64_t ComputeResultDigest(uint32_t stage_index, const ResultFacts& facts) const;
  Verdict ComputeRowVerdict(StageRowId row) const;
  Verdict ComputeMemberVerdict(MemberId member) const;
  void UpdateRows(uint32_t stage_index, Changes& changes);
  void UpdateMember(MemberId id, Changes& changes);

  const StudyGraph& graph_;
  const std::function<bool(MemberId)> has_rewritten_files_;
  std::vector<Stage> stages_;
};

}  // namespace metacomm
