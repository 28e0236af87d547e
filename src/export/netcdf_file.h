// A NetCDF-4 file being written. libnetcdf is loaded on first use.
#pragma once

#include <netcdf.h>

#include <string>
#include <vector>

#include "base/bytes.h"

namespace metacomm {

// Every method throws kSystem on failure. Definitions and writes may alternate. One thread at a time may use
// objects of this class.
class NetcdfFile {
 public:
  explicit NetcdfFile(std::string path);
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;
  ~NetcdfFile();

  // Both return an id. The length NC_UNLIMITED grows with the writes.
  int DefineDimension(const std::string& name, size_t length);
  // With empty `chunk_shape`, the storage is contiguous and the caller must write every element. Otherwise
  // unwritten elements have the fill value.
  int DefineVariable(const std::string& name, nc_type type, const std::vector<int>& dimension_ids,
                     const std::vector<size_t>& chunk_shape = {});

  // `variable_id` may be NC_GLOBAL. `values` are in the native format of `type`.
  void SetAttribute(int variable_id, const char* name, std::string_view text);
  void SetAttribute(int variable_id, const char* name, nc_type type, size_t count, const void* values);

  // `values` are in the native format of the variable's type.
  void WriteValues(int variable_id, const std::vector<size_t>& start, const std::vector<size_t>& shape,
                   const void* values);

  void Close();

 private:
  void CheckStatus(int status, const std::string& operation) const;

  std::string path_;
  int file_id_ = -1;
};

}  // namespace metacomm
