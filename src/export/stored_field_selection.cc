#include "export/stored_field_selection.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "datatype/packed_value.h"

namespace metacomm {
namespace {

// One command fetches at most this many blobs, which bounds the memory.
constexpr size_t kMaxFetchedBlobCount = 1 << 20;

[[noreturn]] void ThrowUnavailableField(uint64_t unit_id, const StoredField& field, bool is_lost,
                                        const std::string& cause, size_t other_count = 0) {
  const char* remedy = !is_lost ? "Repeat the command to continue"
                       : field.policy == StorePolicy::kTemporary
                           ? "With store=temporary it is deleted after its use; store=site keeps it"
                           : "`metacomm retry --lost-fields` computes such members again";
  throw Error(is_lost ? ErrorCode::kNotFound : ErrorCode::kSystem,
              fmt::format("cannot read the field {} of unit {}{}: {}. {}", field.name, unit_id,
                          other_count > 0 ? fmt::format(", and {} more", other_count) : "", cause, remedy));
}

// The pages of a large calloc take no memory until they are written.
SharedBytes InsertZeros(ByteView bytes, size_t offset, size_t count) {
  const std::shared_ptr<uint8_t> storage(static_cast<uint8_t*>(std::calloc(bytes.size() + count, 1)),
                                         std::free);
  if (!storage) throw std::bad_alloc();
  std::ranges::copy(bytes.first(offset), storage.get());
  std::ranges::copy(bytes.subspan(offset), storage.get() + offset + count);
  return {storage, {storage.get(), bytes.size() + count}};
}

}  // namespace

StoredFieldSelection::StoredFieldSelection(const LogState& state, std::set<std::string> names,
                                           std::shared_ptr<RunBlobReader> blobs, SparseValue placeholder)
    : names_(std::move(names)), blobs_(std::move(blobs)), placeholder_(std::move(placeholder)) {
  for (const auto& [type_id, description] : state.types) {
    if (TypePtr type = ParseType(description); HasStoredFields(*type))
      storing_types_[type_id] = std::move(type);
  }
}

TypePtr StoredFieldSelection::RestoreType(const TypePtr& type) const {
  return metacomm::RestoreType(type, [this](const std::string& name) { return names_.contains(name); });
}

SharedBytes StoredFieldSelection::RestoreResult(uint64_t unit_id, const StoredResult& result) const {
  const auto type = storing_types_.find(result.type_id);
  if (type == storing_types_.end()) return result.bytes;
  const auto read_value = [&](const StoredField& field) {
    try {
      return blobs_ ? ReadStoredField(field.reference, *blobs_).bytes : placeholder_.bytes;
    } catch (const BlobUnavailable& error) {
      ThrowUnavailableField(unit_id, field, error.code() == ErrorCode::kNotFound, error.what());
    }
  };
  Bytes restored = metacomm::RestoreResult(*type->second, result.bytes, read_value,
                                           [this](const std::string& name) { return names_.contains(name); });
  if (placeholder_.zero_count == 0) return restored;
  const TypePtr restored_type = RestoreType(type->second);
  size_t offset = 0;
  for (const Field& field : restored_type->fields()) {
    if (names_.contains(field.name))
      return InsertZeros(restored, offset + placeholder_.zero_offset, placeholder_.zero_count);
    offset += MeasureValue(*field.type, ByteView(restored).subspan(offset));
  }
  return restored;
}

void StoredFieldSelection::VisitFields(ResultReader& logged_reader, const RangeSet& units,
                                       const std::function<void(uint64_t, const StoredField&)>& visit) const {
  if (storing_types_.empty()) return;
  logged_reader.ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    const auto type = storing_types_.find(result.type_id);
    if (type == storing_types_.end()) return;
    for (const StoredField& field : ListStoredFields(*type->second, result.bytes)) visit(unit_id, field);
  });
}

void StoredFieldSelection::FetchFields(ResultReader& logged_reader, const RangeSet& units) const {
  if (names_.empty() || !blobs_) return;
  std::vector<BlobReference> references;
  std::vector<std::pair<uint64_t, StoredField>> fields;
  const auto fetch_blobs = [&] {
    const std::vector<FetchFailure> failures = blobs_->FetchBlobs(references);
    if (!failures.empty()) {
      const FetchFailure& failure = failures.front();
      const auto& [unit_id, field] =
          fields.at(std::ranges::find(references, failure.reference) - references.begin());
      ThrowUnavailableField(unit_id, field, failure.is_lost, failure.message, failures.size() - 1);
    }
    references.clear();
    fields.clear();
  };
  VisitFields(logged_reader, units, [&](uint64_t unit_id, const StoredField& field) {
    if (!names_.contains(field.name)) return;
    references.push_back(field.reference);
    fields.emplace_back(unit_id, field);
    if (references.size() == kMaxFetchedBlobCount) fetch_blobs();
  });
  fetch_blobs();
}

}  // namespace metacomm
