#pragma once

#include "export/run_results.h"
#include "summary/element_statistics.h"
#include "summary/missing_values.h"
#include "summary/summary_definition.h"

namespace metacomm {

struct SummaryOptions {
  StatisticsOptions statistics;
  bool is_by_position = false;  // The members' coordinates and units are ignored.
  MissingValueRule missing_values;
  std::string weight_column;  // Empty for equal weights.
};

// One statistic of all elements. It has either `values` or `counts`, which refer to its FieldSummary.
struct SummaryVariable {
  std::string name, units;
  std::string axis_name;  // Of a leading dimension, whose coordinate is `axis_values`; or empty.
  std::vector<double> axis_values;
  std::span<const double> values;
  std::optional<std::span<const uint64_t>> counts;
};

struct FieldSummary {
  size_t variable_index = 0;
  uint64_t member_count = 0;
  std::vector<uint64_t> shape;  // An array of variable length has the greatest length.
  std::string units;
  uint64_t longest_unit_id =
      0;  // The first of that length. Unless by position, its coordinates hold for all.
  ElementStatistics statistics;

  // `options` are those of SummarizeField. A variable may have an axis without values.
  std::vector<SummaryVariable> ListVariables(const SummaryOptions& options) const;
};

// Returns the index of the variable. Throws kInvalidArgument unless it exists and has numbers.
size_t FindNumericVariable(const RunResults& results, const std::string& name);
bool IsNumeric(const ResultVariable& variable);

// Returns the value of each of the saved `units`, or NaN for a missing one, of a field with at most one
// element.
std::vector<double> ReadScalarValues(RunResults& results, const RangeSet& units, size_t variable_index);

// Summarizes the saved units among `units`. A float32 field is summarized as such, and any other as float64.
// Throws kInvalidArgument if the members' units or coordinates differ, if options.missing_values refuses an
// element, or for an invalid weight.
FieldSummary SummarizeField(RunResults& results, const RangeSet& units, size_t variable_index,
                            SummaryOptions options);

}  // namespace metacomm
