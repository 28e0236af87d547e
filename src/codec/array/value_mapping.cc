#include "codec/array/value_mapping.h"

#include <charconv>
#include <string>

#include "datatype/precision.h"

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

// Returns the most frequent code of a sample if it is at least an eighth of it, otherwise `fill_code`.
uint64_t FindFillCode(std::span<const uint64_t> codes, uint64_t fill_code) {
  constexpr size_t kSampleCount = 96;
  std::vector<uint64_t> sample(std::min(kSampleCount, codes.size()));
  for (size_t index = 0; index < sample.size(); ++index) sample[index] = codes[index * 65537 % codes.size()];
  std::ranges::sort(sample);
  size_t fill_count = sample.size() / 8;
  for (size_t index = 0; index + fill_count < sample.size(); ++index) {
    for (; index + fill_count < sample.size() && sample[index] == sample[index + fill_count]; ++fill_count)
      fill_code = sample[index];
  }
  return fill_code;
}

// Returns digits * 10^exponent, correctly rounded.
double ParseDecimal(int64_t digits, int exponent) {
  const std::string text = std::to_string(digits) + 'e' + std::to_string(exponent);
  double number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

double LoadFloat(uint64_t word, size_t size) {
  return size == 4 ? std::bit_cast<float>(static_cast<uint32_t>(word)) : std::bit_cast<double>(word);
}

// Returns a few words from all parts of the array, each nonzero and different from the one before.
std::vector<uint64_t> SampleWords(std::span<const uint64_t> words) {
  std::vector<uint64_t> sample;
  for (size_t index = 0; index < words.size(); ++index) {
    if (words[index] == 0 || (!sample.empty() && words[index] == sample.back())) continue;
    sample.push_back(words[index]);
    index += words.size() / 24;
  }
  return sample;
}

// Returns the largest power of two that divides every word's value, except for those that are not finite.
double FindBinaryStep(std::span<const uint64_t> words, size_t size) {
  int lowest_exponent = 600;
  for (const uint64_t word : words) {
    const auto bits = std::bit_cast<uint64_t>(LoadFloat(word, size));
    if (const auto exponent = static_cast<int>(bits >> 52 & 0x7ff); exponent != 0)
      lowest_exponent =
          std::min(lowest_exponent, exponent - 1075 + std::countr_zero(bits | uint64_t{1} << 52));
  }
  return std::ldexp(1.0, lowest_exponent);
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

const decltype(ValueMapping::kPowersOfTen) ValueMapping::kPowersOfTen = []() noexcept {
  std::array<double, kFirstDecadeIndex + kDecadeCount> powers{};
  int exponent = kMinPower - static_cast<int>(kFirstDecadeIndex);
  for (double& power : powers) power = ParseDecimal(1, exponent++);
  return powers;
}();

ValueMapping::ValueMapping(ScalarFormat format, const Parameters& parameters)
    : format_(format),
      parameters_(parameters),
      is_binary_(format.is_float() && parameters.kind == Kind::kBinary),
      minimum_exponent_(format.size == 4 ? -126 : -333),
      rounding_offset_((uint64_t{1} << parameters.count) / 2) {
  for (size_t count = 0; count < parameters.count && !is_binary_; ++count) first_digits_ *= 10;
  scale_ = parameters.kind == Kind::kStep ? 1 / parameters.step : static_cast<double>(first_digits_);
  log_step_ = is_binary_
                  ? static_cast<float>(static_cast<int>(parameters.count) - (format.size == 4 ? 23 : 52))
                  : -ApproximateLog2(scale_);
}

inline uint64_t ValueMapping::ToWord(uint64_t code) const {
  if (!format_.is_float()) return code;
  const uint64_t sign = code >> 63;
  const uint64_t magnitude = code ^ -sign;
  const uint64_t sign_bit = sign << (8 * format_.size - 1);
  if (is_binary_) return magnitude << parameters_.count | sign_bit;
  if (code == kEscapeCode) return parameters_.escape_word.value_or(0);
  double number = 0;
  if (parameters_.kind != Kind::kDigits) {
    number = ToUnlimitedNumber(magnitude);
  } else if (magnitude != 0) {
    const auto [digits, decade] = SplitOrdinal(magnitude);
    const int exponent = kMinPower + static_cast<int>(decade) - static_cast<int>(parameters_.count);
    // Powers of ten up to 10^22 are exact, so that one operation rounds correctly.
    const auto get_power = [&] { return kPowersOfTen[kFirstDecadeIndex - kMinPower + std::abs(exponent)]; };
    number = std::abs(exponent) > 22 ? ParseDecimal(digits, exponent)
             : exponent < 0          ? static_cast<double>(digits) / get_power()
                                     : static_cast<double>(digits) * get_power();
  }
  return sign_bit |
         (format_.size == 4 ? std::bit_cast<uint32_t>(static_cast<float>(std::min<double>(number, FLT_MAX)))
                            : std::bit_cast<uint64_t>(number));
}

bool ValueMapping::TryConvert(std::span<const uint64_t> words, std::span<uint64_t> codes) {
  const double limit = parameters_.kind == Kind::kDigits ? 1e280 : 0x1p50 / scale_;
  parameters_.escape_word.reset();
  for (size_t index = 0; index < words.size(); ++index) {
    const uint64_t word = words[index];
    if (const double number = LoadFloat(word, format_.size); std::abs(number) < limit) {
      codes[index] = ToCode(std::abs(number)) ^ -uint64_t{std::signbit(number)};
      if (ToWord(codes[index]) == word) continue;
    }
    if (parameters_.escape_word.value_or(word) != word) return false;
    parameters_.escape_word = word;
    codes[index] = kEscapeCode;
  }
  return true;
}

// Of the mappings that represent every word, chooses the one with the largest mean step.
ValueMapping ValueMapping::AnalyzeFloats(ScalarFormat format, double precision,
                                         std::span<const uint64_t> words, std::span<uint64_t> codes) {
  uint64_t set_bits = 0;
  for (const uint64_t word : words) set_bits |= word;
  ValueMapping best(format,
                    {.count = std::min<size_t>(std::countr_zero(set_bits), format.size == 4 ? 23 : 52)});
  const std::vector<uint64_t> sample = SampleWords(words);
  const auto sum_log_steps = [&](const ValueMapping& mapping) {
    float sum = 0;
    for (const uint64_t word : sample) {
      if (const double number = LoadFloat(word, format.size); std::abs(number) < 1e30)
        sum += mapping.GetLogStep(number);
    }
    return sum;
  };
  // A mapping other than kBinary must gain a quarter of a bit per value.
  float required_sum = sum_log_steps(best) + 0.25F * static_cast<float>(sample.size() + 1);
  std::vector<uint64_t> trial_codes(sample.size());
  const auto try_mapping = [&](const Parameters& parameters) {
    ValueMapping mapping(format, parameters);
    trial_codes.resize(sample.size());
    if (!mapping.TryConvert(sample, trial_codes)) return false;
    const float sum = sum_log_steps(mapping);
    if (sum <= required_sum) return true;
    trial_codes.resize(words.size());
    if (!mapping.TryConvert(words, trial_codes)) return false;
    std::ranges::copy(trial_codes, codes.begin());
    best = mapping;
    required_sum = sum;
    return true;
  };
  if (precision != 0) try_mapping({.kind = Kind::kStep, .step = precision});
  for (const Kind kind : {Kind::kDecimal, Kind::kDigits}) {
    const size_t max_count =
        kind == Kind::kDigits && format.size == 4 ? 5 : kMaxCounts[static_cast<size_t>(kind)];
    for (size_t count = 0; count <= max_count && !try_mapping({.kind = kind, .count = count});) ++count;
  }
  // The sample's step is an upper bound, which saves a pass over most arrays.
  if (const double bound = FindBinaryStep(sample, format.size);
      IsValidPrecision(bound) &&
      sum_log_steps({format, {.kind = Kind::kStep, .step = bound}}) > required_sum) {
    if (const double step = FindBinaryStep(words, format.size); IsValidPrecision(step))
      try_mapping({.kind = Kind::kStep, .step = step});
  }
  if (best.is_binary_) {
    const int sign_shift = 8 * format.size - 1;
    const size_t zero_bit_count = best.parameters_.count;
    std::ranges::transform(words, codes.begin(), [=](uint64_t word) {
      return (word & ~(uint64_t{1} << sign_shift)) >> zero_bit_count ^ -(word >> sign_shift);
    });
  }
  return best;
}

ValueMapping ValueMapping::Analyze(ScalarFormat format, double precision, ByteView packed,
                                   std::span<uint64_t> codes) {
  std::vector<uint64_t> words(codes.size());
  DispatchWord(format.size, [&](auto word) {
    for (size_t index = 0; index < words.size(); ++index) {
      std::memcpy(&word, &packed[index * sizeof word], sizeof word);
      words[index] = ReorderBytes(word, format.byte_order);
    }
  });
  ValueMapping mapping(format, {});
  if (format.is_float()) {
    mapping = AnalyzeFloats(format, precision, words, codes);
  } else {
    const int unused_bits = format.encoding == Encoding::kSigned ? 64 - 8 * format.size : 0;
    std::ranges::transform(words, codes.begin(), [=](uint64_t word) {
      return static_cast<uint64_t>(static_cast<int64_t>(word << unused_bits) >> unused_bits);
    });
  }
  mapping.parameters_.fill_code = FindFillCode(codes, mapping.parameters_.escape_word ? kEscapeCode : 0);
  return mapping;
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
