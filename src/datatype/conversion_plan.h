// The loops that convert between one packed type and one memory type. Internal to datatype.
#pragma once

#include "datatype/packing.h"
#include "datatype/scalar_converter.h"

namespace metacomm {

// Thrown by the passes below; Packer and Unpacker add the field path and throw kConversion.
struct Refusal {
  const uint8_t* packed;  // The scalar's position in the packed bytes.
  std::string value;
  ScalarFormat source_format, destination_format;
  CType memory_c_type;
};

enum class Pass : uint8_t {
  kPack,    // Checks and writes the packed bytes.
  kCheck,   // Reads the packed bytes only.
  kUnpack,  // Writes the memory; requires a successful kCheck.
};

// Converts components of one scalar type in one direction.
struct ScalarStep {
  ScalarConverter converter;
  CType memory_c_type = CType::kByte;

  // `declared_abi` is null for packing.
  static ScalarStep Make(const Type& packed_scalar, const MemoryType& memory_scalar, const Abi* declared_abi);
  void Run(Pass pass, StridedAddress packed, StridedAddress memory, size_t count) const {
    const StridedAddress source = pass == Pass::kPack ? memory : packed;
    if (pass != Pass::kUnpack && converter.can_refuse() && !converter.CanConvert(source, count))
      ThrowRefusal(source, packed);
    if (pass != Pass::kCheck) converter.Convert(source, pass == Pass::kPack ? packed : memory, count);
  }
  [[noreturn]] void ThrowRefusal(StridedAddress source, StridedAddress packed) const;
  bool operator==(const ScalarStep&) const = default;
};

// The element of an array, or the type itself.
inline const Type& StripArray(const Type& type) {
  return type.kind() == Type::Kind::kArray ? *type.element() : type;
}

class ConversionPlan {
 public:
  // Apart from array lengths, `packed_type` must have the structure of `memory_type`, or be one scalar type
  // that stands for all of its scalars. `declared_abi` is null for packing.
  ConversionPlan(const Type& packed_type, const MemoryType& memory_type, const Abi* declared_abi);

  bool is_identity() const;
  bool needs_check() const { return can_refuse_ || !has_fixed_size_; }
  // The packed size of one value, if it is fixed.
  size_t packed_size() const { return packed_size_; }
  // The packed size of `count` values in memory. Throws kInvalidArgument for an invalid variable-length
  // array.
  uint64_t MeasureMemory(const void* memory, size_t count) const;
  // `packed` must have the size of `count` values. `arena` is needed to unpack variable-length arrays.
  void Run(Pass pass, const uint8_t* packed, const void* memory, size_t count, Arena* arena = nullptr) const;

 private:
  // `count` scalar components or runs of `body`, or one variable-length array of runs of `body`.
  struct Step {
    ScalarStep scalars;
    std::shared_ptr<const ConversionPlan> body;
    bool is_variable_array = false;
    size_t count = 1;
    size_t packed_stride = 0;
    ptrdiff_t memory_offset = 0;
    ptrdiff_t memory_stride = 0;

    bool is_contiguous(ptrdiff_t next_offset) const;
  };

  void AppendStep(Step step);
  void AppendRepetition(const std::shared_ptr<const ConversionPlan>& body, int64_t offset, uint64_t count,
                        int64_t stride);
  uint64_t MeasureValues(StridedAddress memory, size_t count) const;
  static void RunStep(const Step& step, Pass pass, StridedAddress packed, StridedAddress memory,
                      size_t count);
  void RunFixed(Pass pass, StridedAddress packed, StridedAddress memory, size_t count) const;
  // These two return the end of the packed values.
  uintptr_t RunValues(Pass pass, uintptr_t packed, StridedAddress memory, size_t count, Arena* arena) const;
  uintptr_t RunVariableArray(Pass pass, uintptr_t packed, uint8_t* descriptor, Arena* arena) const;

  std::vector<Step> steps_;
  ptrdiff_t extent_;
  size_t packed_size_ = 0;
  bool has_fixed_size_;
  bool can_refuse_ = false;
};

}  // namespace metacomm
