// Binary64 values that are within a few units in the last place of a short decimal, as after a conversion of
// units or a sum of inputs. The predictor codes the decimals, and the differences follow.
#pragma once

#include "codec/array/range_coder.h"
#include "datatype/abi.h"

namespace metacomm {

// Encoder only. Returns the rounded values, or nothing if rounding gains nothing. `latest_numbers` are those
// of the latest member, if any.
Bytes RoundToDecimals(ByteOrder byte_order, ByteView packed, std::span<const double> latest_numbers);

// One object either encodes or decodes.
class RoundingCorrections {
 public:
  void Encode(RangeEncoder& encoder, ByteOrder byte_order, ByteView rounded, ByteView packed);
  // Turns the rounded values into the exact ones.
  void Decode(RangeDecoder& decoder, ByteOrder byte_order, std::span<uint8_t> packed);

 private:
  template <typename Coder>
  uint64_t CodeWord(Coder& coder, uint64_t rounded_word, uint64_t word);

  uint64_t previous_correction_ = 0;
  // For zeros, then by the size of the previous correction.
  std::array<IntegerModel, 4> corrections_;
};

}  // namespace metacomm
