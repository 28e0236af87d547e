#include "summary/weighted_distribution.h"

#include <ranges>

#include "summary/fold/wide_float.h"

namespace metacomm {
namespace {

// Ten weights of 0.001 make a rate of 1 / 100, although their doubles do not.
constexpr double kWeightTolerance = 1e-15;

}  // namespace

WeightedDistribution::WeightedDistribution(std::vector<WeightedValue> values) : values_(std::move(values)) {
  std::erase_if(values_,
                [](const WeightedValue& entry) { return std::isnan(entry.value) || entry.weight == 0; });
  std::ranges::sort(values_, std::less());
}

void WeightedDistribution::StoreVariables(const SummaryDefinition& definition, uint64_t element,
                                          SummaryMaps& maps) const {
  for (size_t index = 0; index < definition.probabilities.size(); ++index) {
    const double probability = definition.probabilities[index];
    maps.GetMap(VariableKind::kQuantile, index)[element] =
        definition.IsWeighted() ? GetWeightedQuantile(probability) : GetRepeatedQuantile(probability);
  }
  // Without any event, a cell has the meaning of a missing value.
  const MissingAs& missing_as = definition.missing_as;
  const double fallback = missing_as.kind == MissingAs::Kind::kReplace ? missing_as.replacement : NAN;
  for (size_t index = 0; index < definition.return_periods.size(); ++index)
    maps.GetMap(VariableKind::kReturnLevel, index)[element] =
        GetReturnLevel(definition.return_periods[index], fallback);
}

double WeightedDistribution::GetWeightedQuantile(double probability) const {
  WideFloat total, cumulative;
  for (const WeightedValue& entry : values_) total = total + WideFloat{entry.weight};
  const double target = total.high * probability * (1 - kWeightTolerance);
  for (const WeightedValue& entry : values_) {
    cumulative = cumulative + WideFloat{entry.weight};
    if (probability < 1 && cumulative.high >= target) return entry.value;
  }
  return values_.empty() ? NAN : values_.back().value;
}

double WeightedDistribution::GetRepeatedQuantile(double probability) const {
  uint64_t count = 0;
  for (const WeightedValue& entry : values_) count += static_cast<uint64_t>(entry.weight);
  return InterpolateQuantile(probability, count, [&](uint64_t rank) {
    auto entry = values_.begin();
    for (; rank >= static_cast<uint64_t>(entry->weight); ++entry)
      rank -= static_cast<uint64_t>(entry->weight);
    return entry->value;
  });
}

double WeightedDistribution::GetReturnLevel(double period, double fallback) const {
  WideFloat weight_above;
  for (const WeightedValue& entry : std::views::reverse(values_)) {
    weight_above = weight_above + WideFloat{entry.weight};
    if (weight_above.high * period > 1 + kWeightTolerance) return entry.value;
  }
  return weight_above.high * period >= 1 - kWeightTolerance ? values_.front().value : fallback;
}

}  // namespace metacomm
