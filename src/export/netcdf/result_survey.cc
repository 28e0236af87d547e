#include "export/netcdf/result_survey.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/serialization.h"
#include "datatype/field_attributes.h"
#include "datatype/scalar.h"
#include "export/result_parts.h"
#include "table/output/typed_array.h"

namespace metacomm {
namespace {

bool HasMonotonicNumbers(const ResultVariable& variable, const std::vector<ByteView>& parts) {
  if (variable.is_text) return false;
  std::vector<long double> values;
  for (const ByteView part : parts) {
    for (size_t offset = 0; offset < part.size(); offset += variable.format.size) {
      std::string text;
      AppendScalarText(variable.format, &part[offset], text);
      values.push_back(std::strtold(text.c_str(), nullptr));
    }
  }
  return IsStrictlyMonotonic(values);
}

// Keeps the longest sequence so far, with its unit's id. Returns that id unless one sequence starts the
// other.
std::optional<uint64_t> ExtendSequence(uint64_t unit_id, Bytes sequence,
                                       std::pair<uint64_t, Bytes>& longest) {
  const auto [own_end, other_end] = std::ranges::mismatch(sequence, longest.second);
  if (own_end != sequence.end() && other_end != longest.second.end()) return longest.first;
  if (sequence.size() > longest.second.size()) longest = {unit_id, std::move(sequence)};
  return std::nullopt;
}

// The Python client saves no coordinate for the default labels of a Series, which are 0, 1, and so on.
// Returns those of `element_count` elements, or nothing if `coordinate` is of another kind.
Bytes MakeDefaultLabels(const ResultVariable& coordinate, uint64_t element_count) {
  const ScalarFormat format = coordinate.format;
  if (coordinate.GetLocalName() != "index" || coordinate.is_text || !format.is_integer() ||
      !coordinate.units.empty())
    return {};
  const ScalarFormat source_format = GetScalarFormat(CType::kUint64, GetNativeAbi());
  Bytes labels(element_count * format.size);
  for (uint64_t index = 0; index < element_count; ++index)
    ConvertScalar(source_format, reinterpret_cast<const uint8_t*>(&index), format,
                  &labels[index * format.size]);
  return labels;
}

}  // namespace

Bytes EncodeCoordinate(const ResultVariable& variable, const std::vector<ByteView>& parts) {
  const ScalarFormat format = variable.format;
  std::map<std::string, std::string> attributes = variable.attributes;
  attributes.erase(kCoordinateOfAttribute);
  attributes["units"] = variable.units + GetFormatName(format);
  Bytes encoded = Serialize(attributes);
  const size_t values_offset = encoded.size();
  for (const ByteView part : parts) encoded.insert(encoded.end(), part.begin(), part.end());
  if (format.size > 1 && format.byte_order != kNativeByteOrder) {
    for (size_t offset = values_offset; offset < encoded.size(); offset += format.size)
      std::ranges::reverse(std::span(encoded).subspan(offset, format.size));
  }
  return encoded;
}

std::string DescribeElements(const ResultVariable& variable) {
  std::string description = fmt::format("the units \"{}\"", variable.units);
  for (const char* key : {kOwnDimensionsAttribute, kReferenceSystemAttribute, kGridTransformAttribute}) {
    if (variable.attributes.contains(key))
      description += fmt::format(", {} {}", key, variable.GetAttribute(key));
  }
  return description;
}

std::map<size_t, VariableSurvey> SurveyVariables(RunResults& results, const ExportContents& contents) {
  std::map<size_t, VariableSurvey> surveys;
  std::vector<size_t> scanned_indices;
  for (const size_t index : contents.variable_indices) {
    const ResultVariable& variable = results.job_layout().variables()[index];
    if (surveys.try_emplace(index).second && (variable.is_ragged || variable.IsCoordinate()))
      scanned_indices.push_back(index);
  }
  if (scanned_indices.empty()) return surveys;
  bool is_first = true;
  ScanVariables(
      results, contents.units, scanned_indices,
      [&](uint64_t unit_id, const ResultLayout& layout, const VariableParts& parts) {
        for (const size_t index : scanned_indices) {
          const ResultVariable& variable = layout.variables()[index];
          VariableSurvey& survey = surveys[index];
          const uint64_t length = variable.is_ragged ? variable.GetRaggedLength(parts[index]) : 0;
          if (length > survey.maximum_length) survey.longest_unit_id = unit_id;
          survey.maximum_length = std::max(survey.maximum_length, length);
          survey.total_length += length;
          if (!variable.IsCoordinate() || (!is_first && !survey.constant_checksum)) continue;
          const uint64_t checksum = ComputeChecksum(EncodeCoordinate(variable, parts[index]));
          if (is_first)
            survey.is_monotonic = variable.shape.size() <= 1 && HasMonotonicNumbers(variable, parts[index]);
          survey.constant_checksum =
              is_first || survey.constant_checksum == checksum ? std::optional(checksum) : std::nullopt;
        }
        is_first = false;
      });
  return surveys;
}

bool HasConstantMapAxes(const ResultLayout& layout, size_t variable_index,
                        const std::map<size_t, VariableSurvey>& surveys) {
  return std::ranges::all_of(layout.ListCoordinates(variable_index), [&](size_t index) {
    return ClassifyMapAxis(layout.variables()[index]) == MapAxis::kNone ||
           surveys.at(index).constant_checksum;
  });
}

Georeference FindGeoreference(RunResults& results, const RangeSet& units, size_t variable_index,
                              bool has_constant_map_axes) {
  const RangeSet saved_units = units.Intersect(results.state().saved_units);
  if (saved_units.empty() || !has_constant_map_axes)
    return {GetCommonReferenceSystem(results, variable_index)};
  return ReadGeoreference(results, saved_units.front(), variable_index);
}

bool HasDefaultFillValue(RunResults& results, const RangeSet& units, size_t variable_index) {
  const auto is_excluded = [&](const auto& entry) {
    const ResultVariable& variable = entry.second.variables()[variable_index];
    return !variable.format.is_integer() || variable.format.size > 4 || !variable.missing_value.empty();
  };
  if (std::ranges::any_of(results.layouts(), is_excluded)) return false;
  bool is_found = false;
  ScanVariables(results, units, {variable_index},
                [&](uint64_t, const ResultLayout& layout, const VariableParts& parts) {
                  const Bytes fill_value = GetDefaultFillValue(layout.variables()[variable_index].format);
                  for (const ByteView part : parts[variable_index]) {
                    for (size_t offset = 0; offset < part.size() && !is_found; offset += fill_value.size())
                      is_found = std::ranges::equal(part.subspan(offset, fill_value.size()), fill_value);
                  }
                });
  return is_found;
}

std::optional<std::string> FindShapeDifference(RunResults& results, const RangeSet& units,
                                               size_t variable_index) {
  const std::vector<ResultVariable>& variables = results.job_layout().variables();
  const auto get_own_shape = [&](const ResultLayout& layout) {
    return layout.variables()[variable_index].GetAttribute(kOwnShapeAttribute);
  };
  std::vector<size_t> count_indices;
  for (const std::string& name : variables[variable_index].count_names)
    count_indices.push_back(std::ranges::find(variables, name, &ResultVariable::name) - variables.begin());
  if (count_indices.empty() && std::ranges::all_of(results.layouts(), [&](const auto& entry) {
        return get_own_shape(entry.second).empty();
      }))
    return std::nullopt;

  std::optional<std::string> difference;
  std::optional<std::pair<uint64_t, std::string>> first_member;  // With its shape after the first length.
  std::map<size_t, std::pair<uint64_t, Bytes>> longest_counts;
  std::vector<size_t> scanned_indices = count_indices;
  scanned_indices.push_back(variable_index);
  ScanVariables(
      results, units, scanned_indices,
      [&](uint64_t unit_id, const ResultLayout& layout, const VariableParts& parts) {
        if (difference || parts[variable_index].empty()) return;
        std::string row_shape = get_own_shape(layout);
        row_shape.erase(0, row_shape.find('x'));
        if (!first_member) first_member = {unit_id, row_shape};
        if (row_shape != first_member->second) {
          difference = fmt::format("unit {} has the shape N{}, but unit {} has N{}", unit_id, row_shape,
                                   first_member->first, first_member->second);
        }
        for (const size_t index : count_indices) {
          if (const auto other_id = ExtendSequence(
                  unit_id, EncodeCoordinate(layout.variables()[index], parts[index]), longest_counts[index]))
            difference = fmt::format("units {} and {} differ in the lengths {}", *other_id, unit_id,
                                     variables[index].name);
        }
      });
  return difference;
}

std::optional<std::string> FindMisalignment(RunResults& results, const RangeSet& units,
                                            size_t variable_index) {
  const ResultVariable& variable = results.job_layout().variables()[variable_index];
  // A scalar has no elements to pair. Its coordinates are results, such as the time of a peak.
  const std::vector<size_t> coordinate_indices = variable.shape.empty() && !variable.is_ragged
                                                     ? std::vector<size_t>()
                                                     : results.job_layout().ListCoordinates(variable_index);
  std::map<const ResultLayout*, std::string> descriptions;
  for (const auto& [type_id, layout] : results.layouts())
    descriptions[&layout] = DescribeElements(layout.variables()[variable_index]);
  if (coordinate_indices.empty() && std::ranges::all_of(descriptions, [&](const auto& entry) {
        return entry.second == descriptions.begin()->second;
      })) {
    return std::nullopt;
  }

  std::optional<std::string> misalignment;
  std::optional<std::pair<uint64_t, std::string>> first_member;
  std::map<size_t, std::pair<uint64_t, Bytes>> longest_coordinates;  // With their units' ids.
  std::vector<size_t> scanned_indices = coordinate_indices;
  scanned_indices.push_back(variable_index);
  ScanVariables(
      results, units, scanned_indices,
      [&](uint64_t unit_id, const ResultLayout& layout, const VariableParts& parts) {
        if (misalignment || parts[variable_index].empty()) return;
        const std::string& description = descriptions.at(&layout);
        if (!first_member) first_member = {unit_id, description};
        if (description != first_member->second) {
          misalignment = fmt::format("unit {} has {}, but unit {} has {}", unit_id, description,
                                     first_member->first, first_member->second);
          return;
        }
        for (const size_t index : coordinate_indices) {
          const ResultVariable& coordinate = layout.variables()[index];
          const Bytes default_labels =
              parts[index].empty()
                  ? MakeDefaultLabels(coordinate, parts[variable_index][0].size() /
                                                      layout.variables()[variable_index].format.size)
                  : Bytes();
          if (parts[index].empty() && default_labels.empty()) continue;
          if (const auto other_id = ExtendSequence(
                  unit_id,
                  EncodeCoordinate(coordinate, parts[index].empty() ? std::vector<ByteView>{default_labels}
                                                                    : parts[index]),
                  longest_coordinates[index])) {
            misalignment = fmt::format("units {} and {} differ in the coordinate {}", *other_id, unit_id,
                                       coordinate.name);
          }
        }
      });
  return misalignment;
}

}  // namespace metacomm
