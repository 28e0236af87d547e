// The serial part of the array predictor: finishes each value's prediction from the values before it, and
// codes it.
#pragma once

#include "codec/array/array_state.h"
#include "codec/array/residual_coder.h"
#include "codec/array/scale_model.h"

namespace metacomm {

class ValueCoder {
 public:
  ValueCoder();

  // Need the workspace's members combined. The encoder reads its codes and numbers, and the decoder writes
  // them. Both update `statistics`, and return the new member's excesses.
  std::vector<int8_t> Encode(RangeEncoder& encoder, const ValueMapping& mapping, const ArrayPlan& plan,
                             IndexStatistics& statistics, ArrayWorkspace& workspace);
  std::vector<int8_t> Decode(RangeDecoder& decoder, const ValueMapping& mapping, const ArrayPlan& plan,
                             IndexStatistics& statistics, ArrayWorkspace& workspace);

 private:
  static constexpr size_t kCandidateKindCount = 6;
  // By the kind of candidate, the sign of the base, whether the value above is zero, and the last two
  // outcomes.
  using MatchModels = BitModel[kCandidateKindCount][2][2][4];
  class MatchCoder;

  template <bool kHasMatches, typename Coder>
  void CodeValues(Coder& shared_coder, ValueMapping mapping, const ArrayPlan& plan,
                  const IndexStatistics& statistics, ArrayWorkspace& workspace);
  template <typename Coder>
  std::vector<int8_t> CodeArray(Coder& coder, bool has_matches, const ValueMapping& mapping,
                                const ArrayPlan& plan, IndexStatistics& statistics,
                                ArrayWorkspace& workspace);

  ScaleModel scale_model_;
  ResidualCoder residual_coder_;
  MatchModels matches_;
  BitModel has_matches_;
  float recent_log_error_ = 0;
  size_t observation_countdown_ = 1;
};

}  // namespace metacomm
