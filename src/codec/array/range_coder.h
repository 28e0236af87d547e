// An adaptive range coder. The encoder and decoder have the same methods, so that a model is written once, as
// a template: each method takes the value to encode, which the decoder ignores, and returns the coded value.
//
// Range-coded bytes run forwards from the start of the output, and raw bits run backwards from its end.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/byte_stream.h"
#include "codec/array/numerics.h"

namespace metacomm {

constexpr int kProbabilityBits = 16;

class BitModel {
 public:
  // The probability of 1, in [1, 2^kProbabilityBits).
  uint32_t probability() const { return state_ >> 16 | 1; }
  // The rate falls with the number of observations, which the low 8 bits count.
  void Update(bool bit) {
    const uint32_t count = state_ & 255;
    const int shift = static_cast<int>(std::bit_width(count + 2)) - 1;
    const auto estimate = static_cast<int32_t>(state_ >> 8);
    state_ = static_cast<uint32_t>(estimate + (((bit ? 0xffffff : 0) - estimate) >> shift)) << 8 |
             (count + (count < 254));
  }

 private:
  uint32_t state_ = 1U << 31;
};

class SymbolModel {
 public:
  static constexpr int kSymbolCount = 16;

  SymbolModel() {
    for (int symbol = 0; symbol <= kSymbolCount; ++symbol)
      cumulative_[symbol] = symbol * (kTotal / kSymbolCount);
  }

  // `symbol` owns [GetStart(symbol), GetStart(symbol + 1)) of [0, 2^kProbabilityBits).
  uint32_t GetStart(int symbol) const { return (cumulative_[symbol] >> kExtraBits) + symbol; }
  int FindSymbol(int32_t position) const {
    const auto count_starts = [&](int first) {
      return (LoadHalf(first) >> kExtraBits) + kIndices + first <= position;
    };
    const Integers counts = count_starts(0) + count_starts(8);
    return -1 - (((counts[0] + counts[4]) + (counts[1] + counts[5])) +
                 ((counts[2] + counts[6]) + (counts[3] + counts[7])));
  }
  void Update(int symbol) {
    const int shift = static_cast<int>(std::bit_width(count_ + 4)) - 1;
    count_ += count_ < 1020;
    for (const int first : {0, 8}) {
      const Integers old = LoadHalf(first);
      const Integers updated = old + ((((kIndices + first > symbol) & kTotal) - old) >> shift);
      std::memcpy(&cumulative_[first], &updated, sizeof updated);
    }
  }

 private:
  using Integers = int32_t __attribute__((vector_size(32)));
  static constexpr Integers kIndices{0, 1, 2, 3, 4, 5, 6, 7};
  static constexpr int kExtraBits = 14;
  static constexpr int32_t kTotal = ((1 << kProbabilityBits) - kSymbolCount) << kExtraBits;

  Integers LoadHalf(int first) const {
    Integers half;
    std::memcpy(&half, &cumulative_[first], sizeof half);
    return half;
  }

  std::array<int32_t, kSymbolCount + 1> cumulative_;
  uint32_t count_ = 0;
};

class RangeEncoder {
 public:
  static constexpr bool kIsEncoder = true;

  // `probability` is that of 1, in [1, 2^kProbabilityBits).
  bool CodeBitWithProbability(uint32_t probability, bool bit) {
    const uint64_t bound = (range_ >> kProbabilityBits) * probability;
    NarrowRange(bit ? 0 : bound, bit ? bound : range_ - bound);
    return bit;
  }
  bool CodeBit(BitModel& model, bool bit) {
    model.Update(CodeBitWithProbability(model.probability(), bit));
    return bit;
  }
  int CodeSymbol(SymbolModel& model, int symbol) {
    const uint64_t unit = range_ >> kProbabilityBits;
    NarrowRange(unit * model.GetStart(symbol), unit * (model.GetStart(symbol + 1) - model.GetStart(symbol)));
    model.Update(symbol);
    return symbol;
  }
  // Codes the low `width` bits, at most 64.
  uint64_t CodeRaw(uint64_t value, int width) {
    if (width <= 32) return CodeShortRaw(value, width);
    const uint64_t low_bits = CodeShortRaw(value, 32);
    return low_bits | CodeShortRaw(value >> 32, width - 32) << 32;
  }

  // The size of the output so far.
  size_t GetBitCount() const {
    return 32 * (words_.size() + raw_word_count_) + raw_bit_count_ + std::countl_zero(range_);
  }

  void Finish(ByteWriter& writer) {
    // The shortest prefix that lies within the range whatever bytes follow it.
    const int free_bits = (static_cast<int>(std::bit_width(range_)) - 2) / 8 * 8;
    AddToLow(-low_ & ((uint64_t{1} << free_bits) - 1));
    Bytes& output = writer.bytes();
    size_t position = output.size();
    output.resize(position + 4 * words_.size());
    for (const uint32_t word : words_) StoreBigEndian(&output[std::exchange(position, position + 4)], word);
    for (int shift = 56; shift >= free_bits; shift -= 8)
      output.push_back(static_cast<uint8_t>(low_ >> shift));
    for (int shift = (raw_bit_count_ + 7) / 8 * 8 - 8; shift >= 0; shift -= 8)
      output.push_back(static_cast<uint8_t>(raw_bits_ >> shift));
    output.resize(output.size() + 4 * raw_word_count_);
    for (size_t index = 0; index < raw_word_count_; ++index)
      StoreBigEndian(&output[output.size() - 4 * (index + 1)], raw_words_[index]);
  }

