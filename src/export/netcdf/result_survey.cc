#include "export/netcdf/result_survey.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/serialization.h"
#include "table/output/output_collector.h"

namespace metacomm {
namespace {

// Equal for equal values from any ABI.
uint64_t ComputeCoordinateChecksum(const ResultVariable& variable, const std::vector<ByteView>& parts) {
  const ScalarFormat format = variable.format;
  std::map<std::string, std::string> attributes = variable.attributes;
  attributes.erase(kCoordinateOfAttribute);
  uint64_t checksum = ComputeChecksum(Serialize(attributes),
                                      ComputeChecksum(AsBytes(variable.units + GetFormatName(format))));
  Bytes swapped;
  for (ByteView part : parts) {
    if (format.size > 1 && format.byte_order != kNativeByteOrder) {
      swapped.assign(part.begin(), part.end());
      for (auto element = swapped.begin(); element != swapped.end(); element += format.size)
        std::reverse(element, element + format.size);
      part = swapped;
    }
    checksum = ComputeChecksum(part, checksum);
  }
  return checksum;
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
      const uint64_t checksum = ComputeCoordinateChecksum(variable, parts[index]);
      survey.constant_checksum =
          is_first || survey.constant_checksum == checksum ? std::optional(checksum) : std::nullopt;
    }
    is_first = false;
  });
  return surveys;
}

}  // namespace metacomm
