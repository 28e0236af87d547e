// The values of a summary's variables. A map is one statistic of all elements, of an array of any shape.
#pragma once

#include "summary/summary_definition.h"

namespace metacomm {

// The first ones are those of Statistic.
enum class VariableKind : uint8_t {
  kCount,  // NaN is not counted. Weights change neither counts, sums, extremes nor kLargest.
  kSum,
  kMean,
  kStandardDeviation,
  kMinimum,
  kMaximum,
  // Interpolated linearly between the two nearest ranks. With weights, the least value whose cumulative
  // weight reaches that share.
  kQuantile,
  kExceedance,  // The share of the count, or of the weight, above the threshold.
  kExceedanceCount,
  kExceedanceWeight,
  kReturnLevel,  // The least value above which the weights sum to at most 1 / period.
  kLargest,
};

struct SummaryVariable {
  VariableKind kind = VariableKind::kCount;
  std::string name;
  std::string axis_name;  // Of a leading dimension, whose coordinate is `axis_values`; or empty.
  std::vector<double> axis_values;
  std::span<double> values;  // By position on the axis, then by element.

  bool IsCount() const { return kind == VariableKind::kCount || kind == VariableKind::kExceedanceCount; }
  std::string GetUnits(const std::string& field_units) const;
};

// Large maps lie in a mapped temporary file. Several threads may write different elements.
class SummaryMaps {
 public:
  SummaryMaps() = default;
  SummaryMaps(const SummaryDefinition& definition, uint64_t element_count,
              const std::string& temporary_directory);

  uint64_t element_count() const { return element_count_; }
  // A variable may have an axis without values.
  const std::vector<SummaryVariable>& variables() const { return variables_; }
  // Returns 0 if the definition lacks the variable.
  size_t CountMaps(VariableKind kind) const;
  std::span<double> GetMap(VariableKind kind, size_t position = 0) const;
  // Lets the pages of large maps leave the process's memory. It changes no value.
  void ReleasePages() const;

 private:
  uint64_t element_count_ = 0;
  std::vector<SummaryVariable> variables_;
  std::shared_ptr<void> storage_;
  uint64_t mapped_size_ = 0;
};

}  // namespace metacomm
