#include "study/planner/eviction_selector.h"

#include <algorithm>

namespace metacomm {
namespace {

struct EvictionCandidate {
  MemberId member;
  double position = 0;  // From 0 to 1 in its stage, by its data group.
  SiteIndex site = 0;
  uint64_t size = 0;
};

// Omits the stage's first data group that has temporary fields.
std::vector<EvictionCandidate> ListEvictionCandidates(const StudyGraph& graph, const StoredDataTracker& data,
                                                      uint32_t stage_index) {
  const StageNode& node = graph.GetNode(stage_index);
  // A selection among all rows is one group.
  if (!node.has_temporary_field || (node.is_read_in_groups && node.data_groups.empty())) return {};
  const uint32_t member_count = graph.GetStage(stage_index).unit_count();
  const double group_count = node.data_groups.empty() ? member_count : std::ranges::max(node.data_groups) + 1;
  std::vector<EvictionCandidate> candidates;
  for (MemberId member{stage_index, 0}; member.index < member_count; ++member.index) {
    EvictionCandidate candidate{
        member, (node.data_groups.empty() ? member.index : node.data_groups[member.index]) / group_count};
    for (const uint32_t field_index : node.stored_fields) {
      const StoredDataTracker::Blob& blob = data.GetBlob(member, field_index);
      if (blob.state != StoredDataTracker::Blob::State::kPresent || blob.demand_count == 0 ||
          graph.study().GetField({stage_index, field_index}).store != StageField::Store::kTemporary)
        continue;
      candidate.site = blob.site;
      candidate.size += blob.size;
    }
    if (candidate.size > 0) candidates.push_back(candidate);
  }
  if (candidates.empty()) return {};
  const double first_position = std::ranges::min(candidates, {}, &EvictionCandidate::position).position;
  std::erase_if(candidates,
                [&](const EvictionCandidate& candidate) { return candidate.position == first_position; });
  return candidates;
}

}  // namespace

std::vector<MemberId> SelectEvictedMembers(const StudyGraph& graph, const StoredDataTracker& data,
                                           std::vector<uint64_t> excess_sizes,
                                           const std::function<bool(MemberId)>& may_evict) {
  std::vector<EvictionCandidate> candidates;
  for (uint32_t stage_index = 0; stage_index < graph.stage_count(); ++stage_index)
    std::ranges::copy(ListEvictionCandidates(graph, data, stage_index), std::back_inserter(candidates));
  std::ranges::stable_sort(candidates, std::greater(), &EvictionCandidate::position);
  std::vector<MemberId> members;
  for (const EvictionCandidate& candidate : candidates) {
    if (candidate.site >= excess_sizes.size() || excess_sizes[candidate.site] == 0 ||
        !may_evict(candidate.member))
      continue;
    excess_sizes[candidate.site] -= std::min(excess_sizes[candidate.site], candidate.size);
    members.push_back(candidate.member);
  }
  return members;
}

}  // namespace metacomm
