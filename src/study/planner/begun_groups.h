// Which data groups of a stage have begun, and which of their members are still queued.
#pragma once

#include <vector>

#include "base/range_set.h"

namespace metacomm {

class BegunGroups {
 public:
  // `groups` has each member's data group, and must outlive this object. If it is empty, no group ever
  // begins.
  explicit BegunGroups(const std::vector<uint32_t>& groups) : groups_(groups) {}

  void AddMember(uint32_t member_index);
  // The member leaves the queue, which begins its group. `is_queued` is by member.
  void StartMember(uint32_t member_index, const std::vector<bool>& is_queued);
  // The queue has been emptied.
  void ClearMembers() { queued_members_ = {}; }

  bool HasBegun(uint32_t member_index) const {
    return !groups_.empty() && groups_[member_index] < has_begun_.size() && has_begun_[groups_[member_index]];
  }
  uint32_t GetGroup(uint32_t member_index) const { return groups_[member_index]; }
  const RangeSet& queued_members() const { return queued_members_; }

 private:
  const std::vector<uint32_t>& groups_;
  std::vector<uint32_t> sorted_members_;  // By their group. It stays empty if the table has that order.
  std::vector<bool> has_begun_;           // By group.
  RangeSet queued_members_;
};

}  // namespace metacomm
