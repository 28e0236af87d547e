// What an export must know about all its results before it writes the first.
#pragma once

#include <algorithm>
#include <functional>

#include "export/unit_blocks.h"

namespace metacomm {

template <typename Number>
bool IsStrictlyMonotonic(const std::vector<Number>& values) {
  return std::ranges::adjacent_find(values, std::not_fn(std::less())) == values.end() ||
         std::ranges::adjacent_find(values, std::not_fn(std::greater())) == values.end();
}

struct VariableSurvey {
  // Of the ragged dimension, over the saved units.
  uint64_t maximum_length = 0, total_length = 0;
  // For a coordinate whose values and attributes are the same in all saved units: a checksum of both.
  std::optional<uint64_t> constant_checksum;
  // For such a coordinate: it has strictly monotonic numbers, as CF requires of a dimension's coordinate.
  bool is_monotonic = false;
};

// Returns an entry for each of `contents.variable_indices`. Reads the results only if a variable is ragged or
// is a coordinate.
std::map<size_t, VariableSurvey> SurveyVariables(RunResults& results, const ExportContents& contents);

// Whether a saved unit has NetCDF's default fill value in a variable of integers of up to 32 bits that
// declares no missing value.
bool HasDefaultFillValue(RunResults& results, const RangeSet& units, size_t variable_index);

// Says how the saved `units` disagree about the position of an element in the flat array of a variable, if
// they do.
std::optional<std::string> FindShapeDifference(RunResults& results, const RangeSet& units,
                                               size_t variable_index);

// Says how the saved `units` disagree about the meaning of a variable's elements, if they do: in its units,
// its dimensions, its georeference, or its coordinates. An array may end earlier than the others.
std::optional<std::string> FindMisalignment(RunResults& results, const RangeSet& units,
                                            size_t variable_index);

}  // namespace metacomm
