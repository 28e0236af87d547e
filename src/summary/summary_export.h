#pragma once

#include "summary/field_summary.h"

namespace metacomm {

// Summarizes each of the fields over `units`, and writes the statistics as a NetCDF-4 file (docs/results.md).
void ExportSummaries(RunResults& results, const RangeSet& units, const std::vector<size_t>& variable_indices,
                     const StatisticsOptions& options, const std::string& path);

}  // namespace metacomm
