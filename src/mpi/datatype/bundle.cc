#include "mpi/datatype/bundle.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "base/serialization.h"

namespace metacomm::mpi {
namespace {

struct Bundle {
  struct Part {
    uint32_t type_index = 0;
    SharedBytes bytes;
    METACOMM_FIELDS(type_index, bytes)
  };
  std::vector<SharedBytes> types;  // Descriptions; empty for an error block.
  std::vector<Part> parts;
  METACOMM_FIELDS(types, parts)
};

// The field name distinguishes a bundle from a program's own bytes.
const TypePtr& GetBundleType() {
  static const TypePtr& type =
      *new TypePtr(Type::MakeRecord({{"mpi_bundle", GetDatatypeTable().Get(MPI_BYTE)->packed_type()}}));
  return type;
}

// Nested bundles repeat a few descriptions many times.
TypePtr ParseCachedType(ByteView description) {
  static auto& latest = *new std::pair<Bytes, TypePtr>;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (!std::ranges::equal(description, latest.first)) {
    latest = {Bytes(description.begin(), description.end()), ParseType(description)};
  }
  return latest.second;
}

}  // namespace

bool IsDirectPartMarker(const Block& block) { return IsBundle(block) && block.bytes.empty(); }

Block GetDirectPartMarker() { return {GetBundleType()}; }

Block EncodeBundle(const std::vector<Block>& blocks) {
  Bundle bundle;
  std::map<uint64_t, uint32_t> type_indices;
  for (const Block& block : blocks) {
    const auto [entry, is_new] =
        type_indices.try_emplace(block.type ? block.type->id() : 0, bundle.types.size());
    if (is_new) bundle.types.emplace_back(block.type ? SerializeType(*block.type) : Bytes());
    bundle.parts.push_back({entry->second, block.bytes});
  }
  return {GetBundleType(), Serialize(bundle)};
}

bool IsBundle(const Block& block) { return block.type && block.type->id() == GetBundleType()->id(); }

std::vector<Block> DecodeBundle(const Block& encoded, std::optional<size_t> expected_count) {
  if (!IsBundle(encoded)) throw MpiError(MPI_ERR_OTHER, "mismatched collective calls");
  const auto bundle = Deserialize<Bundle>(encoded.bytes);
  if (expected_count && bundle.parts.size() != *expected_count)
    throw MpiError(MPI_ERR_OTHER, "mismatched collective calls");
  std::vector<TypePtr> types;
  types.reserve(bundle.types.size());
  for (const SharedBytes& type : bundle.types)
    types.push_back(type.empty() ? nullptr : ParseCachedType(type));
  std::vector<Block> blocks;
  blocks.reserve(bundle.parts.size());
  for (const auto& [type_index, bytes] : bundle.parts) blocks.push_back({types.at(type_index), bytes});
  return blocks;
}

}  // namespace metacomm::mpi
