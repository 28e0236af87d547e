#include "codec/array/value_mapping.h"

#include <algorithm>

namespace metacomm {
namespace {

// Converts between the native byte order and `byte_order`, in either direction.
template <typename Word>
Word ReorderBytes(Word word, ByteOrder byte_order) {
  return byte_order == kNativeByteOrder
             ? word
             : static_cast<Word>(__builtin_bswap64(word) >> (64 - 8 * sizeof word));
}

// Calls function(Word{}) with the unsigned type of `size` bytes.
template <typename Function>
auto DispatchWord(size_t size, const Function& function) {
  if (size == 4) return function(uint32_t{});
  if (size == 8) return function(uint64_t{});
  return size == 2 ? function(uint16_t{}) : function(uint8_t{});
}

// Returns the most frequent code of a sample if it is at least an eighth of it, otherwise 0.
uint64_t FindFillCode(std::span<const uint64_t> codes) {
  constexpr size_t kSampleCount = 96;
  std::vector<uint64_t> sample(std::min(kSampleCount, codes.size()));
  for (size_t index = 0; index < sample.size(); ++index) sample[index] = codes[index * 65537 % codes.size()];
  std::ranges::sort(sample);
  uint64_t fill_code = 0;
  size_t fill_count = sample.size() / 8;
  for (size_t index = 0; index + fill_count < sample.size(); ++index) {
    for (; index + fill_count < sample.size() && sample[index] == sample[index + fill_count]; ++fill_count)
      fill_code = sample[index];
  }
  return fill_code;
}

}  // namespace

uint64_t LoadWord(const uint8_t* source, size_t size, ByteOrder byte_order) {
  return DispatchWord(size, [&](auto word) -> uint64_t {
    std::memcpy(&word, source, sizeof word);
    return ReorderBytes(word, byte_order);
  });
}

void StoreWord(uint64_t word, size_t size, ByteOrder byte_order, uint8_t* destination) {
  DispatchWord(size, [&](auto narrow) {
    narrow = ReorderBytes(static_cast<decltype(narrow)>(word), byte_order);
    std::memcpy(destination, &narrow, sizeof narrow);
  });
}

ValueMapping::ValueMapping(ScalarFormat format, const Parameters& parameters)
    : format_(format),
      parameters_(parameters),
      is_logarithmic_(format.is_float() && parameters.decimal_mode == 0),
      minimum_exponent_(format.size == 4 ? -126 : -333),
      rounding_offset_((uint64_t{1} << parameters.zero_bit_count) / 2) {
  for (size_t count = 1; count < parameters.decimal_mode; ++count) decimal_scale_ *= 10;
  log_step_ =
      is_logarithmic_
          ? static_cast<float>(static_cast<int>(parameters.zero_bit_count) - (format.size == 4 ? 23 : 52))
          : -ApproximateLog2(decimal_scale_);
}

inline uint64_t ValueMapping::ToWord(uint64_t code) const {
  if (!format_.is_float()) return code;
  if (!is_logarithmic_) {
    const double number = ToExactNumber(code);
    return format_.size == 4 ? std::bit_cast<uint32_t>(static_cast<float>(number))
                             : std::bit_cast<uint64_t>(number);
  }
  const uint64_t sign = code >> 63;
  return (code ^ -sign) << parameters_.zero_bit_count | sign << (8 * format_.size - 1);
}

bool ValueMapping::TryConvertToDecimal(std::span<const uint64_t> words, std::span<uint64_t> codes) const {
  // Beyond this, decimals are no sparser than the floats themselves.
  const double limit = (format_.size == 4 ? 0x1p23 : 0x1p50) / decimal_scale_;
  for (size_t index = 0; index < words.size(); ++index) {
    const uint64_t word = words[index];
    const double number =
        format_.size == 4 ? std::bit_cast<float>(static_cast<uint32_t>(word)) : std::bit_cast<double>(word);
    if (!(std::abs(number) < limit)) return false;
    codes[index] = ToCode(std::abs(number)) ^ -uint64_t{std::signbit(number)};
    if (ToWord(codes[index]) != word) return false;
  }
  return true;
}

ValueMapping ValueMapping::Analyze(ScalarFormat format, ByteView packed, std::span<uint64_t> codes) {
  const int unused_bits = 64 - 8 * format.size;
  std::vector<uint64_t> words(codes.size());
  uint64_t set_bits = 0;
  DispatchWord(format.size, [&](auto word) {
    for (size_t index = 0; index < words.size(); ++index) {
      std::memcpy(&word, &packed[index * sizeof word], sizeof word);
      words[index] = ReorderBytes(word, format.byte_order);
    }
  });
  for (const uint64_t word : words) set_bits |= word;
  const auto extend_sign = [&](uint64_t word) {
    return static_cast<uint64_t>(static_cast<int64_t>(word << unused_bits) >> unused_bits);
  };
  Parameters parameters;
  if (!format.is_float()) {
    std::ranges::transform(words, codes.begin(), [&](uint64_t word) {
      return format.encoding == Encoding::kSigned ? extend_sign(word) : word;
    });
  } else {
    for (parameters.decimal_mode = 1; !ValueMapping(format, parameters).TryConvertToDecimal(words, codes);) {
      if (parameters.decimal_mode++ <= kMaxDecimalCount) continue;
      parameters = {.zero_bit_count =
                        std::min<size_t>(std::countr_zero(set_bits), format.size == 4 ? 23 : 52)};
      std::ranges::transform(words, codes.begin(), [&](uint64_t word) {
        return (word << (unused_bits + 1) >> (unused_bits + 1 + parameters.zero_bit_count)) ^
               -(extend_sign(word) >> 63);
      });
      break;
    }
  }
  parameters.fill_code = FindFillCode(codes);
  return {format, parameters};
}

void ValueMapping::StoreCodes(std::span<const uint64_t> codes, uint8_t* packed) const {
  const ValueMapping mapping = *this;  // Not aliased by the stores.
  DispatchWord(format_.size, [&](auto word) {
    for (size_t index = 0; index < codes.size(); ++index) {
      word =
          ReorderBytes(static_cast<decltype(word)>(mapping.ToWord(codes[index])), mapping.format_.byte_order);
      std::memcpy(packed + index * sizeof word, &word, sizeof word);
    }
  });
}

}  // namespace metacomm
