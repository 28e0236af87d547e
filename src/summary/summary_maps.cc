#include "summary/summary_maps.h"

#include <sys/mman.h>

#include <algorithm>

#include "summary/temporary_file.h"

namespace metacomm {
namespace {

constexpr uint64_t kMaxResidentMapsSize = 256 << 20;

std::vector<SummaryVariable> ListSummaryVariables(const SummaryDefinition& definition) {
  using enum VariableKind;
  std::vector<SummaryVariable> variables;
  variables.reserve(static_cast<size_t>(kLargest) + 1);
  for (const Statistic statistic : definition.statistics) {
    variables.push_back({static_cast<VariableKind>(statistic),
                         std::string(kStatisticNames.at(static_cast<size_t>(statistic)))});
  }
  variables.push_back({kQuantile, "quantile", "quantile", definition.probabilities});
  variables.push_back({kExceedance, "exceedance", "threshold", definition.thresholds});
  variables.push_back({kExceedanceCount, "exceedance_count", "threshold", definition.thresholds});
  if (definition.IsWeighted()) {
    variables.push_back({kExceedanceWeight, "exceedance_weight", "threshold", definition.thresholds});
    variables.push_back({kReturnLevel, "return_level", "return_period", definition.return_periods});
  }
  if (!definition.ranks.empty())
    variables.push_back({kLargest, "largest", "rank", {definition.ranks.begin(), definition.ranks.end()}});
  return variables;
}

size_t CountVariableMaps(const SummaryVariable& variable) {
  return variable.axis_name.empty() ? 1 : variable.axis_values.size();
}

}  // namespace

std::string SummaryVariable::GetUnits(const std::string& field_units) const {
  if (kind == VariableKind::kExceedanceWeight) return "";
  return IsCount() || kind == VariableKind::kExceedance ? "1" : field_units;
}

SummaryMaps::SummaryMaps(const SummaryDefinition& definition, uint64_t element_count,
                         const std::string& temporary_directory)
    : element_count_(element_count), variables_(ListSummaryVariables(definition)) {
  uint64_t value_count = 0;
  for (const SummaryVariable& variable : variables_)
    value_count += CountVariableMaps(variable) * element_count;
  if (value_count * sizeof(double) > kMaxResidentMapsSize) {
    mapped_size_ = value_count * sizeof(double);
    storage_ = TemporaryFile(temporary_directory).Map(mapped_size_);
  } else {
    storage_ = std::make_shared<double[]>(value_count);
  }
  auto* values = static_cast<double*>(storage_.get());
  for (SummaryVariable& variable : variables_) {
    variable.values = std::span(values, CountVariableMaps(variable) * element_count);
    values += variable.values.size();
  }
}

size_t SummaryMaps::CountMaps(VariableKind kind) const {
  const auto variable = std::ranges::find(variables_, kind, &SummaryVariable::kind);
  return variable == variables_.end() ? 0 : CountVariableMaps(*variable);
}

std::span<double> SummaryMaps::GetMap(VariableKind kind, size_t position) const {
  METACOMM_CHECK(position < CountMaps(kind));
  return std::ranges::find(variables_, kind, &SummaryVariable::kind)
      ->values.subspan(position * element_count_, element_count_);
}

void SummaryMaps::ReleasePages() const {
  if (mapped_size_ > 0) madvise(storage_.get(), mapped_size_, MADV_DONTNEED);
}

}  // namespace metacomm
