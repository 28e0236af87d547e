#pragma once

#include "export/netcdf/netcdf_dimensions.h"
#include "export/netcdf/netcdf_variable.h"

namespace metacomm {

struct NetcdfOptions {
  // Result variables whose first dimension is time, with the first instant and the step of that axis.
  std::vector<std::string> time_series;
  std::string time_start;  // "YYYY-MM-DD", optionally followed by " hh:mm" or " hh:mm:ss".
  Duration time_step{};
  RaggedStorage ragged_storage = RaggedStorage::kAutomatic;
};

// Throws kInvalidArgument unless `text` has the form of NetcdfOptions::time_start.
void CheckTimeStart(const std::string& text);

// Writes a NetCDF-4 file that follows the CF conventions (docs/results.md).
void ExportNetcdf(RunResults& results, const ExportContents& contents, const NetcdfOptions& options,
                  const std::string& path);

// A variable with a row for each unit, whose values have not been written.
struct DeferredVariable {
  int id = 0;
  NetcdfVariable description;
  bool is_masked = false;  // It has integers and a missing value, so every slab must be maskable.
};

// Writes what ExportNetcdf does, with padded arrays, apart from the values of the units.
std::vector<DeferredVariable> DefineDataset(RunResults& results, const ExportContents& contents,
                                            DatasetWriter& writer);

// Writes the global attributes, the fields' dimensions, and the coordinates that all units have in common.
// Returns a plan for each field.
std::vector<VariablePlan> DefineSharedCoordinates(RunResults& results, const ExportContents& contents,
                                                  NetcdfOptions options, DatasetWriter& writer,
                                                  NameAllocator& names);

}  // namespace metacomm
