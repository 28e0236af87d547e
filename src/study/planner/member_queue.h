// The order in which the ready members of one stage get units (docs/internals/planner.md).
#pragma once

#include <queue>
#include <unordered_map>

#include "study/planner/begun_groups.h"
#include "study/planner/member_forecaster.h"

namespace metacomm {

// Members leave by priority. Within one, repetitions come first, then the rest of a data group that has
// begun, then the groups that are due, longest first, and then the order of the table.
class MemberQueue {
 public:
  struct Entry {
    int32_t priority = 0;
    uint32_t order = 0;  // 0 for a repetition; otherwise it grows with the data group.
    uint32_t member_index = 0;
  };

  // The references must outlive this object. Without `data_groups`, each member is a group.
  MemberQueue(const MemberForecaster& forecaster, uint32_t stage_index, uint64_t member_count,
              const std::vector<uint32_t>& data_groups)
      : forecaster_(forecaster),
        stage_index_(stage_index),
        has_groups_(!data_groups.empty()),
        is_queued_(member_count),
        begun_groups_(data_groups) {}

  // Skips the members that it has already.
  void AddEntries(std::vector<Entry> entries);
  // Empties the queue, and returns the members.
  std::vector<uint32_t> TakeMembers();
  // The forecaster's predictions have changed.
  void ResetPaths();
  // Returns the next member of a queue that is not empty. With more than `max_sorted_count` members, none
  // is due. With `completes_groups`, the members of data groups that have begun precede all priorities.
  Entry SelectEntry(uint64_t max_sorted_count, bool completes_groups);
  // `entry` is what SelectEntry has just returned.
  void RemoveEntry(const Entry& entry);

  // Whether the latest member that has left is of the same data group.
  bool ContinuesGroup(const Entry& entry) const { return entry.order == current_order_; }
  uint64_t size() const { return size_; }
  // Those of the members whose data group has begun.
  uint64_t CountBegunMembers() const { return begun_groups_.queued_members().size(); }
  bool empty() const { return size_ == 0; }

 private:
  struct PathEntry {
    Entry entry;
    float group_seconds = 0, seconds = 0;
  };

  static bool FollowsInTable(const Entry& left, const Entry& right);
  static bool FollowsByPath(const PathEntry& left, const PathEntry& right);
  void AddPaths(const std::vector<Entry>& entries);

  const MemberForecaster& forecaster_;
  const uint32_t stage_index_;
  const bool has_groups_;
  std::vector<bool> is_queued_;  // By member.
  uint64_t size_ = 0;
  BegunGroups begun_groups_;
  // Two heaps of the same members. Either may still have a member that has left through the other.
  std::vector<Entry> entries_;
  std::vector<PathEntry> path_entries_;
  bool has_paths_ = false;
  std::optional<uint32_t> current_order_;  // Of the group that has begun last.
};

}  // namespace metacomm
