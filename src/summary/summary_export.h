// Writes summaries as files (docs/results.md).
#pragma once

#include "export/netcdf/netcdf_export.h"
#include "summary/field_summary.h"

namespace metacomm {

struct SummarySet {
  SummaryUnits units;
  SummaryOptions options;
  std::vector<FieldSummary> fields;
};

void WriteNetcdfSummaries(RunResults& results, const SummarySet& summaries,
                          const NetcdfOptions& netcdf_options, const std::string& path);

// Each map is a band of doubles. Throws kInvalidArgument unless all fields are maps on one regular grid.
void WriteGeotiffSummaries(RunResults& results, const SummarySet& summaries, const std::string& path);

}  // namespace metacomm
