// Converts runs of scalars between two formats, with specialized loops for the common pairs. Internal to
// datatype.
#pragma once

#include "datatype/abi.h"

namespace metacomm {

// The addresses of equally spaced values. Integers, because MPI allows absolute offsets from a null buffer.
struct StridedAddress {
  uintptr_t address;
  ptrdiff_t stride;

  uint8_t* GetPointer(size_t index) const { return reinterpret_cast<uint8_t*>(address + index * stride); }
};

class ScalarConverter {
 public:
  // `destination_size` includes the padding of x87 in memory, which is zeroed. Values must also fit
  // `declared_format`.
  ScalarConverter(ScalarFormat source_format, ScalarFormat declared_format, ScalarFormat destination_format,
                  size_t destination_size);
  // Copies blocks of `size` bytes.
  explicit ScalarConverter(size_t size);
  ScalarConverter() : ScalarConverter(1) {}

  ScalarFormat source_format() const { return source_format_; }
  ScalarFormat destination_format() const { return destination_format_; }
  size_t source_size() const { return source_size_; }
  size_t destination_size() const { return destination_size_; }
  bool is_copy() const { return is_copy_; }
  bool can_refuse() const { return check_ != nullptr; }
  bool operator==(const ScalarConverter&) const = default;

  // Requires can_refuse().
  bool CanConvert(StridedAddress source, size_t count) const { return check_(*this, source, count); }
  // Returns the format that cannot hold this value, if there is one.
  std::optional<ScalarFormat> FindRefusingFormat(const uint8_t* source) const;
  // Requires that no value is refused.
  void Convert(StridedAddress source, StridedAddress destination, size_t count) const {
    convert_(*this, source, destination, count);
  }

  using CheckFunction = bool (*)(const ScalarConverter&, StridedAddress, size_t);
  using ConvertFunction = void (*)(const ScalarConverter&, StridedAddress, StridedAddress, size_t);

 private:
  ScalarFormat source_format_, declared_format_, destination_format_;
  bool is_copy_ = false;
  size_t source_size_, destination_size_;
  CheckFunction check_ = nullptr;
  ConvertFunction convert_;
};

}  // namespace metacomm
