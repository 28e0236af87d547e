// The reader functions of metacomm.h.
#include "bindings/api_error.h"
#include "bindings/record_api.h"
#include "datatype/packed_value.h"
#include "mpi/datatype/datatype.h"
#include "result_log/reader/log_location.h"
#include "result_log/reader/result_reader.h"
#include "result_log/state/study_attributes.h"
#include "store/run_blob_reader.h"
#include "store/stored_field.h"

using namespace metacomm;

struct mc_results {
 public:
  explicit mc_results(const char* output_directory)
      : directory_(FindResultDirectory(output_directory)), reader_(directory_) {
    if (reader_.state().job && AreStudyAttributes(reader_.state().job->attributes)) {
      throw Error(
          ErrorCode::kInvalidArgument,
          directory_ +
              " has a study, which mc_open_results does not read; use `metacomm export --stage NAME`");
    }
  }

  mc_unit_counts GetUnitCounts() const {
    const LogState& state = reader_.state();
    return {state.job ? state.job->unit_count : 0, state.saved_units.size(), state.failed_units.size()};
  }

  int ReadField(uint64_t unit_id, std::string_view path, MPI_Datatype type, size_t count, void* value) {
    UnpackerCache& unpackers = GetUnpackers(type, count);
    if (reader_.state().failed_units.Contains(unit_id)) {
      return SetLastError(MC_ERR_UNIT_FAILED, reader_.ReadFailure(unit_id).message);
    }
    StoredResult result = reader_.ReadResult(unit_id);
    try {
      TypePtr result_type = GetType(result.type_id);
      if (HasStoredFields(*result_type)) RestoreFields(path, result_type, result.bytes);
      const PackedValue field = LocateField(result_type, result.bytes, path);
      Arena arena;
      unpackers.GetUnpacker(field.type).Unpack(field.bytes, value, 1, arena);
      arena_ = std::move(arena);
    } catch (const Error& error) {
      const std::string field_text = path.empty() ? "" : ", field " + std::string(path);
      throw Error(error.code(), "unit " + std::to_string(unit_id) + field_text + ": " + error.what());
    }
    return MC_SUCCESS;
  }

 private:
  struct Destination {
    MemoryTypePtr element;  // Detects a handle that was freed and reused.
    std::optional<UnpackerCache> unpackers;
  };

  UnpackerCache& GetUnpackers(MPI_Datatype type, size_t count) {
    const MemoryTypePtr& element = mpi::GetDatatypeTable().Get(type)->memory_type();
    Destination& destination = destinations_[{type, count}];
    if (destination.element != element) {
      destination.unpackers.emplace(MakeFieldType(type, count, "type"), mpi::GetDeclaredAbi());
      destination.element = element;
    }
    return *destination.unpackers;
  }

  // Fetches the stored fields that `path` covers.
  void RestoreFields(std::string_view path, TypePtr& type, SharedBytes& bytes) {
    const auto is_selected = [&](const std::string& name) {
      return path.empty() || path.substr(0, path.find_first_of(".[")) == name;
    };
    if (!blobs_) blobs_.emplace(directory_, "metacomm");
    bytes = RestoreResult(*type, bytes, *blobs_, is_selected);
    type = RestoreType(type, is_selected);
  }

  const TypePtr& GetType(uint64_t type_id) {
    TypePtr& type = types_[type_id];
    if (!type) type = ParseType(reader_.state().types.at(type_id));
    return type;
  }

  const std::string directory_;
  ResultReader reader_;
  std::optional<RunBlobReader> blobs_;
  std::map<uint64_t, TypePtr> types_;
  std::map<std::pair<MPI_Datatype, size_t>, Destination> destinations_;
  Arena arena_;
};

int mc_open_results(const char* output_directory, mc_results** results) {
  return GuardApiCall([&] {
    CheckNotNull(results, "results");
    *results = nullptr;
    CheckNotNull(output_directory, "output_directory");
    *results = new mc_results(output_directory);
    return MC_SUCCESS;
  });
}

int mc_get_unit_counts(mc_results* results, mc_unit_counts* counts) {
  return GuardApiCall([&] {
    CheckNotNull(results, "results");
    CheckNotNull(counts, "counts");
    *counts = results->GetUnitCounts();
    return MC_SUCCESS;
  });
}

int mc_read_result(mc_results* results, uint64_t unit_id, MPI_Datatype result_type, void* result) {
  return mc_read_field(results, unit_id, "", result_type, 1, result);
}

int mc_read_field(mc_results* results, uint64_t unit_id, const char* field_path, MPI_Datatype type,
                  size_t count, void* value) {
  return GuardApiCall([&] {
    CheckNotNull(results, "results");
    CheckNotNull(field_path, "field_path");
    CheckNotNull(value, "the destination");
    return results->ReadField(unit_id, field_path, type, count, value);
  });
}

void mc_close_results(mc_results* results) { delete results; }
