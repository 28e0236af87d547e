#include "study/planner/begun_groups.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace metacomm {

void BegunGroups::AddMember(uint32_t member_index) {
  if (HasBegun(member_index)) queued_members_.Insert(member_index);
}

void BegunGroups::StartMember(uint32_t member_index, const std::vector<bool>& is_queued) {
  if (groups_.empty()) return;
  if (HasBegun(member_index)) return queued_members_.Erase(member_index);
  const auto get_group = [&](uint32_t index) { return groups_[index]; };
  if (has_begun_.empty()) {
    has_begun_.resize(std::ranges::max(groups_) + 1);
    if (!std::ranges::is_sorted(groups_)) sorted_members_.resize(groups_.size());
    std::iota(sorted_members_.begin(), sorted_members_.end(), 0);
    std::ranges::stable_sort(sorted_members_, {}, get_group);
  }
  has_begun_[groups_[member_index]] = true;
  const auto add_members = [&](const auto& members) {
    for (const uint32_t index : std::ranges::equal_range(members, groups_[member_index], {}, get_group)) {
      if (is_queued[index] && index != member_index) queued_members_.Insert(index);
    }
  };
  if (sorted_members_.empty())
    return add_members(std::views::iota(uint32_t{0}, static_cast<uint32_t>(groups_.size())));
  add_members(sorted_members_);
}

}  // namespace metacomm
