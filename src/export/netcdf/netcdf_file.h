// A NetCDF-4 file being written. libnetcdf is loaded on first use.
#pragma once

#include "export/netcdf/dataset_writer.h"

namespace metacomm {

// Every method throws kSystem on failure. One thread at a time may use objects of this class.
class NetcdfFile : public DatasetWriter {
 public:
  explicit NetcdfFile(std::string path);
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;
  ~NetcdfFile() override;

  int DefineDimension(const std::string& name, size_t length) override;
  int DefineVariable(const std::string& name, nc_type type, const std::vector<int>& dimension_ids,
                     const std::vector<size_t>& chunk_shape) override;
  void SetAttribute(int variable_id, const char* name, nc_type type, size_t count,
                    const void* values) override;
  void WriteValues(int variable_id, const std::vector<size_t>& start, const std::vector<size_t>& shape,
                   const void* values) override;
  void Close();

 private:
  void CheckStatus(int status, const std::string& operation) const;

  std::string path_;
  int file_id_ = -1;
};

}  // namespace metacomm
