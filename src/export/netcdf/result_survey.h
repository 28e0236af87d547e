// What an export must know about all its results before it writes the first.
#pragma once

#include <algorithm>
#include <functional>

#include "export/georeference.h"
#include "export/unit_blocks.h"

namespace metacomm {

template <typename Number>
bool IsStrictlyMonotonic(const std::vector<Number>& values) {
  return std::ranges::adjacent_find(values, std::not_fn(std::less())) == values.end() ||
         std::ranges::adjacent_find(values, std::not_fn(std::greater())) == values.end();
}

// Equal for equal attributes and values from any ABI. The values come last.
Bytes EncodeCoordinate(const ResultVariable& variable, const std::vector<ByteView>& parts);
// The units and the georeference, as the object of a sentence.
std::string DescribeElements(const ResultVariable& variable);

struct VariableSurvey {
  // Of the ragged dimension, over the saved units.
  uint64_t maximum_length = 0, total_length = 0;
  std::optional<uint64_t> longest_unit_id;  // The first with the maximum length, unless that is 0.
  // For a coordinate whose values and attributes are the same in all saved units: a checksum of both.
  std::optional<uint64_t> constant_checksum;
  // For such a coordinate: it has strictly monotonic numbers, as CF requires of a dimension's coordinate.
  bool is_monotonic = false;
};

// Returns an entry for each of `contents.variable_indices`. Reads the results only if a variable is ragged or
// is a coordinate.
std::map<size_t, VariableSurvey> SurveyVariables(RunResults& results, const ExportContents& contents);

// Whether the surveyed units agree in those coordinates of a variable that are x or y.
bool HasConstantMapAxes(const ResultLayout& layout, size_t variable_index,
                        const std::map<size_t, VariableSurvey>& surveys);

// What the saved `units` have in common of the georeference of a variable.
Georeference FindGeoreference(RunResults& results, const RangeSet& units, size_t variable_index,
                              bool has_constant_map_axes);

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
