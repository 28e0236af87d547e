// Maps the packed values of one array to integer codes, in order and without loss, and codes to numbers.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "codec/array/numerics.h"
#include "datatype/abi.h"

namespace metacomm {

// Words of up to 8 bytes.
uint64_t LoadWord(const uint8_t* source, size_t size, ByteOrder byte_order);
void StoreWord(uint64_t word, size_t size, ByteOrder byte_order, uint8_t* destination);

// Codes are two's complement. A float's code is that of its magnitude, complemented if it is negative.
class ValueMapping {
 public:
  // How the magnitude of a float is coded. Integers are their own codes.
  enum class Kind : uint8_t {
    kBinary,   // Its bits, without the lowest `count`, which are zero in every value.
    kDecimal,  // The integer that gives it when divided by 10^count.
    kStep,     // The integer that gives it when multiplied by `step`.
    kDigits,   // Its ordinal among the decimals with `count` + 1 significant digits.
  };
  static constexpr std::array<size_t, 4> kMaxCounts{52, 12, 0, 13};  // By kind.

  struct Parameters {
    Kind kind = Kind::kBinary;
    size_t count = 0;
    double step = 1;  // Must satisfy IsValidPrecision.
    // The one word, such as a marker of missing values, that a kind other than kBinary cannot represent.
    std::optional<uint64_t> escape_word;
    // The code that marks cells without data; the predictor treats it as the number 0.
    uint64_t fill_code = 0;
  };

  // `format` is an integer, binary32 or binary64.
  ValueMapping(ScalarFormat format, const Parameters& parameters);
  // Finds the parameters that suit `packed`, and writes its codes. `precision` is the declared one, or 0.
  static ValueMapping Analyze(ScalarFormat format, double precision, ByteView packed,
                              std::span<uint64_t> codes);
  void StoreCodes(std::span<const uint64_t> codes, uint8_t* packed) const;

  const Parameters& parameters() const { return parameters_; }
  // True if the distance between codes grows with their magnitude.
  bool is_logarithmic() const { return is_binary_ || parameters_.kind == Kind::kDigits; }

  // Values that are not finite, or whose products could overflow or underflow, are the number 0.
  double ToNumber(uint64_t code) const {
    const double number = ToUnlimitedNumber(code);
    return code != parameters_.fill_code && std::abs(number) < 1e100 && std::abs(number) > 1e-100 ? number
                                                                                                  : 0;
  }
  // The nearest code to a finite number.
  uint64_t ToCode(double number) const {
    const double magnitude = std::abs(number);
    if (is_binary_) {
      const uint64_t bits =
          format_.size == 4
              ? std::bit_cast<uint32_t>(static_cast<float>(std::min<double>(magnitude, FLT_MAX)))
              : std::bit_cast<uint64_t>(magnitude);
      return (bits + rounding_offset_) >> parameters_.count ^ -uint64_t{number < 0};
    }
    if (parameters_.kind == Kind::kDigits) {
      const size_t decade = FindDecade(magnitude);
      const int64_t ordinal = static_cast<int64_t>(decade) * 9 * first_digits_ + 1 - first_digits_ +
                              RoundMagnitude(magnitude / GetDecadeStep(decade));
      return std::max<int64_t>(ordinal, 0) ^ -uint64_t{number < 0};
    }
    const int64_t multiple = RoundMagnitude(magnitude * scale_);
    return number >= 0 ? multiple : format_.is_float() ? ~multiple : -multiple;
  }
  // The log2 of the distance between codes near `number`.
  float GetLogStep(double number) const {
    if (is_binary_) return static_cast<float>(std::max(GetExponent(number), minimum_exponent_)) + log_step_;
    if (parameters_.kind != Kind::kDigits) return log_step_;
    return ApproximateLog2(std::max(GetDecadeStep(FindDecade(std::abs(number))), 1e-110));
  }

 private:
  static constexpr uint64_t kEscapeCode = uint64_t{1} << 61;
  // Decade 0 starts at 10^kMinPower.
  static constexpr int kMinPower = -290;
  static constexpr size_t kDecadeCount = 580;
  static constexpr size_t kFirstDecadeIndex = 16;
  // Correctly rounded. The element at kFirstDecadeIndex is 10^kMinPower.
  static const std::array<double, kFirstDecadeIndex + kDecadeCount> kPowersOfTen;

  static int GetExponent(double number) {
    return static_cast<int>(std::bit_cast<uint64_t>(number) >> 52 & 0x7ff) - 1023;
  }
  static int64_t RoundMagnitude(double magnitude) {
    return static_cast<int64_t>(std::min(magnitude + 0.5, 0x1p62));
  }
  static size_t FindDecade(double magnitude) {
    const size_t decade =
        std::clamp<int>((GetExponent(magnitude) * 78913 >> 18) - kMinPower, 0, kDecadeCount - 2);
    return decade + (magnitude >= kPowersOfTen[kFirstDecadeIndex + decade + 1]);
  }
  double GetDecadeStep(size_t decade) const {
    return kPowersOfTen[kFirstDecadeIndex + decade - parameters_.count];
  }
  // Returns the significant digits and the decade of a nonzero ordinal.
  std::pair<int64_t, size_t> SplitOrdinal(uint64_t ordinal) const {
    const uint64_t decade_size = 9 * first_digits_;
    return {first_digits_ + (ordinal - 1) % decade_size,
            std::min<uint64_t>((ordinal - 1) / decade_size, kDecadeCount - 1)};
  }
  // Exact, except for kDigits.
  double ToUnlimitedNumber(uint64_t code) const {
    const bool is_negative = code >> 63 != 0;
    if (!format_.is_float()) return static_cast<double>(static_cast<int64_t>(code));
    const uint64_t magnitude = is_negative ? ~code : code;
    double number = 0;
    if (is_binary_) {
      const uint64_t bits = magnitude << parameters_.count;
      number =
          format_.size == 4 ? std::bit_cast<float>(static_cast<uint32_t>(bits)) : std::bit_cast<double>(bits);
    } else if (magnitude != 0 && magnitude != kEscapeCode) {
      number = static_cast<double>(static_cast<int64_t>(magnitude));
      if (parameters_.kind == Kind::kDigits) {
        const auto [digits, decade] = SplitOrdinal(magnitude);
        number = static_cast<double>(digits) * GetDecadeStep(decade);
      } else {
        number = parameters_.kind == Kind::kStep ? number * parameters_.step : number / scale_;
      }
      if (format_.size == 4) number = static_cast<float>(std::min<double>(number, FLT_MAX));
    }
    return is_negative ? -number : number;
  }
  uint64_t ToWord(uint64_t code) const;
  // For a kind other than kBinary. Chooses the escape word. Returns false if two words have no code.
  bool TryConvert(std::span<const uint64_t> words, std::span<uint64_t> codes);
  static ValueMapping AnalyzeFloats(ScalarFormat format, double precision, std::span<const uint64_t> words,
                                    std::span<uint64_t> codes);

  ScalarFormat format_;
  Parameters parameters_;
  bool is_binary_;
  int minimum_exponent_;
  uint64_t rounding_offset_;
  int64_t first_digits_ = 1;  // 10^count, for kDecimal and kDigits.
  double scale_ = 1;          // Codes per unit, unless the mapping is logarithmic.
  float log_step_;
};

}  // namespace metacomm
