#include "export/stored_field_selection.h"

#include <fmt/format.h>

#include <algorithm>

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

}  // namespace

StoredFieldSelection::StoredFieldSelection(const LogState& state, std::set<std::string> names,
                                           std::shared_ptr<RunBlobReader> blobs, SharedBytes placeholder)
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
      return blobs_ ? ReadStoredField(field.reference, *blobs_).bytes : placeholder_;
    } catch (const BlobUnavailable& error) {
      ThrowUnavailableField(unit_id, field, error.code() == ErrorCode::kNotFound, error.what());
    }
  };
  return metacomm::RestoreResult(*type->second, result.bytes, read_value,
                                 [this](const std::string& name) { return names_.contains(name); });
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
