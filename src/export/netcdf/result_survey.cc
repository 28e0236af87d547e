#include "export/netcdf/result_survey.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/serialization.h"
#include "datatype/field_attributes.h"
#include "datatype/scalar.h"

namespace metacomm {
namespace {

// Equal for equal attributes and values from any ABI. The values come last.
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

std::string DescribeElements(const ResultVariable& variable) {
  std::string description = fmt::format("the units \"{}\"", variable.units);
  for (const char* key : {kOwnShapeAttribute, kOwnDimensionsAttribute}) {
    if (variable.attributes.contains(key))
      description += fmt::format(", {} {}", key, variable.GetAttribute(key));
  }
  return description;
}

}  // namespace

std::map<size_t, VariableSurvey> SurveyVariables(RunResults& results, const ExportContents& contents) {
  std::map<size_t, VariableSurvey> surveys;
  std::vector<size_t> scanned_indices;
  for (const size_t index : contents.variable_indices) {
    const ResultVariable& variable = results.job_layout().variables()[index];
    if (surveys.try_emplace(index).second && (variable.is_ragged || variable.IsCoordinate()))
      scanned_indices.push_back(index);
  }
  if (scanned_indices.empty()) return surveys;
  VariableParts parts;
  bool is_first = true;
  results.reader().ScanResults(contents.units, [&](uint64_t, const StoredResult& result) {
    const ResultLayout& layout = results.GetLayout(result.type_id);
    layout.SplitResult(result.bytes, parts);
    for (const size_t index : scanned_indices) {
      const ResultVariable& variable = layout.variables()[index];
      VariableSurvey& survey = surveys[index];
      const uint64_t length = variable.is_ragged ? variable.GetRaggedLength(parts[index]) : 0;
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

std::optional<std::string> FindMisalignment(RunResults& results, const RangeSet& units,
                                            size_t variable_index) {
  const std::vector<size_t> coordinate_indices = results.job_layout().ListCoordinates(variable_index);
  std::map<uint64_t, std::string> descriptions;  // By type id.
  for (const auto& [type_id, layout] : results.layouts())
    descriptions[type_id] = DescribeElements(layout.variables()[variable_index]);
  if (coordinate_indices.empty() && std::ranges::all_of(descriptions, [&](const auto& entry) {
        return entry.second == descriptions.begin()->second;
      })) {
    return std::nullopt;
  }

  std::optional<std::string> misalignment;
  std::optional<std::pair<uint64_t, std::string>> first_member;
  std::map<size_t, std::pair<uint64_t, Bytes>> longest_coordinates;  // With their units' ids.
  VariableParts parts;
  results.reader().ScanResults(units, [&](uint64_t unit_id, const StoredResult& result) {
    if (misalignment) return;
    const ResultLayout& layout = results.GetLayout(result.type_id);
    layout.SplitResult(result.bytes, parts);
    if (parts[variable_index].empty()) return;
    const std::string& description = descriptions.at(result.type_id);
    if (!first_member) first_member = {unit_id, description};
    if (description != first_member->second) {
      misalignment = fmt::format("unit {} has {}, but unit {} has {}", unit_id, description,
                                 first_member->first, first_member->second);
      return;
    }
    for (const size_t index : coordinate_indices) {
      if (parts[index].empty()) continue;
      auto& [other_unit_id, longest] = longest_coordinates[index];
      Bytes encoded = EncodeCoordinate(layout.variables()[index], parts[index]);
      const auto [own_end, other_end] = std::ranges::mismatch(encoded, longest);
      if (own_end != encoded.end() && other_end != longest.end()) {
        misalignment = fmt::format("units {} and {} differ in the coordinate {}", other_unit_id, unit_id,
                                   layout.variables()[index].name);
      } else if (encoded.size() > longest.size()) {
        longest_coordinates[index] = {unit_id, std::move(encoded)};
      }
    }
  });
  return misalignment;
}

}  // namespace metacomm
