#pragma once

#include <netcdf.h>

#include <string>
#include <vector>

namespace metacomm {

// Receives a dataset of NetCDF's data model. Definitions and writes may alternate.
class DatasetWriter {
 public:
  virtual ~DatasetWriter() = default;

  // Both return an id. The length NC_UNLIMITED grows with the writes.
  virtual int DefineDimension(const std::string& name, size_t length) = 0;
  // With empty `chunk_shape`, the storage is contiguous and the caller must write every element. Otherwise
  // unwritten elements have the fill value.
  virtual int DefineVariable(const std::string& name, nc_type type, const std::vector<int>& dimension_ids,
                             const std::vector<size_t>& chunk_shape) = 0;

  // `variable_id` may be NC_GLOBAL. `values` are in the native format of `type`.
  virtual void SetAttribute(int variable_id, const char* name, nc_type type, size_t count,
                            const void* values) = 0;
  void SetText(int variable_id, const char* name, std::string_view text) {
    SetAttribute(variable_id, name, NC_CHAR, text.size(), text.data());
  }

  // `values` are in the native format of the variable's type.
  virtual void WriteValues(int variable_id, const std::vector<size_t>& start,
                           const std::vector<size_t>& shape, const void* values) = 0;
};

}  // namespace metacomm
