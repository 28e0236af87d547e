#pragma once

#include <optional>

#include "launcher/config/host.h"

namespace metacomm {

// What is shown along one axis: a range of indices or, for a scalar, of values.
struct PlotWindow {
  std::optional<double> begin, end;
  uint64_t pixel_count = 2000;
};

struct PlotRequest {
  std::string field_name;    // Empty for the first array, or else the first scalar.
  uint64_t layer_index = 0;  // Among the grids of a field with more than two dimensions.
  double threshold = 0;
  PlotWindow columns, rows;
  std::string missing_as;  // As in `summarize`.
};

// Returns {fields, plot} for page/ensemble.js, or {fields, field, refusal} if `summarize` would refuse the
// members. A large run is plotted from a sample of them. Elements that share a pixel are reduced to their
// extremes.
Json BuildEnsemblePlot(const Path& output_directory, const PlotRequest& request);

}  // namespace metacomm
