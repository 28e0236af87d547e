#include "result_log/state/holder_set.h"

#include <algorithm>
#include <vector>

namespace metacomm {
namespace {

bool HasToken(const HolderTokens& holders, HolderIndex index, uint64_t token) {
  const auto entry = holders.find(index);
  return entry != holders.end() && entry->second == token;
}

}  // namespace

bool HolderSet::HasVoter(HolderIndex index, uint64_t token) const {
  return HasToken(voters, index, token) || HasToken(previous_voters, index, token);
}

uint64_t HolderSet::GetQuorumValue(const std::function<uint64_t(HolderIndex, uint64_t)>& get_value) const {
  const auto get_reached_value = [&](const HolderTokens& holders, bool needs_all) {
    std::vector<uint64_t> values;
    for (const auto& [index, token] : holders) values.push_back(get_value(index, token));
    std::ranges::sort(values, std::greater());
    return needs_all ? values.back() : values[values.size() / 2];
  };
  if (voters.empty()) return 0;
  const uint64_t value = get_reached_value(voters, false);
  if (previous_voters.empty()) return value;
  return std::min(value, get_reached_value(previous_voters, needs_all_previous_voters));
}

bool HolderSet::IsQuorum(const HolderTokens& holders) const {
  return GetQuorumValue([&](HolderIndex index, uint64_t token) { return HasToken(holders, index, token); }) >
         0;
}

}  // namespace metacomm
