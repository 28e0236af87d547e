// What a summary computes: the keys of a [[summary]], and the options of `metacomm summarize`
// (docs/summaries.md).
#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "base/serialization.h"

namespace metacomm {

enum class Statistic : uint8_t { kCount, kSum, kMean, kStandardDeviation, kMinimum, kMaximum };
constexpr std::array<std::string_view, 6> kStatisticNames = {
    "count", "sum", "mean", "standard_deviation", "minimum", "maximum"};

// What a missing value means. Only the user knows: a dry cell, or no data.
struct MissingAs {
  // kRefuse leaves out an element that is missing in all members, and refuses one that is missing in some.
  enum class Kind : uint8_t { kRefuse, kOmit, kReplace };
  Kind kind = Kind::kRefuse;
  double replacement = 0;
  METACOMM_FIELDS(kind, replacement)
};

struct SummaryDefinition {
  using enum Statistic;
  std::set<Statistic> statistics = {kCount, kSum, kMean, kStandardDeviation, kMinimum, kMaximum};
  std::vector<double> thresholds;      // `exceedance`
  std::vector<uint64_t> ranks;         // `largest`; 1 is the maximum.
  std::vector<double> probabilities;   // `quantiles`, from 0 to 1.
  std::vector<double> return_periods;  // The weights are rates in the inverse unit.
  double resolution = 0;               // 0 if there is none.
  MissingAs missing_as;
  std::string weight_column, group_column;  // `weight` and `maximum_by`; empty if absent.
  METACOMM_FIELDS(statistics, thresholds, ranks, probabilities, return_periods, resolution, missing_as,
                  weight_column, group_column)

  // ReadValue alone would add to the default statistics.
  static SummaryDefinition Read(ByteReader& reader);

  bool HasStatistic(Statistic statistic) const { return statistics.contains(statistic); }
  bool IsWeighted() const { return !weight_column.empty(); }
  bool HasOrderStatistics() const { return !probabilities.empty() || !return_periods.empty(); }
};

// The following functions throw kInvalidArgument.

std::set<Statistic> ParseStatistics(const std::vector<std::string>& names);
// `text` is a finite number, "omit", or empty for kRefuse.
MissingAs ParseMissingAs(std::string_view text);
// Each must be from 0 to 100. Returns them as probabilities.
std::vector<double> ConvertPercentiles(const std::vector<double>& percentiles);

// Checks the values, and their combination. `is_stored` says that the field stays at the sites.
void CheckSummaryDefinition(const SummaryDefinition& definition, bool is_stored);

}  // namespace metacomm
