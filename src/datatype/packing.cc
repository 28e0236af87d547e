#include "datatype/packing.h"

#include <algorithm>

#include "datatype/packed_value.h"
#include "datatype/type_matching.h"

namespace metacomm {
namespace {

std::string DescribeScalar(CType c_type, ScalarFormat format) {
  return std::string(GetCTypeName(c_type)) + " (" + GetFormatName(format) + ")";
}

// The expansion of an extreme long double has thousands of digits.
std::string AbbreviateNumber(std::string text) {
  constexpr size_t kMaxDigitCount = 120;
  const size_t digit_count = std::min(text.find('e'), text.size());
  if (digit_count > kMaxDigitCount) text.replace(kMaxDigitCount, digit_count - kMaxDigitCount, "...");
  return text;
}

// `packed` holds one or more values of `type`.
[[noreturn]] void ThrowConversionError(const Refusal& refusal, const Type& type, ByteView packed) {
  uint64_t offset = refusal.packed - packed.data();
  const bool has_several_values = MeasureValue(type, packed) < packed.size();
  size_t index = 0;
  for (size_t size = 0; offset >= (size = MeasureValue(type, packed)); offset -= size, ++index)
    packed = packed.subspan(size);
  auto [path, scalar] = LocateOffset(type, packed, offset);
  if (has_several_values) {
    path = "[" + std::to_string(index) + (path.empty() || path[0] == '[' ? "]" : "].") + path;
  }
  const std::string prefix = path.empty() ? "" : (path[0] == '[' ? "element " : "field ") + path + ": ";
  throw Error(ErrorCode::kConversion, prefix + "value " + AbbreviateNumber(refusal.value) + " of type " +
                                          DescribeScalar(scalar->c_type(), refusal.source_format) +
                                          " cannot be represented exactly as " +
                                          DescribeScalar(refusal.memory_c_type, refusal.destination_format));
}

[[noreturn]] void ThrowSizeMismatch(const Type& type, size_t packed_size) {
  throw Error(ErrorCode::kProtocol, "malformed packed data: " + std::to_string(packed_size) +
                                        " bytes are not the expected number of values of type " +
                                        DescribeType(type));
}

void CheckPackedSize(const Type& type, ByteView packed, size_t count) {
  uint64_t size = 0;
  if (type.has_fixed_size()) {
    if (__builtin_mul_overflow(type.size(), count, &size)) ThrowSizeMismatch(type, packed.size());
  } else {
    for (; count > 0; --count) size += MeasureValue(type, packed.subspan(size));
  }
  if (size != packed.size()) ThrowSizeMismatch(type, packed.size());
}

void RunPack(const ConversionPlan& plan, const Type& type, const void* source, size_t count,
             ByteView output) {
  try {
    plan.Run(Pass::kPack, output.data(), source, count);
  } catch (const Refusal& refusal) {
    ThrowConversionError(refusal, type, output);
  }
}

void RunUnpack(const ConversionPlan& plan, const Type& type, ByteView packed, void* destination, size_t count,
               Arena* arena) {
  try {
    if (plan.needs_check()) plan.Run(Pass::kCheck, packed.data(), destination, count);
  } catch (const Refusal& refusal) {
    ThrowConversionError(refusal, type, packed);
  }
  plan.Run(Pass::kUnpack, packed.data(), destination, count, arena);
}

}  // namespace

void* Arena::Allocate(size_t size) {
  return blocks_.emplace_back(std::max(size, sizeof(std::max_align_t))).data();
}

Packer::Packer(MemoryTypePtr memory_type, const Abi& declared_abi)
    : memory_type_(std::move(memory_type)),
      type_(memory_type_->MakePackedType(declared_abi)),
      plan_(std::make_shared<const ConversionPlan>(*type_, *memory_type_, nullptr)) {}

bool Packer::is_identity() const { return plan_->is_identity(); }

void Packer::Pack(const void* source, size_t count, Bytes& output) const {
  const size_t old_size = output.size();
  const uint64_t size = plan_->MeasureMemory(source, count);
  if (size > output.max_size() - old_size) {
    throw Error(ErrorCode::kInvalidArgument, std::to_string(size) + " packed bytes exceed the address space");
  }
  if (plan_->is_identity()) {
    const auto* const bytes = static_cast<const uint8_t*>(source);
    output.insert(output.end(), bytes, bytes + size);
    return;
  }
  output.resize(old_size + size);
  try {
    RunPack(*plan_, *type_, source, count, ByteView(output).subspan(old_size));
  } catch (...) {
    output.resize(old_size);
    throw;
  }
}

void Packer::PackInto(const void* source, size_t count, uint8_t* output) const {
  METACOMM_CHECK(type_->has_fixed_size());
  RunPack(*plan_, *type_, source, count, {output, count * plan_->packed_size()});
}

Unpacker::Unpacker(TypePtr source_type, MemoryTypePtr memory_type, const Abi& declared_abi)
    : source_type_(std::move(source_type)),
      memory_type_(std::move(memory_type)),
      declared_abi_(declared_abi) {
  const Type& source = *source_type_;
  const Type& destination = *memory_type_->packed_type();
  const bool has_same_structure = HaveSameStructure(source, destination);
  if (const Type* plan_source = has_same_structure ? &source : FindUniformScalar(source, destination)) {
    plan_ = std::make_shared<const ConversionPlan>(*plan_source, *memory_type_, &declared_abi_);
  }
  is_whole_value_match_ = HaveMatchingNames(source, destination) &&
                          (has_same_structure || (source.has_fixed_size() && destination.has_fixed_size() &&
                                                  source.scalar_count() == destination.scalar_count()));
}

bool Unpacker::is_identity() const { return plan_ && plan_->is_identity(); }

void Unpacker::Unpack(ByteView packed, void* destination, size_t count, Arena& arena) const {
  if (!is_whole_value_match_) ThrowTypeMismatch(*source_type_, *memory_type_->packed_type());
  CheckPackedSize(*source_type_, packed, count);
  if (plan_) return RunUnpack(*plan_, *source_type_, packed, destination, count, &arena);
  UnpackMessage(packed, destination, count);
}

uint64_t Unpacker::UnpackMessage(ByteView packed, void* destination, size_t capacity) const {
  const Type& source = *source_type_;
  if (!source.has_fixed_size() || !memory_type_->has_fixed_size()) {
    throw Error(ErrorCode::kInvalidArgument, "a message cannot contain a variable-length array");
  }
  if (packed.empty()) return 0;
  if (source.size() == 0 || packed.size() % source.size() != 0) ThrowSizeMismatch(source, packed.size());
  if (memory_type_->scalar_count() == 0) return 0;
  if (plan_) {
    const size_t count = std::min(capacity, packed.size() / plan_->packed_size());
    if (count == capacity || count * plan_->packed_size() == packed.size()) {
      RunUnpack(*plan_, source, packed, destination, count, nullptr);
      return count * memory_type_->scalar_count();
    }
  }
  try {
    RunFlattened(Pass::kCheck, source, packed, *memory_type_, destination, capacity, declared_abi_);
  } catch (const Refusal& refusal) {
    ThrowConversionError(refusal, source, packed);
  }
  return RunFlattened(Pass::kUnpack, source, packed, *memory_type_, destination, capacity, declared_abi_);
}

const Unpacker& UnpackerCache::GetUnpacker(const TypePtr& source_type) {
  constexpr size_t kMaxUnpackerCount = 256;
  if (latest_ && latest_->source_type()->id() == source_type->id()) return *latest_;
  if (unpackers_.size() >= kMaxUnpackerCount) unpackers_.clear();
  auto& unpacker = unpackers_[source_type->id()];
  if (!unpacker) unpacker = std::make_shared<const Unpacker>(source_type, memory_type_, declared_abi_);
  latest_ = unpacker;
  return *latest_;
}

}  // namespace metacomm
