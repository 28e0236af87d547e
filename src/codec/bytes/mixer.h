// Codes a bit with a logistic mix of several adaptive estimates. Its arithmetic follows the rules of
// numerics.h.
#pragma once

#include "codec/array/range_coder.h"

namespace metacomm {

// The probability of 1 minus a half, in the high 12 bits, and the number of observations in the low 4.
using BitCounter = int16_t;

class Mixer {
 public:
  static constexpr size_t kInputCount = 8;
  using Inputs = std::array<BitCounter*, kInputCount>;

  // Also updates the counters.
  template <typename Coder>
  bool CodeBit(Coder& coder, const Inputs& inputs, bool bit) {
    const Integers counters{*inputs[0], *inputs[1], *inputs[2], *inputs[3],
                            *inputs[4], *inputs[5], *inputs[6], *inputs[7]};
    const Integers counts = counters & 15, estimates = counters >> 4;
    const Floats centered = __builtin_convertvector(estimates, Floats);
    // The difference of two floats' bits is a piecewise linear log2 of their ratio.
    const Floats logits = __builtin_convertvector(std::bit_cast<Integers>(2048.5F + centered) -
                                                      std::bit_cast<Integers>(2048.5F - centered),
                                                  Floats) *
                          0x1p-23F;
    const Floats rates = 1 / (__builtin_convertvector(counts, Floats) + 1.5F);
    // The second set of weights corrects for counters with few observations.
    const Floats recent_logits = logits * rates * 3;
    const Floats terms = logits * weights_ + recent_logits * recent_weights_;
    const float logit =
        ((terms[0] + terms[4]) + (terms[2] + terms[6])) + ((terms[1] + terms[5]) + (terms[3] + terms[7]));
    const auto odds_bits = static_cast<int32_t>(ClampNumber(logit, -15.5F, 15.5F) * -0x1p23F) + (127 << 23);
    const float probability = 1 / (1 + std::bit_cast<float>(odds_bits));
    bit = coder.CodeBitWithProbability(static_cast<uint32_t>(probability * (1 << kProbabilityBits)), bit);
    const float step = (static_cast<float>(bit) - probability) * (extra_rate_ + kMinRate);
    // The last term avoids subnormal numbers, which are slow.
    extra_rate_ = extra_rate_ * kRateDecayFactor + 1e-12F;
    weights_ += step * logits;
    recent_weights_ += step * recent_logits;
    // A counter with the maximum count adapts at about half of the previous rate. Each step is rounded up.
    const Floats changes =
        ((bit ? 2047.0F : -2047.0F) - centered) * (rates - (counts == 15 ? Floats{} + 0.03F : Floats{}));
    const Integers updated =
        (estimates + __builtin_convertvector(changes + (bit ? 0.9F : -0.9F), Integers)) * 16 + counts -
        (counts < 15);
#pragma GCC unroll 8
    for (size_t index = 0; index < kInputCount; ++index)
      *inputs[index] = static_cast<BitCounter>(updated[index]);
    return bit;
  }

 private:
  using Floats = float __attribute__((vector_size(kInputCount * sizeof(float))));
  using Integers = int32_t __attribute__((vector_size(kInputCount * sizeof(int32_t))));

  static constexpr float kMinRate = 0.001F, kRateDecayFactor = 0.99995F;

  alignas(sizeof(Floats)) Floats weights_ = Floats{} + 0.25F;
  alignas(sizeof(Floats)) Floats recent_weights_{};
  float extra_rate_ = 0.006F;
};

}  // namespace metacomm
