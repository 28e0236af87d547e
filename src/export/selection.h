// Selects the units and fields of an export (docs/results.md). Invalid options give kInvalidArgument.
#pragma once

#include "export/run_results.h"
#include "result_log/state/completeness.h"

namespace metacomm {

struct UnitFilter {
  std::string unit_list;                // Such as "0-99,250"; empty for all units.
  std::string status;                   // One of kUnitStatusNames, or empty for all.
  std::vector<std::string> conditions;  // Such as "nse>=0.6"; a result field or a table column.
  // Keeps the units with the highest or lowest values of `ranking_field`, if it is not empty.
  std::string ranking_field;
  uint64_t highest_count = 0;
  uint64_t lowest_count = 0;
  bool includes_waiting_units = false;
};

// Returns units that have ended. A condition on a result field excludes those without a result. The status
// "saved" includes provisional results, since commands use it to select what they can read.
RangeSet SelectUnits(RunResults& results, const UnitFilter& filter);

// Of the units that the filter's unit_list allows. A unit without a result might have passed the conditions.
Completeness AssessSelection(const RunResults& results, const UnitFilter& filter);

// Returns indices into job_layout().variables(), in ascending order. A name selects the variable of that
// name and those nested in it. No names select all variables that are not provenance.
// A coordinate is selected only by its whole name.
std::vector<size_t> SelectVariables(const RunResults& results, const std::vector<std::string>& field_names);

// The variable with the digest of a table run's executable.
std::optional<size_t> FindExecutableDigestVariable(const RunResults& results);

// Parses a UnitFilter::unit_list.
RangeSet ParseUnitList(std::string_view text, uint64_t unit_count);
// The inverse of UnitFilter::unit_list, with "..." after `maximum_range_count` ranges.
std::string FormatUnitList(const RangeSet& units, size_t maximum_range_count = SIZE_MAX);

}  // namespace metacomm
