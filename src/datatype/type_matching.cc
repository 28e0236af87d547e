#include "datatype/type_matching.h"

#include <algorithm>

namespace metacomm {

bool HaveMatchingScalars(const Type& source, const Type& destination) {
  const ScalarFormat left = source.format();
  const ScalarFormat right = destination.format();
  if (left.is_byte() || right.is_byte()) {
    return left.size == right.size && left.encoding != Encoding::kBool && right.encoding != Encoding::kBool;
  }
  return left.is_integer() == right.is_integer() && left.is_float() == right.is_float() &&
         source.component_count() == destination.component_count();
}

namespace {

uint64_t GetRepeatCount(const Type& type) {
  return type.kind() == Type::Kind::kArray ? type.element_count() : 1;
}

// Returns whether `predicate` holds for each scalar type that has values in `type`, which has a fixed size.
template <typename Predicate>
bool HoldsForAllScalars(const Type& type, const Predicate& predicate) {
  if (type.size() == 0) return true;
  if (type.kind() == Type::Kind::kScalar) return predicate(type);
  if (type.element()) return HoldsForAllScalars(*type.element(), predicate);
  return std::ranges::all_of(type.fields(),
                             [&](const Field& field) { return HoldsForAllScalars(*field.type, predicate); });
}

bool HasNames(const Type& type) {
  return std::ranges::any_of(type.fields(), [](const Field& field) { return !field.name.empty(); });
}

// Walks a memory type recursively while it takes runs of equal scalars from the source, whose position is a
// stack.
class FlattenedConversion {
 public:
  FlattenedConversion(Pass pass, const Type& source_type, ByteView packed, const MemoryType& memory_type,
                      const Abi& declared_abi)
      : pass_(pass),
        source_type_(source_type),
        memory_type_(memory_type),
        declared_abi_(declared_abi),
        packed_(packed) {
    EnterType(source_type, packed.size() / source_type.size());
  }

  uint64_t scalar_count() const { return scalar_count_; }

  void FillMemory(const MemoryType& type, StridedAddress memory, uint64_t count) {
    if (type.data_size() == 0) return;
    if (type.kind() == MemoryType::Kind::kScalar) return FillScalars(type, memory, count);
    const auto stride = static_cast<ptrdiff_t>(type.stride());
    for (; count > 0 && !packed_.empty(); --count, memory.address += memory.stride) {
      if (type.kind() == MemoryType::Kind::kStrided)
        FillMemory(*type.element(), {memory.address, stride}, type.element_count());
      for (const MemoryBlock& block : type.blocks()) {
        FillMemory(*type.element(), {memory.address + static_cast<uintptr_t>(block.offset), stride},
                   block.count);
      }
      for (const MemoryField& field : type.fields()) {
        FillMemory(*field.type, {memory.address + static_cast<uintptr_t>(field.offset), 0}, 1);
      }
    }
  }

 private:
  // `count` remaining values of a scalar or record type.
  struct Frame {
    const Type* type;
    uint64_t count;
    size_t field_index = 0;
  };

  void EnterType(const Type& type, uint64_t count) {
    if (type.size() != 0) stack_.push_back({&StripArray(type), count * GetRepeatCount(type)});
  }

  // Requires remaining packed bytes.
  Frame& FindScalars() {
    while (true) {
      Frame& frame = stack_.back();
      if (frame.count == 0) {
        stack_.pop_back();
      } else if (frame.type->kind() == Type::Kind::kScalar) {
        return frame;
      } else if (frame.field_index < frame.type->fields().size()) {
        EnterType(*frame.type->fields()[frame.field_index++].type, 1);
      } else {
        frame = {frame.type, frame.count - 1};
      }
    }
  }

  void FillScalars(const MemoryType& type, StridedAddress memory, uint64_t count) {
    while (count > 0 && !packed_.empty()) {
      Frame& run = FindScalars();
      const Type& scalar = *run.type;
      if (!HaveMatchingScalars(scalar, *type.packed_type()))
        ThrowTypeMismatch(source_type_, *memory_type_.packed_type());
      const size_t length = std::min(count, run.count);
      const ScalarStep step = ScalarStep::Make(scalar, type, &declared_abi_);
      for (size_t component = 0; component < scalar.component_count(); ++component) {
        const auto address = reinterpret_cast<uintptr_t>(packed_.data() + component * scalar.format().size);
        step.Run(pass_, {address, static_cast<ptrdiff_t>(scalar.size())},
                 {memory.address + component * step.converter.destination_size(), memory.stride}, length);
      }
      packed_ = packed_.subspan(length * scalar.size());
      memory.address += length * memory.stride;
      count -= length;
      run.count -= length;
      scalar_count_ += length;
    }
  }

  Pass pass_;
  const Type& source_type_;
  const MemoryType& memory_type_;
  const Abi& declared_abi_;
  ByteView packed_;
  std::vector<Frame> stack_;
  uint64_t scalar_count_ = 0;
};

}  // namespace

bool HaveSameStructure(const Type& source, const Type& destination) {
  const Type& left = StripArray(source);
  const Type& right = StripArray(destination);
  if (GetRepeatCount(source) != GetRepeatCount(destination) || left.kind() != right.kind()) return false;
  if (left.kind() == Type::Kind::kScalar) return HaveMatchingScalars(left, right);
  if (left.element()) return HaveSameStructure(*left.element(), *right.element());
  return std::ranges::equal(left.fields(), right.fields(), [](const Field& first, const Field& second) {
    return HaveSameStructure(*first.type, *second.type);
  });
}

bool HaveMatchingNames(const Type& source, const Type& destination) {
  const Type& left = StripArray(source);
  const Type& right = StripArray(destination);
  if (left.element() && right.element()) return HaveMatchingNames(*left.element(), *right.element());
  const bool compares_names = HasNames(left) && HasNames(right);
  if (left.fields().size() != right.fields().size()) return !compares_names;
  return std::ranges::equal(left.fields(), right.fields(), [&](const Field& first, const Field& second) {
    return (!compares_names || first.name == second.name) && HaveMatchingNames(*first.type, *second.type);
  });
}

const Type* FindUniformScalar(const Type& source, const Type& destination) {
  if (!source.has_fixed_size() || !destination.has_fixed_size()) return nullptr;
  const Type* uniform = nullptr;
  const auto is_uniform = [&](const Type& scalar) {
    if (uniform == nullptr) uniform = &scalar;
    return scalar.id() == uniform->id();
  };
  if (!HoldsForAllScalars(source, is_uniform) || uniform == nullptr) return nullptr;
  return HoldsForAllScalars(destination,
                            [&](const Type& scalar) { return HaveMatchingScalars(*uniform, scalar); })
             ? uniform
             : nullptr;
}

void ThrowTypeMismatch(const Type& source, const Type& destination) {
  throw Error(ErrorCode::kInvalidArgument, "type mismatch: source type " + DescribeType(source) +
                                               " does not match destination type " +
                                               DescribeType(destination));
}

uint64_t RunFlattened(Pass pass, const Type& source_type, ByteView packed, const MemoryType& memory_type,
                      void* destination, size_t capacity, const Abi& declared_abi) {
  FlattenedConversion conversion(pass, source_type, packed, memory_type, declared_abi);
  conversion.FillMemory(
      memory_type, {reinterpret_cast<uintptr_t>(destination), static_cast<ptrdiff_t>(memory_type.extent())},
      capacity);
  return conversion.scalar_count();
}

}  // namespace metacomm
