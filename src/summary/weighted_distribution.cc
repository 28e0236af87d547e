#include "summary/weighted_distribution.h"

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
  for (size_t index = 0; index < definition.return_periods.size(); ++index)
    maps.GetMap(VariableKind::kReturnLevel, index)[element] =
        GetReturnLevel(definition.return_periods[index]);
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

double WeightedDistribution::GetReturnLevel(double period) const {
  WideFloat weight_above;
  size_t count = values_.size();
  for (; count > 1; --count) {
    weight_above = weight_above + WideFloat{values_[count - 1].weight};
    if (weight_above.high * period > 1 + kWeightTolerance) break;
  }
  return count > 0 ? values_[count - 1].value : NAN;
}

}  // namespace metacomm
