#pragma once

#include "export/run_results.h"
#include "summary/element_statistics.h"

namespace metacomm {

struct FieldSummary {
  size_t variable_index = 0;
  uint64_t member_count = 0;
  std::vector<uint64_t> shape;  // An array of variable length has the greatest length.
  std::string units;
  ElementStatistics statistics;
  std::vector<double> exceedance;  // The exceedance counts as shares of the counts.
};

// Throws kInvalidArgument unless each is from 0 to 100. Returns them as probabilities.
std::vector<double> ConvertPercentiles(const std::vector<double>& percentiles);

// Returns the index of the variable. Throws kInvalidArgument unless it exists and has numbers.
size_t FindNumericVariable(const RunResults& results, const std::string& name);
bool IsNumeric(const ResultVariable& variable);

// Summarizes the saved units among `units`. Missing values, and the elements that a shorter array lacks, are
// not counted. A float32 field is summarized as such, and any other as float64. Throws kInvalidArgument
// if the members' units or coordinates differ.
FieldSummary SummarizeField(RunResults& results, const RangeSet& units, size_t variable_index,
                            StatisticsOptions options);

}  // namespace metacomm
