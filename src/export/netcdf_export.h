#pragma once

#include "export/netcdf_dimensions.h"

namespace metacomm {

struct NetcdfOptions {
  // Result variables whose first dimension is time, with the first instant and the step of that axis.
  std::vector<std::string> time_series;
  std::string time_start;  // "YYYY-MM-DD", optionally followed by " hh:mm" or " hh:mm:ss".
  Duration time_step{};
  RaggedStorage ragged_storage = RaggedStorage::kAutomatic;
};

// Writes a NetCDF-4 file that follows the CF conventions (docs/results.md).
void ExportNetcdf(RunResults& results, const ExportContents& contents, const NetcdfOptions& options,
                  const std::string& path);

}  // namespace metacomm
