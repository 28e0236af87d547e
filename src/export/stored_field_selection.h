#pragma once

#include "result_log/reader/result_reader.h"
#include "store/run_blob_reader.h"
#include "store/stored_field.h"

namespace metacomm {

// A packed value that is `bytes` with `zero_count` zeros inserted at `zero_offset`. Those take no memory.
struct SparseValue {
  SharedBytes bytes;
  size_t zero_offset = 0, zero_count = 0;
};

// The stored fields that a reader has asked for. Its results have those as they were computed, and lack the
// others. The const methods are thread-safe.
class StoredFieldSelection {
 public:
  // Without `blobs`, each selected field has the value `placeholder`.
  StoredFieldSelection(const LogState& state, std::set<std::string> names,
                       std::shared_ptr<RunBlobReader> blobs, SparseValue placeholder);

  const std::set<std::string>& names() const { return names_; }
  const std::shared_ptr<RunBlobReader>& blobs() const { return blobs_; }
  // The logged types that have stored fields, by id.
  const std::map<uint64_t, TypePtr>& storing_types() const { return storing_types_; }

  TypePtr RestoreType(const TypePtr& type) const;
  // These throw kNotFound or kSystem with the field, the unit and the remedy.
  SharedBytes RestoreResult(uint64_t unit_id, const StoredResult& result) const;
  void FetchFields(ResultReader& logged_reader, const RangeSet& units) const;

  // Calls `visit` for each stored field of `units`, selected or not.
  void VisitFields(ResultReader& logged_reader, const RangeSet& units,
                   const std::function<void(uint64_t unit_id, const StoredField&)>& visit) const;

 private:
  const std::set<std::string> names_;
  const std::shared_ptr<RunBlobReader> blobs_;
  const SparseValue placeholder_;
  std::map<uint64_t, TypePtr> storing_types_;
};

}  // namespace metacomm
