// Maps the packed values of one array to integer codes, in order and without loss, and codes to numbers.
#pragma once

#include <cmath>
#include <span>

#include "base/bytes.h"
#include "codec/array/numerics.h"
#include "datatype/abi.h"

namespace metacomm {

// Words of up to 8 bytes.
uint64_t LoadWord(const uint8_t* source, size_t size, ByteOrder byte_order);
void StoreWord(uint64_t word, size_t size, ByteOrder byte_order, uint8_t* destination);

// Codes are two's complement. A float's code is its magnitude bits, complemented if it is negative.
class ValueMapping {
 public:
  static constexpr size_t kMaxDecimalCount = 12;
  static constexpr size_t kMaxZeroBitCount = 52;

  struct Parameters {
    size_t zero_bit_count =
        0;  // Floats: the low bits that are zero in every value, and are left out of the codes.
    // Floats: if nonzero, every value is an integer divided by 10^(decimal_mode - 1), and that integer is its
    // code.
    size_t decimal_mode = 0;
    uint64_t fill_code =
        0;  // The code that marks cells without data; the predictor treats it as the number 0.
  };

  // `format` is an integer, binary32 or binary64.
  ValueMapping(ScalarFormat format, const Parameters& parameters);
  // Finds the parameters that suit `packed`, and writes its codes.
  static ValueMapping Analyze(ScalarFormat format, ByteView packed, std::span<uint64_t> codes);
  void StoreCodes(std::span<const uint64_t> codes, uint8_t* packed) const;

  const Parameters& parameters() const { return parameters_; }
  // True if the distance between codes grows with their magnitude.
  bool is_logarithmic() const { return is_logarithmic_; }

  // Values that are not finite, or whose products could overflow or underflow, are the number 0.
  double ToNumber(uint64_t code) const {
    const double number = ToExactNumber(code);
    return code != parameters_.fill_code && std::abs(number) < 1e100 && std::abs(number) > 1e-100 ? number
                                                                                                  : 0;
  }
  // The nearest code to a number of magnitude below 1e100.
  uint64_t ToCode(double number) const {
    if (!is_logarithmic_) {
      const auto magnitude = static_cast<int64_t>(std::min(std::abs(number) * decimal_scale_ + 0.5, 0x1p62));
      return number >= 0 ? magnitude : format_.is_float() ? ~magnitude : -magnitude;
    }
    const double magnitude = std::abs(number);
    const uint64_t bits =
        format_.size == 4 ? std::bit_cast<uint32_t>(static_cast<float>(std::min<double>(magnitude, FLT_MAX)))
                          : std::bit_cast<uint64_t>(magnitude);
    return (bits + rounding_offset_) >> parameters_.zero_bit_count ^ -uint64_t{number < 0};
  }
  // The log2 of the distance between codes near `number`.
  float GetLogStep(double number) const {
    if (!is_logarithmic_) return log_step_;
    const int exponent = static_cast<int>(std::bit_cast<uint64_t>(number) >> 52 & 0x7ff) - 1023;
    return static_cast<float>(std::max(exponent, minimum_exponent_)) + log_step_;
  }

 private:
  double ToExactNumber(uint64_t code) const {
    const bool is_negative = code >> 63 != 0;
    if (!format_.is_float()) return static_cast<double>(static_cast<int64_t>(code));
    const uint64_t magnitude = is_negative ? ~code : code;
    double number = 0;
    if (is_logarithmic_) {
      const uint64_t bits = magnitude << parameters_.zero_bit_count;
      number =
          format_.size == 4 ? std::bit_cast<float>(static_cast<uint32_t>(bits)) : std::bit_cast<double>(bits);
    } else {
      number = static_cast<double>(static_cast<int64_t>(magnitude)) / decimal_scale_;
      if (format_.size == 4) number = static_cast<float>(number);
    }
    return is_negative ? -number : number;
  }
  uint64_t ToWord(uint64_t code) const;
  // Returns false if a word has no code.
  bool TryConvertToDecimal(std::span<const uint64_t> words, std::span<uint64_t> codes) const;

  ScalarFormat format_;
  Parameters parameters_;
  bool is_logarithmic_;
  int minimum_exponent_;
  uint64_t rounding_offset_;
  double decimal_scale_ = 1;
  float log_step_;
};

}  // namespace metacomm
