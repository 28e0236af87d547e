#include "export/failure_groups.h"

#include <algorithm>

#include "table/member/failure_message.h"

namespace metacomm {

std::vector<FailureGroup> GroupFailures(RunResults& results, const RangeSet& units, bool is_separate) {
  std::vector<FailureGroup> groups;
  std::map<std::string, size_t> indices;
  units.ForEach([&](uint64_t unit_id) {
    const UnitFailure failure = results.reader().ReadFailure(unit_id);
    const size_t index =
        is_separate ? groups.size()
                    : indices.emplace(GetFailureGroupKey(failure.message), groups.size()).first->second;
    if (index == groups.size()) groups.push_back({.example = failure});
    groups[index].units.Insert(unit_id);
    if (!failure.host.empty()) groups[index].hosts.insert(failure.site + "/" + failure.host);
  });
  std::ranges::stable_sort(groups, std::greater(),
                           [](const FailureGroup& group) { return group.units.size(); });
  return groups;
}

}  // namespace metacomm
