// Encoder only: chooses the earlier members and weights that predict an array. It can change freely, since
// the frame carries its choices.
#pragma once

#include "codec/array_state.h"

namespace metacomm {

enum class PlanningEffort : uint8_t { kLow, kHigh };

// Returns the distance between rows if the numbers look like a grid, otherwise 0.
size_t DetectRowLength(std::span<const double> numbers);

template <typename Number>
class ArrayPlanner {
 public:
  // Call these in order for each array; the workspace has its numbers. The second needs the workspace's
  // bases.
  ArrayPlan PlanNeighbors(const ArrayHistory<Number>& history, const ValueMapping& mapping,
                          const ArrayWorkspace& workspace, PlanningEffort effort);
  void PlanLags(const LagFilter& filter, const ArrayWorkspace& workspace, ArrayPlan& plan);
  // Mirror the changes of history.members. The added member is the array that was planned last.
  void AddMember() { signatures_.push_back(signature_); }
  void RemoveOldestMember() { signatures_.pop_front(); }

 private:
  using Signature = std::array<int16_t, kSignatureSize>;

  void ComputeSignature(std::span<const double> numbers, bool is_grid);
  std::vector<size_t> FindNearestMembers(size_t count) const;
  void PrepareRows(const ArrayHistory<Number>& history, const ValueMapping& mapping,
                   const ArrayWorkspace& workspace, std::span<const Member<Number>* const> members);

  std::deque<Signature> signatures_;
  Signature signature_{};
  std::vector<uint32_t> signature_indices_;
  double signature_floor_ = 0;
  size_t lag_skip_count_ = 0, lag_failure_count_ = 0;
};

}  // namespace metacomm
