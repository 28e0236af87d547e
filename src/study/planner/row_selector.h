// `highest` and `lowest` of one stage, while the candidates' results arrive.
#pragma once

#include <functional>

#include "study/planner/study_graph.h"
#include "study/planner/verdict.h"

namespace metacomm {

// A row's inputs to a selection.
struct SelectionCandidate {
  Verdict conditions = Verdict::kPass;
  struct Key {
    Verdict verdict = Verdict::kPass;  // Of the member that has the value.
    long double value = 0;             // With kPass. NaN is missing.
  };
  std::vector<Key> keys;  // One for each operand of `by`.
};

// A row is *ranked* if it passes the conditions and all its keys are known. A row is skipped as soon as
// `count` ranked rows beat it in each key. The others wait until no unbeaten row of their group is waiting.
class RowSelector {
 public:
  using CandidateReader = std::function<void(uint32_t row_index, SelectionCandidate& candidate)>;

  RowSelector(const StudyGraph& graph, uint32_t stage_index, CandidateReader read_candidate);

  // The candidate may have changed. This takes logarithmic time, unless the row was ranked.
  void UpdateRow(uint32_t row_index);
  // Call it after those calls, and at the start. Returns other rows whose verdict may have changed.
  std::vector<uint32_t> FinishUpdate();
  Verdict GetVerdict(uint32_t row_index) const;

 private:
  struct Row {
    Verdict verdict = Verdict::kWait;  // kPass if it is ranked.
    bool is_unbeaten = false;
  };
  struct Group {
    uint32_t waiting_count = 0, blocked_count = 0;  // Of the unbeaten rows.
    bool is_stale = true;
  };
  // A lower entry beats a higher one.
  using Entry = std::pair<long double, uint32_t>;

  uint32_t GetGroupIndex(uint32_t row_index) const {
    return graph_.GetSelectionGroup({stage_index_, row_index});
  }
  // Returns the heap of the group's best ranked rows in one key, at most `count`, with the worst in front.
  std::vector<Entry>& GetLeaders(uint32_t row_index, size_t key_index) {
    return leaders_[GetGroupIndex(row_index) * selection_.by.size() + key_index];
  }
  std::optional<Entry> MakeEntry(uint32_t row_index, size_t key_index) const;
  // These read the candidate into candidate_.
  Verdict ReadCandidate(uint32_t row_index);
  void ClassifyRow(uint32_t row_index);
  // Adds candidate_ to the leaders. Appends the rows that it displaces to changed_rows_.
  void RankRow(uint32_t row_index);
  void MarkStale(uint32_t group_index);
  void RebuildGroup(uint32_t group_index);

  const StudyGraph& graph_;
  const uint32_t stage_index_;
  const StageSelection& selection_;
  const CandidateReader read_candidate_;
  SelectionCandidate candidate_;
  std::vector<Row> rows_;
  std::vector<Group> groups_;
  std::vector<std::vector<Entry>> leaders_;
  std::vector<uint32_t> stale_groups_, changed_rows_;
};

}  // namespace metacomm
