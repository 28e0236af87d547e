// Summaries of the fields of a run (docs/summaries.md).
#pragma once

#include "export/run_results.h"
#include "summary/element_statistics.h"
#include "summary/summary_members.h"

namespace metacomm {

struct SummaryOptions {
  SummaryDefinition definition;
  SummaryResources resources;
  bool is_by_position = false;       // The members' coordinates and units are ignored.
  bool accepts_zero_weight = false;  // In total. The weighted statistics are then NaN.
};

struct FieldSummary {
  size_t variable_index = 0;
  uint64_t member_count = 0;
  std::vector<uint64_t> shape;  // An array of variable length has the greatest length.
  std::string units;
  // The first of that length. Unless by position, its coordinates hold for all.
  uint64_t longest_unit_id = 0;
  SummaryMaps maps;

  uint64_t CountElements() const { return ResultVariable{.shape = shape}.GetElementCount(); }
};

// Returns the index of the variable. Throws kInvalidArgument unless it exists and has numbers.
size_t FindNumericVariable(const RunResults& results, const std::string& name);
bool IsNumeric(const ResultVariable& variable);

// Returns the value of each of the saved `units`, or NaN for a missing one, of a field with at most one
// element.
std::vector<double> ReadScalarValues(RunResults& results, const RangeSet& units, size_t variable_index);

// Returns the summary without its maps. Throws kInvalidArgument if the shapes of `saved_units` differ, or,
// unless `is_by_position`, their units or coordinates.
FieldSummary DescribeField(RunResults& results, const RangeSet& saved_units, size_t variable_index,
                           bool is_by_position);

// Throws kInvalidArgument, for the index of a RefusedElement.
[[noreturn]] void RefuseMissingElement(const std::string& field_name, const std::vector<uint64_t>& shape,
                                       uint64_t index);

// A float32 field is summarized as such, and any other as float64. Throws kInvalidArgument as the above do,
// and for an invalid definition or weight.
FieldSummary SummarizeField(RunResults& results, const SummaryUnits& units, size_t variable_index,
                            const SummaryOptions& options);

}  // namespace metacomm
