#pragma once

#include "launcher/config/host.h"

namespace metacomm {

struct PlotRequest {
  std::string field_name;    // Empty for the first field that can be plotted.
  uint64_t layer_index = 0;  // Among the grids of a field with more than two dimensions.
  double threshold = 0;
};

// Returns {fields, plot} for page/ensemble.js. A large run is plotted from a sample of its members.
Json BuildEnsemblePlot(const Path& output_directory, const PlotRequest& request);

}  // namespace metacomm
