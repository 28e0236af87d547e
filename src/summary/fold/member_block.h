// The values of some members for one tile. A kernel keeps a few cells' aggregates in registers while it runs
// through the members, so the tile's planes are read and written once for each block.
#pragma once

#include <array>
#include <memory>

#include "summary/fold/planes.h"

namespace metacomm {

// What differs between members, apart from their values.
struct MemberParameters {
  double weight = 1;
  std::vector<double> thresholds;  // These two are rounded as the member's values are.
  double replacement = 0;
};

class MemberBlock {
 public:
  // Such a block of 1,024 cells takes 0.5 MiB, which fits in the second-level cache.
  static constexpr size_t kMaxMemberCount = 64;

  struct Member {
    const MemberParameters* parameters = nullptr;
    size_t own_count = 0;  // The cells before the end of the member's array.
  };

  // `width` is a multiple of kCellGranularity.
  explicit MemberBlock(size_t width)
      : width_(width), values_(std::make_unique_for_overwrite<double[]>(kMaxMemberCount * GetStride())) {}

  size_t width() const { return width_; }
  // The padding spreads the rows over the sets of the cache.
  size_t GetStride() const { return width_ + 8; }
  const std::vector<Member>& members() const { return members_; }
  std::span<double> GetRow(size_t member_index) const {
    return {&values_[member_index * GetStride()], width_};
  }
  std::span<double> GetNextRow() const { return GetRow(members_.size()); }
  // By member.
  std::array<double, kMaxMemberCount> ListThresholds(size_t threshold_index) const {
    std::array<double, kMaxMemberCount> thresholds{};
    for (size_t index = 0; index < members_.size(); ++index)
      thresholds[index] = members_[index].parameters->thresholds[threshold_index];
    return thresholds;
  }

  // GetNextRow has the values, with NaN for a missing one and from `own_count` on. `parameters` must outlive
  // the block.
  void AddMember(const MemberParameters& parameters, size_t own_count) {
    members_.push_back({&parameters, own_count});
  }
  void Clear() { members_.clear(); }

 private:
  size_t width_;
  std::unique_ptr<double[]> values_;
  std::vector<Member> members_;
};

}  // namespace metacomm
