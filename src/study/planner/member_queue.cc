#include "study/planner/member_queue.h"

#include <algorithm>
#include <utility>

namespace metacomm {

bool MemberQueue::FollowsInTable(const Entry& left, const Entry& right) {
  return std::tie(left.priority, right.order, right.member_index) <
         std::tie(right.priority, left.order, left.member_index);
}

bool MemberQueue::FollowsByPath(const PathEntry& left, const PathEntry& right) {
  return std::tie(left.entry.priority, left.group_seconds, right.entry.order, left.seconds,
                  right.entry.member_index) < std::tie(right.entry.priority, right.group_seconds,
                                                       left.entry.order, right.seconds,
                                                       left.entry.member_index);
}

void MemberQueue::AddEntries(std::vector<Entry> entries) {
  std::erase_if(entries, [&](const Entry& entry) { return is_queued_[entry.member_index]; });
  for (const Entry& entry : entries) {
    is_queued_[entry.member_index] = true;
    begun_groups_.AddMember(entry.member_index);
    entries_.push_back(entry);
    std::ranges::push_heap(entries_, FollowsInTable);
  }
  size_ += entries.size();
  if (has_paths_) AddPaths(entries);
}

void MemberQueue::AddPaths(const std::vector<Entry>& entries) {
  const size_t first_index = path_entries_.size();
  std::unordered_map<uint32_t, float> group_seconds;  // By Entry::order.
  for (const Entry& entry : entries) {
    if (!is_queued_[entry.member_index]) continue;
    const auto seconds = static_cast<float>(forecaster_.PredictPath({stage_index_, entry.member_index}));
    path_entries_.push_back({entry, seconds, seconds});
    if (!has_groups_) continue;
    float& max_seconds = group_seconds[entry.order];
    max_seconds = entry.order == current_order_ ? INFINITY : std::max(max_seconds, seconds);
  }
  for (size_t index = first_index; index < path_entries_.size(); ++index) {
    if (has_groups_) path_entries_[index].group_seconds = group_seconds[path_entries_[index].entry.order];
    std::ranges::push_heap(std::span(path_entries_).first(index + 1), FollowsByPath);
  }
}

std::vector<uint32_t> MemberQueue::TakeMembers() {
  std::vector<uint32_t> indices;
  for (const Entry& entry : std::exchange(entries_, {})) {
    if (is_queued_[entry.member_index]) indices.push_back(entry.member_index);
    is_queued_[entry.member_index] = false;
  }
  size_ = 0;
  begun_groups_.ClearMembers();
  ResetPaths();
  return indices;
}

void MemberQueue::ResetPaths() {
  path_entries_ = {};
  has_paths_ = false;
}

MemberQueue::Entry MemberQueue::SelectEntry(uint64_t max_sorted_count, bool completes_groups) {
  for (; !is_queued_[entries_.front().member_index]; entries_.pop_back())
    std::ranges::pop_heap(entries_, FollowsInTable);
  if (!has_paths_ && size_ <= max_sorted_count && forecaster_.HasDistinctPaths(stage_index_)) {
    has_paths_ = true;
    AddPaths(entries_);
  }
  const Entry& first = entries_.front();
  if (first.order == 0) return first;
  for (; has_paths_ && !is_queued_[path_entries_.front().entry.member_index]; path_entries_.pop_back())
    std::ranges::pop_heap(path_entries_, FollowsByPath);
  if (completes_groups && CountBegunMembers() > 0) {
    const auto index = static_cast<uint32_t>(begun_groups_.queued_members().front());
    const uint32_t order = begun_groups_.GetGroup(index) + 1;
    const bool is_longest = has_paths_ && path_entries_.front().entry.order == order;
    return {first.priority, order, is_longest ? path_entries_.front().entry.member_index : index};
  }
  if (!has_paths_) return first;
  const PathEntry& longest = path_entries_.front();
  if (has_groups_ && longest.entry.order == current_order_) return longest.entry;
  if (has_groups_ && first.order == current_order_) return first;
  return longest.group_seconds >= forecaster_.GetDueSeconds() ? longest.entry : first;
}

void MemberQueue::RemoveEntry(const Entry& entry) {
  is_queued_[entry.member_index] = false;
  begun_groups_.StartMember(entry.member_index, is_queued_);
  if (entry.order != 0) current_order_ = entry.order;
  if (--size_ == 0) {
    entries_ = {};
    path_entries_ = {};
  } else if (entries_.front().member_index == entry.member_index) {
    std::ranges::pop_heap(entries_, FollowsInTable);
    entries_.pop_back();
  }
}

}  // namespace metacomm
