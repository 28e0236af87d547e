#include "codec/array/decimal_rounding.h"

#include "codec/array/value_mapping.h"

namespace metacomm {
namespace {

constexpr size_t kMaxDecimalCount = 9;

double RoundDecimal(double value, double scale) {
  return std::abs(value) * scale < 0x1p48 ? std::rint(value * scale) / scale : value;
}

// Returns the power of ten whose multiples save the most bits on a sample, or 0.
double ChooseDecimalScale(ByteOrder byte_order, ByteView packed, std::span<const double> latest_numbers) {
  constexpr size_t kSampleCount = 64;
  // Per value: the cost of a correction's length, and the least that rounding must save.
  constexpr int kLengthCost = 2, kMinSaving = 4;
  std::array<int, kMaxDecimalCount + 1> savings{};
  int sample_count = 0;
  for (size_t index = 0; index < packed.size() / 8; index += packed.size() / 8 / kSampleCount | 1) {
    const uint64_t word = LoadWord(&packed[8 * index], 8, byte_order);
    const auto value = std::bit_cast<double>(word);
    if (word == 0 || !(std::abs(value) < 1e15)) continue;
    ++sample_count;
    double scale = 1;
    for (size_t count = 0; count <= kMaxDecimalCount; ++count, scale *= 10) {
      const double rounded = RoundDecimal(value, scale);
      const int bit_count =
          static_cast<int>(std::bit_width(FoldSign(word - std::bit_cast<uint64_t>(rounded))));
      // A value that is the same in every member is otherwise free.
      const bool is_constant = index < latest_numbers.size() &&
                               (latest_numbers[index] == value || latest_numbers[index] == rounded);
      const int step_bit_count = std::clamp(53 - static_cast<int>(ApproximateLog2(value * scale) + 1), 0, 56);
      savings[count] += (is_constant ? 0 : step_bit_count) - bit_count - kLengthCost;
    }
  }
  const size_t count = std::ranges::max_element(savings) - savings.begin();
  return savings[count] > kMinSaving * sample_count ? std::pow(10.0, count) : 0;
}

}  // namespace

Bytes RoundToDecimals(ByteOrder byte_order, ByteView packed, std::span<const double> latest_numbers) {
  const double scale = ChooseDecimalScale(byte_order, packed, latest_numbers);
  Bytes rounded(scale != 0 ? packed.size() : 0);
  for (size_t offset = 0; offset < rounded.size(); offset += 8) {
    const double value = RoundDecimal(std::bit_cast<double>(LoadWord(&packed[offset], 8, byte_order)), scale);
    StoreWord(std::bit_cast<uint64_t>(value), 8, byte_order, &rounded[offset]);
  }
  return rounded;
}

template <typename Coder>
uint64_t RoundingCorrections::CodeWord(Coder& coder, uint64_t rounded_word, uint64_t word) {
  if (rounded_word << 1 == 0) return rounded_word + corrections_[0].Code(coder, word - rounded_word);
  // The rounding errors of a running sum accumulate.
  const uint64_t previous_size = FoldSign(previous_correction_);
  const size_t context = previous_size <= 4 ? 1 : previous_size < 4096 ? 2 : 3;
  const uint64_t prediction = rounded_word + (context == 2 ? previous_correction_ : 0);
  word = prediction + UnfoldSign(corrections_[context].Code(coder, FoldSign(word - prediction)));
  previous_correction_ = word - rounded_word;
  return word;
}

void RoundingCorrections::Encode(RangeEncoder& encoder, ByteOrder byte_order, ByteView rounded,
                                 ByteView packed) {
  for (size_t offset = 0; offset < rounded.size(); offset += 8)
    CodeWord(encoder, LoadWord(&rounded[offset], 8, byte_order), LoadWord(&packed[offset], 8, byte_order));
}

void RoundingCorrections::Decode(RangeDecoder& decoder, ByteOrder byte_order, std::span<uint8_t> packed) {
  for (size_t offset = 0; offset < packed.size(); offset += 8)
    StoreWord(CodeWord(decoder, LoadWord(&packed[offset], 8, byte_order), 0), 8, byte_order, &packed[offset]);
}

}  // namespace metacomm
