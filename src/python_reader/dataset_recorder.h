#pragma once

#include <nlohmann/json.hpp>

#include "export/netcdf/dataset_writer.h"

namespace metacomm {

// The NumPy name of a type; "object" for text.
std::string GetDtypeName(nc_type type);

// Keeps the definitions of a dataset, and the few values that are written with them, as JSON:
// {dimensions: [[name, length]], attributes, variables: [{name, dtype, dimensions, attributes, values}]}.
// Numbers are [dtype, [byte, ...]], because JSON has no NaN.
class DatasetRecorder : public DatasetWriter {
 public:
  int DefineDimension(const std::string& name, size_t length) override;
  int DefineVariable(const std::string& name, nc_type type, const std::vector<int>& dimension_ids,
                     const std::vector<size_t>& chunk_shape) override;
  void SetAttribute(int variable_id, const char* name, nc_type type, size_t count,
                    const void* values) override;
  // Requires that the values are all those of the variable.
  void WriteValues(int variable_id, const std::vector<size_t>& start, const std::vector<size_t>& shape,
                   const void* values) override;

  nlohmann::json& document() { return document_; }

 private:
  nlohmann::json document_;
  std::vector<nc_type> types_;
};

}  // namespace metacomm
