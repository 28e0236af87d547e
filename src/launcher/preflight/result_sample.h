// What the first results of a trial show about their compression.
#pragma once

#include "datatype/type.h"

namespace metacomm {

struct CompressionEstimate {
  double ratio = 1;
  // By name, for the floating-point fields without a precision: a step that keeps four digits of large
  // values.
  std::map<std::string, double> precisions;
  double ratio_with_precisions = 1;
};

// `results` are packed values of `type`, at least one. The ratios of a long run are usually higher.
CompressionEstimate EstimateCompression(const TypePtr& type, const std::vector<SharedBytes>& results);

}  // namespace metacomm
