#include "status_server/ensemble_plot.h"

#include <algorithm>
#include <random>

#include "summary/field_summary.h"

namespace metacomm {
namespace {

// The server shares the master's host.
constexpr uint64_t kMaxSampleSize = 128 << 20;
constexpr uint64_t kMinSampleCount = 20, kMaxSampleCount = 10'000;
constexpr unsigned kThreadCount = 2;
constexpr uint64_t kMaxPointCount = 2000, kMaxMapWidth = 500;

// One unit from each of `count` equal parts of `units`. A regular stride could coincide with a table's
// design.
RangeSet SampleUnits(const RangeSet& units, uint64_t count) {
  if (count >= units.size()) return units;
  std::mt19937_64 random(count);
  const auto draw_index = [&](uint64_t part) {
    return std::uniform_int_distribution(part * units.size() / count,
                                         (part + 1) * units.size() / count - 1)(random);
  };
  RangeSet sample;
  uint64_t first_index = 0, index = draw_index(0);
  for (const auto& [begin, end] : units.ranges()) {
    while (sample.size() < count && index < first_index + (end - begin)) {
      sample.Insert(begin + (index - first_index));
      index = draw_index(sample.size());
    }
    first_index += end - begin;
  }
  return sample;
}

// Returns every `row_stride`th row and `column_stride`th column of a row-major matrix.
Json FormatMatrix(std::span<const double> values, uint64_t column_count, uint64_t row_stride,
                  uint64_t column_stride) {
  Json rows = Json::array();
  for (uint64_t offset = 0; offset < values.size(); offset += row_stride * column_count) {
    Json& row = rows.emplace_back(Json::array());
    for (uint64_t column = 0; column < column_count; column += column_stride)
      row.push_back(values[offset + column]);
  }
  return rows;
}

}  // namespace

Json BuildEnsemblePlot(const Path& output_directory, const PlotRequest& request) {
  std::optional<RunResults> opened;
  try {
    opened.emplace(output_directory);
  } catch (const Error& error) {
    // An MPI job has no log, and a starting ensemble has none yet.
    if (error.code() != ErrorCode::kInvalidArgument) throw;
    return {{"fields", Json::array()}};
  }
  RunResults& results = *opened;
  const LogState& state = results.state();
  std::vector<std::string> names;
  for (const ResultVariable& variable : results.job_layout().variables()) {
    if (IsNumeric(variable) && !variable.IsCoordinate() &&
        (variable.is_ragged || variable.GetElementCount() > 1))
      names.push_back(variable.name);
  }
  if (names.empty() || state.saved_units.empty()) return {{"fields", Json::array()}};
  const std::string& name = request.field_name.empty() ? names.front() : request.field_name;
  const size_t variable_index = FindNumericVariable(results, name);
  const ResultVariable& variable = results.job_layout().variables()[variable_index];
  const bool is_grid = variable.shape.size() + variable.is_ragged >= 2;

  StatisticsOptions options{.temporary_directory = std::filesystem::temp_directory_path(),
                            .thread_count = kThreadCount,
                            .is_by_position = true};
  if (is_grid) options.thresholds = {request.threshold};
  if (!is_grid) options.probabilities = {0.05, 0.25, 0.5, 0.75, 0.95};
  const uint64_t result_size = state.saved_size / state.saved_units.size() + 1;
  const uint64_t sample_count = std::clamp(kMaxSampleSize / result_size, kMinSampleCount, kMaxSampleCount);
  const FieldSummary summary =
      SummarizeField(results, SampleUnits(state.saved_units, sample_count), variable_index, options);
  if (summary.statistics.count.empty()) return {{"fields", names}};

  Json plot = {{"field", name},
               {"units", summary.units},
               {"member_count", summary.member_count},
               {"saved_count", state.saved_units.size()},
               {"unit_count", results.unit_count()},
               {"layer_count", 1}};
  const uint64_t column_count = summary.shape.empty() ? 1 : summary.shape.back();
  if (is_grid) {
    const uint64_t row_count = summary.shape.end()[-2], layer_size = row_count * column_count;
    const uint64_t layer_count = summary.exceedance.size() / layer_size;
    const auto layer = std::span(summary.exceedance)
                           .subspan(std::min(request.layer_index, layer_count - 1) * layer_size, layer_size);
    const uint64_t stride = (std::max(row_count, column_count) - 1) / kMaxMapWidth + 1;
    plot.update({{"layer_count", layer_count},
                 {"threshold", request.threshold},
                 {"exceedance", FormatMatrix(layer, column_count, stride, stride)}});
  } else {
    const uint64_t stride = (column_count - 1) / kMaxPointCount + 1;
    plot.update({{"stride", stride},
                 {"quantiles", FormatMatrix(summary.statistics.quantiles, column_count, 1, stride)}});
  }
  return {{"fields", names}, {"plot", plot}};
}

}  // namespace metacomm
