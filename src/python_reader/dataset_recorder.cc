#include "python_reader/dataset_recorder.h"

#include <numeric>

#include "export/netcdf/netcdf_variable.h"

namespace metacomm {
namespace {

using Json = nlohmann::json;

Json FormatValues(nc_type type, size_t count, const void* values) {
  if (type == NC_CHAR) return std::string(static_cast<const char*>(values), count);
  if (type == NC_STRING) {
    const auto* strings = static_cast<const char* const*>(values);
    return Json::array({"object", std::vector<std::string>(strings, strings + count)});
  }
  const auto* bytes = static_cast<const uint8_t*>(values);
  return Json::array({GetDtypeName(type), Bytes(bytes, bytes + count * GetFillValue(type).size())});
}

}  // namespace

std::string GetDtypeName(nc_type type) {
  if (type == NC_CHAR || type == NC_STRING) return "object";
  return VisitNumberType(type, []<typename Number>(Number) {
    const char* kind = std::is_floating_point_v<Number> ? "float" : std::is_signed_v<Number> ? "int" : "uint";
    return kind + std::to_string(8 * sizeof(Number));
  });
}

int DatasetRecorder::DefineDimension(const std::string& name, size_t length) {
  document_["dimensions"].push_back(Json::array({name, length}));
  return static_cast<int>(document_["dimensions"].size() - 1);
}

int DatasetRecorder::DefineVariable(const std::string& name, nc_type type,
                                    const std::vector<int>& dimension_ids,
                                    const std::vector<size_t>& /*chunk_shape*/) {
  // Characters are joined into strings.
  const std::vector<int> dimensions(dimension_ids.begin(), dimension_ids.end() - (type == NC_CHAR ? 1 : 0));
  document_["variables"].push_back({{"name", name},
                                    {"dtype", GetDtypeName(type)},
                                    {"dimensions", dimensions},
                                    {"attributes", Json::object()}});
  types_.push_back(type);
  return static_cast<int>(types_.size() - 1);
}

void DatasetRecorder::SetAttribute(int variable_id, const char* name, nc_type type, size_t count,
                                   const void* values) {
  Json& owner = variable_id == NC_GLOBAL ? document_ : document_["variables"][variable_id];
  owner["attributes"][name] = FormatValues(type, count, values);
}

void DatasetRecorder::WriteValues(int variable_id, const std::vector<size_t>& /*start*/,
                                  const std::vector<size_t>& shape, const void* values) {
  const size_t count = std::accumulate(shape.begin(), shape.end(), size_t{1}, std::multiplies());
  document_["variables"][variable_id]["values"] = FormatValues(types_.at(variable_id), count, values);
}

}  // namespace metacomm
