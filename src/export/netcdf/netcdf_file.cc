#include "export/netcdf/netcdf_file.h"

#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>
#include <utility>

#include "base/error.h"
#include "table/output/formats/shared_library.h"

#ifdef METACOMM_LINKS_FORMAT_LIBRARIES
extern "C" int H5dont_atexit();  // NOLINT(readability-identifier-naming): HDF5 defines it.
#endif

namespace metacomm {
namespace {

// The handler crashes on a file whose close has failed, as on a full disk.
void DisableHdf5ExitHandler() {
#ifdef METACOMM_LINKS_FORMAT_LIBRARIES
  H5dont_atexit();
#else
  reinterpret_cast<int (*)()>(FindNetcdfFunction("H5dont_atexit"))();
#endif
}

}  // namespace

NetcdfFile::NetcdfFile(std::string path) : path_(std::move(path)) {
  // No other process knows the file yet, and HDF5 would fail on a file system without flock.
  setenv("HDF5_USE_FILE_LOCKING", "FALSE", 1);
  DisableHdf5ExitHandler();
  // An absolute path, because the library interprets some relative ones as URLs.
  const std::string absolute_path = std::filesystem::absolute(path_);
  CheckStatus(NETCDF_FUNCTION(nc_create)(absolute_path.c_str(), NC_NETCDF4 | NC_CLOBBER, &file_id_),
              "create");
}

NetcdfFile::~NetcdfFile() {
  if (file_id_ >= 0) NETCDF_FUNCTION(nc_close)(file_id_);
}

int NetcdfFile::DefineDimension(const std::string& name, size_t length) {
  int dimension_id = 0;
  CheckStatus(NETCDF_FUNCTION(nc_def_dim)(file_id_, name.c_str(), length, &dimension_id),
              "define dimension " + name);
  return dimension_id;
}

int NetcdfFile::DefineVariable(const std::string& name, nc_type type, const std::vector<int>& dimension_ids,
                               const std::vector<size_t>& chunk_shape) {
  const std::string operation = "define variable " + name;
  int variable_id = 0;
  CheckStatus(
      NETCDF_FUNCTION(nc_def_var)(file_id_, name.c_str(), type, static_cast<int>(dimension_ids.size()),
                                  dimension_ids.data(), &variable_id),
      operation);
  if (!chunk_shape.empty()) {
    CheckStatus(NETCDF_FUNCTION(nc_def_var_chunking)(file_id_, variable_id, NC_CHUNKED, chunk_shape.data()),
                operation);
  } else if (type != NC_STRING) {
    // Otherwise the library writes the whole variable twice.
    CheckStatus(NETCDF_FUNCTION(nc_def_var_fill)(file_id_, variable_id, NC_NOFILL, nullptr), operation);
  }
  return variable_id;
}

void NetcdfFile::SetAttribute(int variable_id, const char* name, nc_type type, size_t count,
                              const void* values) {
  CheckStatus(NETCDF_FUNCTION(nc_put_att)(file_id_, variable_id, name, type, count, values),
              fmt::format("set attribute {}", name));
}

void NetcdfFile::WriteValues(int variable_id, const std::vector<size_t>& start,
                             const std::vector<size_t>& shape, const void* values) {
  CheckStatus(NETCDF_FUNCTION(nc_put_vara)(file_id_, variable_id, start.data(), shape.data(), values),
              "write");
}

void NetcdfFile::Close() { CheckStatus(NETCDF_FUNCTION(nc_close)(std::exchange(file_id_, -1)), "close"); }

void NetcdfFile::CheckStatus(int status, const std::string& operation) const {
  if (status == NC_NOERR) return;
  throw Error(ErrorCode::kSystem,
              fmt::format("{}: {}: {}{}", path_, operation, NETCDF_FUNCTION(nc_strerror)(status),
                          status == NC_EHDFERR ? "; check that the disk has free space" : ""));
}

}  // namespace metacomm
