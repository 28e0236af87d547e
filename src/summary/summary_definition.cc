#include "summary/summary_definition.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"

namespace metacomm {
namespace {

// A fold holds that many values of each cell of a tile.
constexpr uint64_t kMaxLargestRank = 1'000'000;

void RequireValidSummary(bool condition, const std::string& message) {
  if (!condition) throw Error(ErrorCode::kInvalidArgument, message);
}

}  // namespace

SummaryDefinition SummaryDefinition::Read(ByteReader& reader) {
  SummaryDefinition definition{.statistics = {}};
  std::apply([&](auto&... field) { (ReadValue(reader, {}, field), ...); }, definition.GetFields());
  return definition;
}

std::set<Statistic> ParseStatistics(const std::vector<std::string>& names) {
  std::set<Statistic> statistics;
  for (const std::string& name : names) {
    const auto* const entry = std::ranges::find(kStatisticNames, name);
    RequireValidSummary(
        entry != kStatisticNames.end(),
        fmt::format("statistics has '{}'; expected some of {}", name, fmt::join(kStatisticNames, ", ")));
    statistics.insert(static_cast<Statistic>(entry - kStatisticNames.begin()));
  }
  return statistics;
}

MissingAs ParseMissingAs(std::string_view text) {
  if (text.empty()) return {};
  if (text == "omit") return {MissingAs::Kind::kOmit};
  if (const std::optional<double> value = ParseNumber<double>(text); value && std::isfinite(*value))
    return {MissingAs::Kind::kReplace, *value};
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("--missing-as is '{}'; expected a finite number, such as 0 for a dry cell, or omit", text));
}

std::vector<double> ConvertPercentiles(const std::vector<double>& percentiles) {
  const auto is_fraction = [](double value) { return value > 0 && value < 1; };
  const auto is_valid = [](double value) { return value >= 0 && value <= 100; };
  RequireValidSummary(
      std::ranges::all_of(percentiles, is_valid) &&
          (std::ranges::none_of(percentiles, is_fraction) || std::ranges::max(percentiles) > 1),
      fmt::format("the quantiles are {}; expected percentages such as 5,50,95, with one above 1",
                  fmt::join(percentiles, ",")));
  std::vector<double> probabilities = percentiles;
  for (double& probability : probabilities) probability /= 100;
  return probabilities;
}

void CheckSummaryDefinition(const SummaryDefinition& definition, bool is_stored) {
  RequireValidSummary(
      std::ranges::none_of(definition.thresholds, [](double threshold) { return std::isnan(threshold); }),
      "exceedance has nan; expected numbers");
  for (const uint64_t rank : definition.ranks) {
    RequireValidSummary(rank >= 1 && rank <= kMaxLargestRank,
                        fmt::format("largest has {}; expected ranks from 1 to {}", rank, kMaxLargestRank));
  }
  RequireValidSummary(
      definition.return_periods.empty() ||
          (definition.IsWeighted() &&
           std::ranges::all_of(definition.return_periods, [](double period) { return period > 0; })),
      "--return-periods needs positive numbers of years, and --weight with each member's annual rate (in a "
      "study file, return_periods and weight)");
  RequireValidSummary(
      definition.resolution == 0 || (std::isnormal(definition.resolution) && definition.resolution > 0),
      fmt::format("resolution is {}; expected a positive number", definition.resolution));
  RequireValidSummary(!is_stored || !definition.HasOrderStatistics() || definition.resolution > 0,
                      "quantiles and return levels of a field that stays at the sites need a resolution, in "
                      "the field's units: add resolution = 0.01 to the [[summary]], or --resolution 0.01");
  RequireValidSummary(!definition.statistics.empty() || !definition.thresholds.empty() ||
                          !definition.ranks.empty() || definition.HasOrderStatistics(),
                      "the summary has no variable; expected statistics, exceedance, largest, quantiles or "
                      "return_periods");
}

}  // namespace metacomm
