// Encoder only: chooses the earlier members and weights that predict an array. It can change freely, since
// the frame carries its choices.
#pragma once

#include "codec/array/array_state.h"

namespace metacomm {

enum class PlanningEffort : uint8_t { kLow, kMedium, kHigh };

// A few samples of an array; similar arrays have near signatures.
constexpr size_t kSignatureSize = 128;
using Signature = std::array<int16_t, kSignatureSize>;

// Returns the distance between rows if the numbers look like a grid, otherwise 0.
size_t DetectRowLength(std::span<const double> numbers);

// Makes a search rarer while it finds nothing that is worth its cost.
class SearchBackoff {
 public:
  bool TrySkip() {
    if (skip_count_ == 0) return false;
    --skip_count_;
    return true;
  }
  void RecordOutcome(bool is_useful) {
    skip_count_ = interval_ = is_useful ? interval_ / 2 : std::min<size_t>(interval_ + 1, 32);
  }

 private:
  size_t skip_count_ = 0, interval_ = 0;
};

template <typename Number>
class ArrayPlanner {
 public:
  // Call these in order for each array; the workspace has its numbers. The second needs the workspace's
  // bases.
  ArrayPlan PlanNeighbors(const MemberList<Number>& history, const IndexStatistics& statistics,
                          const ValueMapping& mapping, const ArrayWorkspace& workspace,
                          PlanningEffort effort);
  void PlanLags(const LagFilter& filter, const ArrayWorkspace& workspace, ArrayPlan& plan);
  bool ShouldTrySiblings(PlanningEffort effort) {
    return effort != PlanningEffort::kLow && !sibling_backoff_.TrySkip();
  }
  // Call when the array that was planned last has become the newest of `member_count` members.
  void AddMember(size_t member_count) {
    if (signatures_.size() >= member_count + member_count / 4)
      signatures_.erase(signatures_.begin(), signatures_.end() - (member_count - 1));
    signatures_.push_back(signature_);
  }

 private:
  void ComputeSignature(std::span<const double> numbers, bool is_grid);

  std::vector<Signature> signatures_;  // Ends with those of the members.
  Signature signature_{};
  std::vector<uint32_t> signature_indices_;
  double signature_floor_ = 0;
  // The recent number of neighbors that were worth their cost; it limits the number of candidates.
  float mean_neighbor_count_ = kMaxNeighborCount;
  SearchBackoff lag_backoff_, sibling_backoff_;
};

}  // namespace metacomm
