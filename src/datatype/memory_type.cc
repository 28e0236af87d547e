#include "datatype/memory_type.h"

#include <algorithm>

namespace metacomm {
namespace {

[[noreturn]] void ThrowInvalidLayout(const std::string& reason) {
  throw Error(ErrorCode::kInvalidArgument, "invalid type: " + reason);
}

// Returns base + count * stride. The limit keeps the difference of any two results within int64_t.
int64_t ComputeOffset(int64_t base, uint64_t count, int64_t stride) {
  constexpr int64_t kMaxOffset = int64_t{1} << 61;
  int64_t offset = 0;
  if (__builtin_mul_overflow(count, stride, &offset) || __builtin_add_overflow(base, offset, &offset) ||
      offset > kMaxOffset || offset < -kMaxOffset) {
    ThrowInvalidLayout("an offset or size exceeds 2^61 bytes");
  }
  return offset;
}

const MemoryType& RequireType(const MemoryTypePtr& type) {
  if (!type) ThrowInvalidLayout("a component type is null");
  return *type;
}

// The alignment inside a struct, which on i686 is smaller than alignof.
template <typename T>
size_t GetMemberAlignment() {
  struct Probe {
    char first;
    T second;
  };
  return offsetof(Probe, second);
}

TypePtr ReplaceFormats(const Type& type, const Abi& abi) {
  switch (type.kind()) {
    case Type::Kind::kScalar:
      return Type::MakeScalar(type.c_type(), abi);
    case Type::Kind::kArray:
      return Type::MakeArray(ReplaceFormats(*type.element(), abi), type.shape());
    case Type::Kind::kVariableArray:
      return Type::MakeVariableArray(ReplaceFormats(*type.element(), abi));
    case Type::Kind::kRecord:
      break;
  }
  std::vector<Field> fields = type.fields();
  for (Field& field : fields) field.type = ReplaceFormats(*field.type, abi);
  return Type::MakeRecord(std::move(fields));
}

void CheckRecordFields(uint64_t record_size, const std::vector<MemoryField>& fields) {
  std::vector<std::pair<int64_t, const MemoryField*>> starts;
  for (const MemoryField& field : fields) {
    if (RequireType(field.type).true_extent() == 0) continue;
    starts.emplace_back(ComputeOffset(field.offset, 1, field.type->true_lower_bound()), &field);
  }
  std::ranges::sort(starts);
  int64_t end = 0;
  const MemoryField* previous = nullptr;
  for (const auto& [start, field] : starts) {
    if (previous != nullptr && start < end) {
      ThrowInvalidLayout("fields '" + previous->name + "' and '" + field->name + "' overlap");
    }
    end = ComputeOffset(start, 1, field->type->true_extent());
    if (start < 0 || static_cast<uint64_t>(end) > record_size) {
      ThrowInvalidLayout("field '" + field->name + "' occupies bytes " + std::to_string(start) + " to " +
                         std::to_string(end - 1) + " of a record of " + std::to_string(record_size) +
                         " bytes");
    }
    previous = field;
  }
}

}  // namespace

void MemoryType::AddPart(const MemoryType& part, int64_t offset, uint64_t count, int64_t stride) {
  depth_ = std::max(depth_, part.depth_ + 1);
  // Each dimension of an array is a level here, but not in its packed type.
  if (depth_ > kMaxTypeDepth + kMaxDimensionCount)
    ThrowInvalidLayout("nesting exceeds " + std::to_string(kMaxTypeDepth) + " levels");
  if (count == 0) return;
  const int64_t last_offset = ComputeOffset(offset, count - 1, stride);
  const auto extend = [&](Bounds& bounds, const Bounds& part_bounds, bool is_first) {
    const int64_t lower = ComputeOffset(std::min(offset, last_offset), 1, part_bounds.lower);
    const int64_t upper = ComputeOffset(std::max(offset, last_offset), 1, part_bounds.upper);
    bounds = is_first ? Bounds{lower, upper}
                      : Bounds{std::min(bounds.lower, lower), std::max(bounds.upper, upper)};
  };
  // Explicit bounds take precedence over those derived from data.
  if (part.has_bounds_ && (part.is_resized_ || !is_resized_)) {
    extend(bounds_, part.bounds_, !has_bounds_ || part.is_resized_ != is_resized_);
    has_bounds_ = true;
    is_resized_ = part.is_resized_;
  }
  if (part.data_size_ == 0) return;
  extend(true_bounds_, part.true_bounds_, data_size_ == 0);
  alignment_ = std::max(alignment_, part.alignment_);
  data_size_ = ComputeOffset(static_cast<int64_t>(data_size_), count, static_cast<int64_t>(part.data_size_));
  if (data_size_ > PTRDIFF_MAX) ThrowInvalidLayout("its size exceeds the address space");
}

MemoryTypePtr MemoryType::MakeScalar(CType c_type, const Abi& layout_abi) {
  MemoryType type(Kind::kScalar);
  type.packed_type_ = Type::MakeScalar(c_type, layout_abi);
  const ScalarFormat format = type.packed_type_->format();
  const size_t size = format.encoding != Encoding::kX87 ? format.size
                      : layout_abi.pointer_size == 4    ? 12
                                                        : 16;
  type.data_size_ = size * GetComponentCount(c_type);
  type.bounds_ = type.true_bounds_ = {0, static_cast<int64_t>(type.data_size_)};
  type.has_bounds_ = true;
  type.alignment_ =
      size > 8 ? GetMemberAlignment<long double>() : std::min(size, GetMemberAlignment<double>());
  return std::make_shared<const MemoryType>(std::move(type));
}

MemoryTypePtr MemoryType::MakeArray(const MemoryTypePtr& element, std::vector<uint64_t> shape) {
  if (shape.empty()) ThrowInvalidLayout("an array needs a shape");
  MemoryTypePtr type = element;
  for (; !shape.empty(); shape.pop_back()) type = MakeStrided(type, shape.back(), RequireType(type).extent());
  return type;
}

MemoryTypePtr MemoryType::MakeStrided(MemoryTypePtr element, uint64_t count, int64_t stride) {
  MemoryType type(Kind::kStrided);
  type.AddPart(RequireType(element), 0, count, stride);
  type.packed_type_ = Type::MakeArray(element->packed_type_, {count});
  type.element_ = std::move(element);
  type.element_count_ = count;
  type.stride_ = stride;
  return std::make_shared<const MemoryType>(std::move(type));
}

MemoryTypePtr MemoryType::MakeIndexed(MemoryTypePtr element, std::vector<MemoryBlock> blocks) {
  MemoryType type(Kind::kIndexed);
  type.stride_ = RequireType(element).extent();
  type.AddPart(*element, 0, 0, 0);
  for (const MemoryBlock& block : blocks) {
    type.AddPart(*element, block.offset, block.count, type.stride_);
    type.element_count_ = ComputeOffset(static_cast<int64_t>(type.element_count_), block.count, 1);
  }
  type.packed_type_ = type.element_count_ == 1
                          ? element->packed_type_
                          : Type::MakeArray(element->packed_type_, {type.element_count_});
  type.element_ = std::move(element);
  type.blocks_ = std::move(blocks);
  return std::make_shared<const MemoryType>(std::move(type));
}

MemoryTypePtr MemoryType::MakeStruct(std::vector<MemoryField> fields) {
  MemoryType type(Kind::kStruct);
  std::vector<Field> packed_fields;
  for (const MemoryField& field : fields) {
    type.AddPart(RequireType(field.type), field.offset, 1, 0);
    packed_fields.push_back(
        {field.name, field.type->packed_type_, field.units, field.precision, {}, field.attributes});
  }
  if (!type.is_resized_) {
    const auto alignment = static_cast<int64_t>(type.alignment_);
    type.bounds_.upper += (alignment - type.extent() % alignment) % alignment;
  }
  type.packed_type_ = Type::MakeRecord(std::move(packed_fields));
  type.fields_ = std::move(fields);
  return std::make_shared<const MemoryType>(std::move(type));
}

MemoryTypePtr MemoryType::MakeRecord(uint64_t record_size, std::vector<MemoryField> fields) {
  CheckRecordFields(record_size, fields);
  MemoryType type = *MakeStruct(std::move(fields));
  type.bounds_ = {0, ComputeOffset(0, record_size, 1)};
  type.has_bounds_ = true;
  type.is_resized_ = false;
  return std::make_shared<const MemoryType>(std::move(type));
}

MemoryTypePtr MemoryType::MakeResized(const MemoryTypePtr& type, int64_t lower_bound, int64_t extent) {
  MemoryType resized = RequireType(type);
  resized.bounds_ = {ComputeOffset(lower_bound, 0, 0), ComputeOffset(lower_bound, 1, extent)};
  resized.has_bounds_ = resized.is_resized_ = true;
  return std::make_shared<const MemoryType>(std::move(resized));
}

MemoryTypePtr MemoryType::MakeVariableArray(MemoryTypePtr element) {
  MemoryType type(Kind::kVariableArray);
  type.AddPart(RequireType(element), 0, 0, 0);
  if (element->true_bounds_.lower < 0 || element->true_bounds_.upper > element->extent()) {
    ThrowInvalidLayout("the element of a variable-length array has data outside its extent");
  }
  type.packed_type_ = Type::MakeVariableArray(element->packed_type_);
  type.data_size_ = sizeof(VariableArray);
  type.bounds_ = type.true_bounds_ = {0, sizeof(VariableArray)};
  type.has_bounds_ = true;
  type.alignment_ = alignof(VariableArray);
  type.element_ = std::move(element);
  return std::make_shared<const MemoryType>(std::move(type));
}

TypePtr MemoryType::MakePackedType(const Abi& declared_abi) const {
  return ReplaceFormats(*packed_type_, declared_abi);
}

}  // namespace metacomm