 private:
  void AddToLow(uint64_t addend) {
    low_ += addend;
    if (low_ >= addend) return;
    for (size_t index = words_.size(); ++words_[--index] == 0;) {
    }
  }
  void NarrowRange(uint64_t start, uint64_t size) {
    AddToLow(start);
    range_ = size;
    if (range_ >> 32 != 0) return;
    words_.push_back(static_cast<uint32_t>(low_ >> 32));
    low_ <<= 32;
    range_ <<= 32;
  }
  uint64_t CodeShortRaw(uint64_t value, int width) {
    value &= (uint64_t{1} << width) - 1;
    if (raw_word_count_ == raw_words_.size()) raw_words_.resize(2 * raw_word_count_ + 16);
    raw_bits_ |= value << raw_bit_count_;
    raw_words_[raw_word_count_] = static_cast<uint32_t>(raw_bits_);
    raw_bit_count_ += width;
    raw_word_count_ += raw_bit_count_ >> 5;
    raw_bits_ >>= raw_bit_count_ & 32;
    raw_bit_count_ &= 31;
    return value;
  }

  uint64_t low_ = 0, range_ = UINT64_MAX, raw_bits_ = 0;
  int raw_bit_count_ = 0;
  size_t raw_word_count_ = 0;
  std::vector<uint32_t> words_, raw_words_;
};

// Decodes any input to some values, and reads zeros beyond its ends; the caller verifies a checksum.
class RangeDecoder {
 public:
  static constexpr bool kIsEncoder = false;

  explicit RangeDecoder(ByteView input) : input_(input) {
    code_ = ReadWord() << 32;
    code_ |= ReadWord();
  }

  bool CodeBitWithProbability(uint32_t probability, bool) {
    const uint64_t bound = (range_ >> kProbabilityBits) * probability;
    const bool bit = code_ < bound;
    NarrowRange(bit ? 0 : bound, bit ? bound : range_ - bound);
    return bit;
  }
  bool CodeBit(BitModel& model, bool) {
    const bool bit = CodeBitWithProbability(model.probability(), false);
    model.Update(bit);
    return bit;
  }
  int CodeSymbol(SymbolModel& model, int) {
    const uint64_t unit = range_ >> kProbabilityBits;
    const int symbol =
        model.FindSymbol(static_cast<int32_t>(std::min<uint64_t>(code_ / unit, 1 << kProbabilityBits)));
    NarrowRange(unit * model.GetStart(symbol), unit * (model.GetStart(symbol + 1) - model.GetStart(symbol)));
    model.Update(symbol);
    return symbol;
  }
  uint64_t CodeRaw(uint64_t, int width) {
    if (width <= 32) return ReadRaw(width);
    const uint64_t low_bits = ReadRaw(32);
    return low_bits | ReadRaw(width - 32) << 32;
  }

 private:
  // `offset` may have wrapped around below zero.
  uint64_t LoadWindow(size_t offset) const {
    uint64_t window = 0;
    if (offset < input_.size() && input_.size() - offset >= 8) {
      std::memcpy(&window, &input_[offset], 8);
      return std::endian::native == std::endian::big ? window : __builtin_bswap64(window);
    }
    for (int count = 0; count < 8; ++count, ++offset)
      window = window << 8 | (offset < input_.size() ? input_[offset] : 0);
    return window;
  }
  uint64_t ReadWord() { return LoadWindow(std::exchange(position_, position_ + 4)) >> 32; }
  uint64_t ReadRaw(int width) {
    const uint64_t bits = LoadWindow(input_.size() - 8 - raw_position_ / 8) >> raw_position_ % 8;
    raw_position_ += width;
    return bits & ((uint64_t{1} << width) - 1);
  }
  void NarrowRange(uint64_t start, uint64_t size) {
    code_ -= start;
    range_ = size;
    if (range_ >> 32 != 0) return;
    code_ = code_ << 32 | ReadWord();
    range_ <<= 32;
  }

  ByteView input_;
  size_t position_ = 0, raw_position_ = 0;
  uint64_t code_ = 0, range_ = UINT64_MAX;
};

// Codes an unsigned integer as an adaptive bit length and second bit, and raw lower bits.
class IntegerModel {
 public:
  template <typename Coder>
  uint64_t Code(Coder& coder, uint64_t value) {
    if (coder.CodeBit(lengths_[0], value == 0)) return 0;
    const int actual_length = static_cast<int>(std::bit_width(value >> 1));
    size_t node = 1;
    for (int bit = 5; bit >= 0; --bit)
      node = 2 * node + coder.CodeBit(lengths_[node], (actual_length >> bit & 1) != 0);
    const int length = static_cast<int>(node) - 64;
    if (length == 0) return 1;
    const uint64_t high_bits = 2 + coder.CodeBit(second_bits_[length], (value >> (length - 1) & 1) != 0);
    return high_bits << (length - 1) | coder.CodeRaw(value, length - 1);
  }
  template <typename Coder>
  int64_t CodeSigned(Coder& coder, int64_t value) {
    return static_cast<int64_t>(UnfoldSign(Code(coder, FoldSign(value))));
  }
  // Throws kProtocol if the value exceeds `maximum`.
  template <typename Coder>
  size_t CodeBounded(Coder& coder, size_t value, size_t maximum) {
    const uint64_t coded = Code(coder, value);
    if (coded > maximum) {
      throw Error(ErrorCode::kProtocol,
                  "malformed frame: value " + std::to_string(coded) + " exceeds " + std::to_string(maximum));
    }
    return coded;
  }

 private:
  std::array<BitModel, 64> lengths_, second_bits_;
};

}  // namespace metacomm
