#include "study/planner/row_selector.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace metacomm {

RowSelector::RowSelector(const StudyGraph& graph, uint32_t stage_index, CandidateReader read_candidate)
    : graph_(graph),
      stage_index_(stage_index),
      selection_(graph.GetStage(stage_index).selection.value()),
      read_candidate_(std::move(read_candidate)),
      rows_(graph.GetStage(stage_index).row_count()),
      groups_(graph.CountSelectionGroups(stage_index)),
      leaders_(groups_.size() * selection_.by.size()),
      stale_groups_(groups_.size()) {
  candidate_.keys.resize(selection_.by.size());
  std::iota(stale_groups_.begin(), stale_groups_.end(), 0);
}

Verdict RowSelector::ReadCandidate(uint32_t row_index) {
  read_candidate_(row_index, candidate_);
  Verdict verdict = candidate_.conditions;
  for (const SelectionCandidate::Key& key : candidate_.keys) {
    if (key.verdict != Verdict::kSkip) verdict = CombineVerdicts(verdict, key.verdict);
  }
  return verdict;
}

std::optional<RowSelector::Entry> RowSelector::MakeEntry(uint32_t row_index, size_t key_index) const {
  const SelectionCandidate::Key& key = candidate_.keys[key_index];
  if (key.verdict != Verdict::kPass || std::isnan(key.value)) return std::nullopt;
  return Entry(selection_.is_highest ? -key.value : key.value, row_index);
}

void RowSelector::RankRow(uint32_t row_index) {
  for (size_t key_index = 0; key_index < candidate_.keys.size(); ++key_index) {
    const std::optional<Entry> entry = MakeEntry(row_index, key_index);
    std::vector<Entry>& leaders = GetLeaders(row_index, key_index);
    if (!entry || (leaders.size() == selection_.count && leaders.front() < *entry)) continue;
    if (leaders.size() == selection_.count) {
      changed_rows_.push_back(leaders.front().second);
      std::ranges::pop_heap(leaders);
      leaders.pop_back();
    }
    leaders.push_back(*entry);
    std::ranges::push_heap(leaders);
  }
}

void RowSelector::ClassifyRow(uint32_t row_index) {
  Row& row = rows_[row_index];
  Group& group = groups_[GetGroupIndex(row_index)];
  group.waiting_count -= row.is_unbeaten && row.verdict == Verdict::kWait ? 1 : 0;
  group.blocked_count -= row.is_unbeaten && row.verdict == Verdict::kBlock ? 1 : 0;
  row = {ReadCandidate(row_index), false};
  for (size_t key_index = 0; key_index < candidate_.keys.size() && row.verdict != Verdict::kSkip;
       ++key_index) {
    const std::vector<Entry>& leaders = GetLeaders(row_index, key_index);
    const std::optional<Entry> entry = MakeEntry(row_index, key_index);
    const Verdict verdict = candidate_.keys[key_index].verdict;
    row.is_unbeaten |= entry ? leaders.size() < selection_.count || *entry <= leaders.front()
                             : verdict == Verdict::kWait || verdict == Verdict::kBlock;
  }
  group.waiting_count += row.is_unbeaten && row.verdict == Verdict::kWait ? 1 : 0;
  group.blocked_count += row.is_unbeaten && row.verdict == Verdict::kBlock ? 1 : 0;
}

void RowSelector::MarkStale(uint32_t group_index) {
  if (!std::exchange(groups_[group_index].is_stale, true)) stale_groups_.push_back(group_index);
}

void RowSelector::UpdateRow(uint32_t row_index) {
  const uint32_t group_index = GetGroupIndex(row_index);
  const Group& group = groups_[group_index];
  const Row previous = rows_[row_index];
  if (group.is_stale || previous.verdict == Verdict::kPass) return MarkStale(group_index);
  const bool was_decided = group.waiting_count == 0;
  const size_t first_displaced_index = changed_rows_.size();
  if (ReadCandidate(row_index) == Verdict::kPass) RankRow(row_index);
  ClassifyRow(row_index);
  // A displaced row whose own update is still due is ranked with an outdated key, and then marks the group.
  for (size_t index = first_displaced_index; index < changed_rows_.size(); ++index) {
    if (ReadCandidate(changed_rows_[index]) != Verdict::kPass) return MarkStale(group_index);
    ClassifyRow(changed_rows_[index]);
  }
  if ((previous.is_unbeaten || rows_[row_index].is_unbeaten) && (was_decided || group.waiting_count == 0))
    MarkStale(group_index);
}

void RowSelector::RebuildGroup(uint32_t group_index) {
  for (size_t key_index = 0; key_index < selection_.by.size(); ++key_index)
    leaders_[group_index * selection_.by.size() + key_index].clear();
  const size_t changed_count = changed_rows_.size();
  graph_.ForEachCandidate(stage_index_, group_index, [&](StageRowId row) {
    if (ReadCandidate(row.index) == Verdict::kPass) RankRow(row.index);
  });
  changed_rows_.resize(changed_count);
  graph_.ForEachCandidate(stage_index_, group_index, [&](StageRowId row) {
    const bool was_unbeaten = rows_[row.index].is_unbeaten;
    ClassifyRow(row.index);
    if (was_unbeaten || rows_[row.index].is_unbeaten) changed_rows_.push_back(row.index);
  });
  groups_[group_index].is_stale = false;
}

std::vector<uint32_t> RowSelector::FinishUpdate() {
  for (const uint32_t group_index : std::exchange(stale_groups_, {})) RebuildGroup(group_index);
  return std::exchange(changed_rows_, {});
}

Verdict RowSelector::GetVerdict(uint32_t row_index) const {
  const Row& row = rows_[row_index];
  const Group& group = groups_[GetGroupIndex(row_index)];
  if (!row.is_unbeaten) return Verdict::kSkip;
  if (group.waiting_count > 0) return Verdict::kWait;
  return group.blocked_count > 0 && !graph_.study().allows_failures ? Verdict::kBlock : row.verdict;
}

}  // namespace metacomm
