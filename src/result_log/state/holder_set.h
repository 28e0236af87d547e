// Which copies of the log vote (docs/internals/replication.md).
#pragma once

#include <functional>
#include <map>

#include "base/serialization.h"

namespace metacomm {

// 0 is the origin, the copy in the user's output directory. Replica R of the job is holder R + 1.
using HolderIndex = uint32_t;
constexpr HolderIndex kOriginHolder = 0;
// The number of voting holders. Those with a higher index are spares.
constexpr HolderIndex kVoterCount = 3;

// Maps each holder to its token. A holder takes a new token unless it is sure that its disk has lost nothing.
using HolderTokens = std::map<HolderIndex, uint64_t>;

// The body of a kHolderSet record, which applies as soon as it is appended. A change takes two records
// (joint consensus): the first has previous_voters, and the second does not.
struct HolderSet {
  HolderTokens voters;
  HolderTokens previous_voters;
  bool needs_all_previous_voters = false;  // Instead of their majority.
  bool operator==(const HolderSet&) const = default;
  METACOMM_FIELDS(voters, previous_voters, needs_all_previous_voters)

  bool HasIndex(HolderIndex index) const { return voters.contains(index) || previous_voters.contains(index); }
  bool HasVoter(HolderIndex index, uint64_t token) const;
  // Returns the highest value that a quorum has reached. `get_value` returns 0 for an absent voter.
  uint64_t GetQuorumValue(const std::function<uint64_t(HolderIndex, uint64_t token)>& get_value) const;
  bool IsQuorum(const HolderTokens& holders) const;
};

}  // namespace metacomm
