#include "datatype/conversion_plan.h"

#include <algorithm>
#include <cstring>

#include "base/byte_stream.h"
#include "datatype/scalar.h"

namespace metacomm {
namespace {

// Arrays of records are converted field by field, in blocks that stay in the level 1 cache.
constexpr size_t kBlockSize = size_t{12} << 10;

StridedAddress Displace(StridedAddress base, uintptr_t offset) {
  return {base.address + offset, base.stride};
}

VariableArray LoadDescriptor(const uint8_t* descriptor) {
  VariableArray array;
  std::memcpy(&array, descriptor, sizeof array);
  return array;
}

}  // namespace

void ScalarStep::ThrowRefusal(StridedAddress source, StridedAddress packed) const {
  for (size_t index = 0;; ++index) {
    const auto format = converter.FindRefusingFormat(source.GetPointer(index));
    if (!format) continue;
    std::string value;
    AppendScalarText(converter.source_format(), source.GetPointer(index), value);
    throw Refusal{packed.GetPointer(index), value, converter.source_format(), *format, memory_c_type};
  }
}

ScalarStep ScalarStep::Make(const Type& packed_scalar, const MemoryType& memory_scalar,
                            const Abi* declared_abi) {
  const Type& scalar = *memory_scalar.packed_type();
  const ScalarFormat packed_format = packed_scalar.format();
  const ScalarConverter converter =
      declared_abi == nullptr
          ? ScalarConverter(scalar.format(), packed_format, packed_format, packed_format.size)
          : ScalarConverter(packed_format, GetScalarFormat(scalar.c_type(), *declared_abi), scalar.format(),
                            memory_scalar.data_size() / scalar.component_count());
  // The C type appears only in refusals; without it, more neighbouring steps can merge.
  return {converter, converter.can_refuse() ? scalar.c_type() : CType::kByte};
}

bool ConversionPlan::Step::is_contiguous(ptrdiff_t next_offset) const {
  return !is_variable_array && static_cast<size_t>(next_offset) == count * memory_stride;
}

ConversionPlan::ConversionPlan(const Type& packed_type, const MemoryType& memory_type,
                               const Abi* declared_abi)
    : extent_(static_cast<ptrdiff_t>(memory_type.extent())), has_fixed_size_(memory_type.has_fixed_size()) {
  if (memory_type.data_size() == 0) return;
  const Type& packed = StripArray(packed_type);
  const auto make_body = [&](const Type& packed_part, const MemoryTypePtr& memory_part) {
    return std::make_shared<const ConversionPlan>(packed_part, *memory_part, declared_abi);
  };
  switch (memory_type.kind()) {
    case MemoryType::Kind::kScalar:
      AppendStep(
          {.scalars = ScalarStep::Make(packed, memory_type, declared_abi),
           .count = packed.component_count(),
           .packed_stride = packed.format().size,
           .memory_stride = static_cast<ptrdiff_t>(memory_type.data_size() / packed.component_count())});
      break;
    case MemoryType::Kind::kStrided:
      AppendRepetition(make_body(packed, memory_type.element()), 0, memory_type.element_count(),
                       memory_type.stride());
      break;
    case MemoryType::Kind::kIndexed: {
      const auto body = make_body(packed, memory_type.element());
      for (const MemoryBlock& block : memory_type.blocks()) {
        AppendRepetition(body, block.offset, block.count, memory_type.stride());
      }
      break;
    }
    case MemoryType::Kind::kStruct:
      for (size_t index = 0; index < memory_type.fields().size(); ++index) {
        const MemoryField& field = memory_type.fields()[index];
        const Type& packed_field =
            packed.kind() == Type::Kind::kScalar ? packed : *packed.fields()[index].type;
        AppendRepetition(make_body(packed_field, field.type), field.offset, 1, 0);
      }
      break;
    case MemoryType::Kind::kVariableArray:
      AppendStep({.body = make_body(*packed.element(), memory_type.element()), .is_variable_array = true});
      break;
  }
}

void ConversionPlan::AppendStep(Step step) {
  const uint64_t packed_size = packed_size_ + uint64_t{step.count} * step.packed_stride;
  if (packed_size > PTRDIFF_MAX) {
    throw Error(ErrorCode::kInvalidArgument,
                "a packed value of " + std::to_string(packed_size) + " bytes exceeds the address space");
  }
  packed_size_ = packed_size;
  can_refuse_ |= step.body ? step.body->can_refuse_ : step.scalars.converter.can_refuse();
  // A copy of adjacent bytes is one block, which can merge with any adjacent copy.
  const auto make_block = [](Step& copy, size_t size) {
    copy = {.scalars = {ScalarConverter(size)},
            .packed_stride = size,
            .memory_offset = copy.memory_offset,
            .memory_stride = static_cast<ptrdiff_t>(size)};
  };
  const auto is_block = [](const Step& candidate) {
    return !candidate.body && candidate.scalars.converter.is_copy() &&
           (candidate.count == 1 ||
            candidate.memory_stride == static_cast<ptrdiff_t>(candidate.packed_stride));
  };
  if (is_block(step)) make_block(step, step.count * step.packed_stride);
  if (!steps_.empty() && !step.body && !steps_.back().body) {
    Step& last = steps_.back();
    if (last.is_contiguous(step.memory_offset - last.memory_offset)) {
      if (is_block(last) && is_block(step))
        return make_block(last, last.count * last.packed_stride + step.packed_stride);
      if (last.scalars == step.scalars && (step.count == 1 || last.memory_stride == step.memory_stride)) {
        last.count += step.count;
        return;
      }
    }
  }
  steps_.push_back(std::move(step));
}

void ConversionPlan::AppendRepetition(const std::shared_ptr<const ConversionPlan>& body, int64_t offset,
                                      uint64_t count, int64_t stride) {
  constexpr size_t kMaxInlinedStepCount = 8;
  if (count == 0 || body->steps_.empty()) return;
  const auto memory_offset = static_cast<ptrdiff_t>(offset);
  const auto memory_stride = static_cast<ptrdiff_t>(stride);
  if (count == 1 && body->steps_.size() <= kMaxInlinedStepCount) {
    for (Step step : body->steps_) {
      step.memory_offset += memory_offset;
      AppendStep(std::move(step));
    }
    return;
  }
  Step step = body->steps_[0];
  if (body->steps_.size() == 1 && !step.body && (step.count == 1 || step.is_contiguous(memory_stride))) {
    if (step.count == 1) step.memory_stride = memory_stride;
    step.count *= count;
    step.memory_offset += memory_offset;
    return AppendStep(std::move(step));
  }
  AppendStep({.body = body,
              .count = static_cast<size_t>(count),
              .packed_stride = body->packed_size_,
              .memory_offset = memory_offset,
              .memory_stride = memory_stride});
}

bool ConversionPlan::is_identity() const {
  return steps_.size() == 1 && !steps_[0].body && steps_[0].scalars.converter.is_copy() &&
         steps_[0].count == 1 && steps_[0].memory_offset == 0 && static_cast<size_t>(extent_) == packed_size_;
}

uint64_t ConversionPlan::MeasureMemory(const void* memory, size_t count) const {
  return MeasureValues({reinterpret_cast<uintptr_t>(memory), extent_}, count);
}

uint64_t ConversionPlan::MeasureValues(StridedAddress memory, size_t count) const {
  uint64_t size = 0;
  if (has_fixed_size_) {
    if (__builtin_mul_overflow(packed_size_, count, &size) || size > kMaxPackedSize) {
      throw Error(ErrorCode::kInvalidArgument,
                  std::to_string(count) + " values exceed the maximum packed size");
    }
    return size;
  }
  for (size_t index = 0; index < count; ++index) {
    for (const Step& step : steps_) {
      const uint8_t* const part = Displace(memory, step.memory_offset).GetPointer(index);
      if (step.is_variable_array) {
        const VariableArray array = LoadDescriptor(part);
        if (uint64_t{array.length} >> 32 != 0 || (array.data == nullptr && array.length != 0)) {
          throw Error(ErrorCode::kInvalidArgument,
                      "a variable-length array has length " + std::to_string(array.length) +
                          (array.data == nullptr ? " and null data" : "; the maximum is 4294967295"));
        }
        size += kArrayLengthSize + step.body->MeasureMemory(array.data, array.length);
      } else if (step.body) {
        size += step.body->MeasureValues({reinterpret_cast<uintptr_t>(part), step.memory_stride}, step.count);
      } else {
        size += step.count * step.packed_stride;
      }
    }
  }
  return size;
}

inline void ConversionPlan::RunStep(const Step& step, Pass pass, StridedAddress packed, StridedAddress memory,
                                    size_t count) {
  if (step.body) return step.body->RunFixed(pass, packed, memory, count);
  step.scalars.Run(pass, packed, memory, count);
}

void ConversionPlan::RunFixed(Pass pass, StridedAddress packed, StridedAddress memory, size_t count) const {
  if (count == 0 || steps_.empty() || (pass == Pass::kCheck && !can_refuse_)) return;
  if (count == 1) {
    for (const Step& step : steps_) {
      RunStep(step, pass, {packed.address, static_cast<ptrdiff_t>(step.packed_stride)},
              {memory.address + step.memory_offset, step.memory_stride}, step.count);
      packed.address += step.count * step.packed_stride;
    }
    return;
  }
  if (const Step& step = steps_[0]; steps_.size() == 1 && step.is_contiguous(memory.stride) &&
                                    static_cast<size_t>(packed.stride) == packed_size_) {
    return RunStep(step, pass, {packed.address, static_cast<ptrdiff_t>(step.packed_stride)},
                   {memory.address + step.memory_offset, step.memory_stride}, count * step.count);
  }
  const size_t block_length = kBlockSize / std::max<size_t>(packed.stride, std::abs(memory.stride)) + 1;
  for (size_t first = 0; first < count; first += block_length) {
    const size_t length = std::min(block_length, count - first);
    StridedAddress step_packed = Displace(packed, first * packed.stride);
    for (const Step& step : steps_) {
      const StridedAddress step_memory = Displace(memory, first * memory.stride + step.memory_offset);
      // The inner loop runs over the longer of the two dimensions, unless the step is long enough for
      // vectors.
      if (step.count < std::min<size_t>(length, 16)) {
        for (size_t index = 0; index < step.count; ++index) {
          RunStep(step, pass, Displace(step_packed, index * step.packed_stride),
                  Displace(step_memory, index * step.memory_stride), length);
        }
      } else {
        for (size_t index = 0; index < length; ++index) {
          RunStep(step, pass,
                  {step_packed.address + index * packed.stride, static_cast<ptrdiff_t>(step.packed_stride)},
                  {step_memory.address + index * memory.stride, step.memory_stride}, step.count);
        }
      }
      step_packed.address += step.count * step.packed_stride;
    }
  }
}

uintptr_t ConversionPlan::RunVariableArray(Pass pass, uintptr_t packed, uint8_t* descriptor,
                                           Arena* arena) const {
  auto* const packed_length = reinterpret_cast<uint8_t*>(packed);
  VariableArray array{};
  if (pass == Pass::kPack) {
    array = LoadDescriptor(descriptor);
    StoreBigEndian(packed_length, static_cast<uint32_t>(array.length));
  } else {
    array.length = LoadBigEndian<uint32_t>(packed_length);
    if (array.length > static_cast<size_t>(PTRDIFF_MAX / extent_)) {
      throw Error(ErrorCode::kConversion, "a variable-length array of " + std::to_string(array.length) +
                                              " elements exceeds the address space");
    }
  }
  if (pass == Pass::kUnpack) {
    if (array.length != 0) array.data = arena->Allocate(array.length * extent_);
    std::memcpy(descriptor, &array, sizeof array);
  }
  return RunValues(pass, packed + kArrayLengthSize, {reinterpret_cast<uintptr_t>(array.data), extent_},
                   array.length, arena);
}

uintptr_t ConversionPlan::RunValues(Pass pass, uintptr_t packed, StridedAddress memory, size_t count,
                                    Arena* arena) const {
  if (has_fixed_size_) {
    RunFixed(pass, {packed, static_cast<ptrdiff_t>(packed_size_)}, memory, count);
    return packed + count * packed_size_;
  }
  for (size_t index = 0; index < count; ++index) {
    for (const Step& step : steps_) {
      const StridedAddress part{memory.address + index * memory.stride + step.memory_offset,
                                step.memory_stride};
      if (step.is_variable_array) {
        packed = step.body->RunVariableArray(pass, packed, part.GetPointer(0), arena);
      } else if (step.body) {
        packed = step.body->RunValues(pass, packed, part, step.count, arena);
      } else {
        step.scalars.Run(pass, {packed, static_cast<ptrdiff_t>(step.packed_stride)}, part, step.count);
        packed += step.count * step.packed_stride;
      }
    }
  }
  return packed;
}

void ConversionPlan::Run(Pass pass, const uint8_t* packed, const void* memory, size_t count,
                         Arena* arena) const {
  RunValues(pass, reinterpret_cast<uintptr_t>(packed), {reinterpret_cast<uintptr_t>(memory), extent_}, count,
            arena);
}

}  // namespace metacomm
