// Codes a value, given a prediction of it and of its error.
#pragma once

#include "codec/array/range_coder.h"
#include "codec/array/value_mapping.h"

namespace metacomm {

class ResidualCoder {
 public:
  static constexpr size_t kGroupCount = 3;

  // `log_scale` is the expected log2 error, within +-900. Each group has its own statistics.
  template <typename Coder>
  uint64_t Code(Coder& coder, const ValueMapping& mapping, double estimate, float log_scale, size_t group,
                uint64_t code) {
    uint64_t sign_mask = 0;
    // Near zero, float codes are far from linear. The sign is then coded by itself, and the magnitude around
    // the error.
    if (const float distance = log_scale - ApproximateLog2(estimate);
        mapping.is_logarithmic() && distance > -2.5F) [[unlikely]] {
      const size_t context = 2 * static_cast<size_t>(std::min(distance + 2.5F, 3.0F)) + (estimate < 0);
      sign_mask = -uint64_t{coder.CodeBit(signs_[context], code >> 63 != 0)};
      const double scale = ApproximateExp2(std::min(log_scale, 330.0F));
      estimate = (estimate < 0) == (sign_mask != 0) ? std::max(std::abs(estimate), scale) : scale;
      group = kGroupCount;
    }
    const uint64_t prediction = mapping.ToCode(estimate);
    // The shift leaves an expected error of 4 to 8, in a folded residual; the level is the remaining
    // fraction.
    const auto level = static_cast<unsigned>(
        std::clamp(static_cast<int>((log_scale + (3 - mapping.GetLogStep(estimate))) * kLevelsPerBit), 0,
                   63 * kLevelsPerBit));
    const int shift = std::max(static_cast<int>(level / kLevelsPerBit) - kUnshiftedBits, 0);
    SymbolModel& model = buckets_[group][level - shift * kLevelsPerBit];
    const uint64_t folded = FoldSign((code ^ sign_mask) - prediction);
    const int symbol = coder.CodeSymbol(model, Coder::kIsEncoder ? FindBucket(folded >> shift) : 0);
    const uint64_t start = uint64_t{kBucketStarts[symbol]} << shift;
    const uint64_t offset = symbol == kEscapeSymbol
                                ? CodeEscape(coder, folded - start, shift)
                                : coder.CodeRaw(folded - start, std::min(shift + kBucketWidths[symbol], 64));
    return (prediction + UnfoldSign(start + offset)) ^ sign_mask;
  }

 private:
  static constexpr int kLevelsPerBit = 4;
  static constexpr int kUnshiftedBits = 4;
  static constexpr int kEscapeSymbol = SymbolModel::kSymbolCount - 1;
  static constexpr std::array<uint16_t, 16> kBucketStarts{0,  1,  2,  3,  4,  6,   8,   12,
                                                          16, 24, 32, 48, 64, 128, 256, 512};
  static constexpr std::array<uint8_t, 16> kBucketWidths{0, 0, 0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 6, 7, 8, 0};

  static int FindBucket(uint64_t value) {
    static constexpr auto kTable = [] {
      std::array<uint8_t, kBucketStarts.back() + 1> table{};
      for (uint8_t symbol = 0; symbol <= kEscapeSymbol; ++symbol)
        std::fill(table.begin() + kBucketStarts[symbol], table.end(), symbol);
      return table;
    }();
    return kTable[std::min<uint64_t>(value, kBucketStarts.back())];
  }

  template <typename Coder>
  uint64_t CodeEscape(Coder& coder, uint64_t offset, int shift) {
    const uint64_t high_bits = escapes_.Code(coder, offset >> shift);
    return high_bits << shift | coder.CodeRaw(offset, shift);
  }

  std::array<BitModel, 8> signs_;
  std::array<std::array<SymbolModel, (kUnshiftedBits + 1) * kLevelsPerBit>, kGroupCount + 1> buckets_;
  IntegerModel escapes_;
};

}  // namespace metacomm
