// Gives the types of the messages from one process to another small indices, so that each description is sent
// once.
#pragma once

#include <unordered_map>

#include "base/serialization.h"
#include "datatype/type.h"

namespace metacomm::mpi {

// When a sender has described this many types, it reuses the indices.
constexpr uint32_t kMaxTypeIndex = 4096;

struct TypeReference {
  uint32_t index = 0;       // 0 is the null type of an error block, or a type that is not remembered.
  SharedBytes description;  // Empty if the receiver has it.
  METACOMM_FIELDS(index, description)
};

class TypeEncoder {
 public:
  TypeReference Encode(const TypePtr& type) {
    if (!type) return {};
    if (latest_index_ != 0 && latest_id_ == type->id()) return {latest_index_};
    if (indices_.size() == kMaxTypeIndex && !indices_.contains(type->id())) indices_.clear();
    const auto [entry, is_new] = indices_.try_emplace(type->id(), indices_.size() + 1);
    latest_id_ = type->id();
    latest_index_ = entry->second;
    return {latest_index_, is_new ? SharedBytes(SerializeType(*type)) : SharedBytes()};
  }

 private:
  uint64_t latest_id_ = 0;
  uint32_t latest_index_ = 0;
  std::unordered_map<uint64_t, uint32_t> indices_;
};

class TypeDecoder {
 public:
  // Throws kProtocol.
  const TypePtr& GetType(uint64_t index) const {
    if (index >= types_.size())
      throw Error(ErrorCode::kProtocol, "unknown type index " + std::to_string(index));
    return types_[index];
  }

  // Call in the order of Encode.
  TypePtr Decode(const TypeReference& reference) {
    if (reference.description.empty()) return GetType(reference.index);
    TypePtr type = ParseType(reference.description);
    if (reference.index == 0 || reference.index > kMaxTypeIndex) return type;
    types_.resize(std::max<size_t>(types_.size(), reference.index + 1));
    return types_[reference.index] = type;
  }

 private:
  std::vector<TypePtr> types_ = {nullptr};
};

}  // namespace metacomm::mpi
