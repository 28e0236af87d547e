#include "status_server/ensemble_plot.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "datatype/field_attributes.h"
#include "datatype/scalar.h"
#include "ensemble/master/requested_steering.h"
#include "export/netcdf/result_survey.h"
#include "status_server/histogram.h"
#include "study/reader/stage_view.h"
#include "study/summaries/study_summary.h"

namespace metacomm {
namespace {

// The server shares the master's host.
constexpr uint64_t kMaxSampleSize = 128 << 20;
constexpr uint64_t kMinSampleCount = 20, kMaxSampleCount = 10'000;
constexpr unsigned kPlotThreadCount = 2;
constexpr uint64_t kMaxPointCount = 2000, kMaxMapWidth = 500;
constexpr std::string_view kSummaryPrefix = "summary ";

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

// The indices from `begin` to `end`, in groups of `stride`.
struct Axis {
  uint64_t begin = 0, end = 1, stride = 1;

  Json Format() const { return {{"begin", begin}, {"end", end}, {"stride", stride}}; }
};

Axis ChooseAxis(const PlotWindow& window, uint64_t length, uint64_t max_point_count) {
  const auto limit = static_cast<double>(length);
  const double begin = std::fmin(std::fmax(std::floor(window.begin.value_or(0)), 0), limit - 1);
  const double end = std::fmin(std::fmax(std::ceil(window.end.value_or(limit)), begin + 1), limit);
  Axis axis{static_cast<uint64_t>(begin), static_cast<uint64_t>(end)};
  axis.stride =
      (axis.end - axis.begin - 1) / std::clamp<uint64_t>(window.pixel_count, 1, max_point_count) + 1;
  return axis;
}

enum class Extreme : uint8_t { kMinimum, kMaximum };

// Returns the extreme of each group of elements of a row-major matrix, or NaN if the group has only NaN.
std::vector<std::vector<double>> ReduceMatrix(std::span<const double> values, uint64_t column_count,
                                              const Axis& rows, const Axis& columns, Extreme extreme) {
  const auto count_groups = [](const Axis& axis) { return (axis.end - axis.begin - 1) / axis.stride + 1; };
  std::vector reduced(count_groups(rows), std::vector<double>(count_groups(columns), NAN));
  for (uint64_t row = rows.begin; row < rows.end; ++row) {
    for (uint64_t column = columns.begin; column < columns.end; ++column) {
      double& cell = reduced[(row - rows.begin) / rows.stride][(column - columns.begin) / columns.stride];
      const double value = values[row * column_count + column];
      cell = extreme == Extreme::kMinimum ? std::fmin(cell, value) : std::fmax(cell, value);
    }
  }
  return reduced;
}

struct DimensionCoordinate {
  ResultVariable variable;
  std::vector<double> values;
};

// Returns the numeric coordinates of the summarized field's dimensions, by the names of those.
std::map<std::string, DimensionCoordinate> ReadCoordinates(RunResults& results, const FieldSummary& summary) {
  std::map<std::string, DimensionCoordinate> coordinates;
  if (results.job_layout().ListCoordinates(summary.variable_index).empty()) return coordinates;
  const StoredResult result = results.reader().ReadResult(summary.longest_unit_id);
  const ResultLayout& layout = results.GetLayout(result.type_id);
  VariableParts parts;
  layout.SplitResult(result.bytes, parts);
  for (const size_t index : layout.ListCoordinates(summary.variable_index)) {
    const ResultVariable& variable = layout.variables()[index];
    const std::string dimension_name = variable.GetAttribute(kDimensionsAttribute);
    const bool is_first_map_axis =
        ClassifyMapAxis(variable) != MapAxis::kNone && !coordinates.contains(dimension_name);
    if (variable.is_text || parts[index].size() != 1 ||
        (variable.GetLocalName() != dimension_name && !is_first_map_axis))
      continue;
    DimensionCoordinate& coordinate = coordinates[dimension_name] = {variable};
    for (size_t offset = 0; offset < parts[index][0].size(); offset += variable.format.size) {
      // As text, because a double does not hold every count of nanoseconds.
      std::string text;
      AppendScalarText(variable.format, &parts[index][0][offset], text);
      coordinate.values.push_back(std::strtod(text.c_str(), nullptr));
    }
  }
  return coordinates;
}

// A dimension of a plotted field.
struct PlotDimension {
  std::string name;
  uint64_t length = 1;
  std::optional<DimensionCoordinate> coordinate;

  MapAxis GetMapAxis() const { return coordinate ? ClassifyMapAxis(coordinate->variable) : MapAxis::kNone; }
  bool IsAscending() const { return coordinate && coordinate->values.front() < coordinate->values.back(); }

  // The coordinate at the first element of each group of `axis`, or null if there is none.
  Json DescribeCoordinate(const Axis& axis) const {
    if (!coordinate) return nullptr;
    std::vector<double> values;
    for (uint64_t index = axis.begin; index < axis.end; index += axis.stride)
      values.push_back(coordinate->values[index]);
    return {{"units", coordinate->variable.units},
            {"calendar", coordinate->variable.GetAttribute("calendar")},
            {"values", values}};
  }
};

// Returns the field's last two dimensions. One that it lacks has the length 1.
std::array<PlotDimension, 2> ListPlotDimensions(RunResults& results, const FieldSummary& summary) {
  const std::string attribute =
      results.job_layout().variables()[summary.variable_index].GetAttribute(kDimensionsAttribute);
  const std::vector<std::string_view> names = SplitText(attribute, '/');
  std::map<std::string, DimensionCoordinate> coordinates = ReadCoordinates(results, summary);
  std::array<PlotDimension, 2> dimensions;
  for (size_t count = 1; count <= std::min(dimensions.size(), summary.shape.size()); ++count) {
    PlotDimension& dimension = dimensions[dimensions.size() - count];
    dimension.length = summary.shape[summary.shape.size() - count];
    if (count <= names.size()) dimension.name = names[names.size() - count];
    if (auto entry = coordinates.extract(dimension.name);
        entry && entry.mapped().values.size() == dimension.length)
      dimension.coordinate = std::move(entry.mapped());
  }
  return dimensions;
}

Json PlotSeries(RunResults& results, const FieldSummary& summary, const PlotRequest& request) {
  using enum VariableKind;
  const uint64_t length = summary.CountElements();
  const Axis axis = ChooseAxis(request.columns, length, kMaxPointCount);
  const auto reduce = [&](VariableKind kind, size_t position, Extreme extreme) {
    return ReduceMatrix(summary.maps.GetMap(kind, position), length, {}, axis, extreme).front();
  };
  Json quantiles = Json::array();
  for (uint64_t row = 0; row < 5; ++row)
    quantiles.push_back(reduce(kQuantile, row, row < 2 ? Extreme::kMinimum : Extreme::kMaximum));
  return {{"columns", axis.Format()},
          {"coordinate", ListPlotDimensions(results, summary)[1].DescribeCoordinate(axis)},
          {"quantiles", quantiles},
          {"lowest_medians", reduce(kQuantile, 2, Extreme::kMinimum)},
          {"minimum", reduce(kMinimum, 0, Extreme::kMinimum)},
          {"maximum", reduce(kMaximum, 0, Extreme::kMaximum)}};
}

// The values are "exceedance" to the page, also those of a summary's other maps. As in a GIS, x rises to the
// right, and y upwards.
Json PlotLayer(std::span<const double> layer, std::array<PlotDimension, 2> dimensions,
               const PlotRequest& request) {
  auto& [vertical, horizontal] = dimensions;
  std::vector<double> transposed;
  if (vertical.GetMapAxis() == MapAxis::kX && horizontal.GetMapAxis() == MapAxis::kY) {
    std::swap(vertical, horizontal);
    for (uint64_t index = 0; index < layer.size(); ++index)
      transposed.push_back(layer[index % horizontal.length * vertical.length + index / horizontal.length]);
    layer = transposed;
  }
  Axis rows = ChooseAxis(request.rows, vertical.length, kMaxMapWidth);
  Axis columns = ChooseAxis(request.columns, horizontal.length, kMaxMapWidth);
  rows.stride = columns.stride = std::max(rows.stride, columns.stride);
  const auto describe_axis = [](const Axis& axis, const PlotDimension& dimension, bool is_reversed) {
    Json description = axis.Format();
    description.update({{"name", dimension.name},
                        {"coordinate", dimension.DescribeCoordinate(axis)},
                        {"is_reversed", is_reversed}});
    return description;
  };
  return {
      {"rows", describe_axis(rows, vertical, vertical.GetMapAxis() == MapAxis::kY && vertical.IsAscending())},
      {"columns", describe_axis(columns, horizontal,
                                horizontal.GetMapAxis() == MapAxis::kX && !horizontal.IsAscending())},
      {"exceedance", ReduceMatrix(layer, horizontal.length, rows, columns, Extreme::kMaximum)}};
}

Json PlotMap(RunResults& results, const FieldSummary& summary, const PlotRequest& request) {
  const uint64_t column_count = summary.shape.back(), row_count = summary.shape.end()[-2];
  const uint64_t layer_size = row_count * column_count, layer_count = summary.CountElements() / layer_size;
  const auto layer = summary.maps.GetMap(VariableKind::kExceedance)
                         .subspan(std::min(request.layer_index, layer_count - 1) * layer_size, layer_size);
  Json plot = PlotLayer(layer, ListPlotDimensions(results, summary), request);
  plot.update({{"layer_count", layer_count}, {"threshold", request.threshold}});
  return plot;
}

Json PlotHistogram(RunResults& results, const SummaryUnits& units, const FieldSummary& summary,
                   const MissingAs& missing_as, const PlotWindow& window) {
  std::vector<double> values = ReadScalarValues(results, units.saved, summary.variable_index);
  values.resize(values.size() + units.skipped.size(), NAN);
  if (missing_as.kind == MissingAs::Kind::kReplace)
    std::ranges::replace_if(values, [](double value) { return std::isnan(value); }, missing_as.replacement);
  std::vector<double> percentiles(summary.maps.CountMaps(VariableKind::kQuantile));
  for (size_t index = 0; index < percentiles.size(); ++index)
    percentiles[index] = summary.maps.GetMap(VariableKind::kQuantile, index)[0];
  const Histogram histogram = BuildHistogram(std::move(values), window.begin, window.end);
  return {{"edges", histogram.edges},
          {"counts", histogram.counts},
          {"has_whole_numbers", histogram.has_whole_numbers},
          {"range",
           {summary.maps.GetMap(VariableKind::kMinimum)[0], summary.maps.GetMap(VariableKind::kMaximum)[0]}},
          {"percentiles", percentiles}};
}

// Returns null if no member has an element. Throws kInvalidArgument as SummarizeField does.
Json PlotField(RunResults& results, const SummaryUnits& units, size_t variable_index,
               const PlotRequest& request) {
  const ResultVariable& variable = results.job_layout().variables()[variable_index];
  const bool is_grid = variable.shape.size() + variable.is_ragged >= 2;
  const bool is_histogram =
      !is_grid &&
      (variable.is_ragged
           ? SurveyVariables(results, {units.saved, {variable_index}}).at(variable_index).maximum_length
           : variable.GetElementCount()) == 1;
  SummaryOptions options{.resources = {.temporary_directory = std::filesystem::temp_directory_path(),
                                       .thread_count = kPlotThreadCount}};
  SummaryDefinition& definition = options.definition;
  definition.statistics = {Statistic::kMinimum, Statistic::kMaximum};
  // The caption of a histogram counts the values that it leaves out.
  definition.missing_as =
      ParseMissingAs(is_histogram && request.missing_as.empty() ? "omit" : request.missing_as);
  if (is_grid) definition.thresholds = {request.threshold};
  if (!is_grid) definition.probabilities = {0.05, 0.25, 0.5, 0.75, 0.95};
  const FieldSummary summary = SummarizeField(results, units, variable_index, options);
  if (summary.CountElements() == 0) return nullptr;
  Json plot = {{"units", summary.units},
               {"dimensions", variable.GetAttribute(kDimensionsAttribute)},
               {"member_count", units.saved.size()},
               {"counted_skipped_count",
                definition.missing_as.kind == MissingAs::Kind::kReplace ? units.skipped.size() : 0},
               {"layer_count", 1}};
  plot.update(is_histogram ? PlotHistogram(results, units, summary, definition.missing_as, request.columns)
              : is_grid    ? PlotMap(results, summary, request)
                           : PlotSeries(results, summary, request));
  return plot;
}

bool IsScalar(const ResultVariable& variable) { return !variable.is_ragged && variable.shape.empty(); }

std::vector<std::string> ListPlottableFields(const RunResults& results) {
  std::vector<std::string> names;
  for (const bool lists_scalars : {false, true}) {
    for (const ResultVariable& variable : results.job_layout().variables()) {
      if (IsNumeric(variable) && !variable.IsCoordinate() && IsScalar(variable) == lists_scalars)
        names.push_back(variable.name);
    }
  }
  return names;
}

// Returns "summary NAME" for the summaries of stored fields, and "STAGE.FIELD" for the numbers that the
// master has.
std::vector<std::string> ListPlottableFields(const StudyDefinition& study) {
  std::vector<std::string> names;
  for (const StudySummary& summary : study.summaries) {
    if (study.GetField(summary.field).store != StageField::Store::kMaster)
      names.push_back(std::string(kSummaryPrefix) + summary.name);
  }
  for (const StageDefinition& stage : study.stages) {
    for (const StageField& field : stage.fields) {
      if (field.kind != OutputKind::kFile && field.store == StageField::Store::kMaster)
        names.push_back(stage.name + '.' + field.name);
    }
  }
  return names;
}

// One map of the partials that have reached the master. A series is a map of one row.
Json PlotSummary(StudySnapshot& snapshot, std::string_view summary_name, const PlotRequest& request) {
  const std::vector<StudySummary>& summaries = snapshot.study().summaries;
  const auto summary = std::ranges::find(summaries, summary_name, &StudySummary::name);
  if (summary == summaries.end()) throw Error(ErrorCode::kInvalidArgument, "the study has no such summary");
  const StudySummaryReader reader(snapshot, summary - summaries.begin());
  if (reader.units().saved.empty())
    throw Error(ErrorCode::kInvalidArgument, "no part of the summary has reached the master yet");
  RunResults results(snapshot.output_directory(), snapshot.MakeStageView(summary->field.stage_index));
  FieldSummary field =
      std::move(reader
                    .ComputeSummary(results, {.temporary_directory = snapshot.output_directory(),
                                              .thread_count = kPlotThreadCount})
                    .fields.at(0));
  if (field.CountElements() == 0) return nullptr;
  const std::array<PlotDimension, 2> dimensions = ListPlotDimensions(results, field);
  const uint64_t layer_size = dimensions[0].length * dimensions[1].length,
                 map_layer_count = field.CountElements() / layer_size;
  // The page starts with the first map. A count is the same in most cells.
  std::vector<SummaryVariable> variables = field.maps.variables();
  std::ranges::stable_sort(variables, {}, [](const SummaryVariable& variable) {
    return std::pair(variable.IsCount(), variable.kind != VariableKind::kMean);
  });
  uint64_t layer_count = 0;
  Json plot, maps = Json::array();
  for (const SummaryVariable& variable : variables) {
    for (uint64_t position = 0; position < variable.values.size() / field.CountElements(); ++position) {
      std::string label = variable.name;
      if (!variable.axis_name.empty())
        label += fmt::format(", {} {}", variable.axis_name, variable.axis_values[position]);
      maps.push_back({{"label", label}, {"first_layer", layer_count}});
      if (request.layer_index >= layer_count) {
        const uint64_t index = std::min(request.layer_index - layer_count, map_layer_count - 1);
        if (map_layer_count > 1) label += fmt::format(", grid {}", index);
        plot =
            PlotLayer(variable.values.subspan((position * map_layer_count + index) * layer_size, layer_size),
                      dimensions, request);
        plot.update(
            {{"label", label}, {"units", variable.GetUnits(field.units)}, {"map_index", maps.size() - 1}});
      }
      layer_count += map_layer_count;
    }
  }
  plot.update({{"field", std::string(kSummaryPrefix) + summary->name},
               {"layer_count", layer_count},
               {"maps", maps},
               {"omitted_count", reader.units().omitted.size()},
               {"allows_failures", snapshot.study().allows_failures},
               {"member_count", field.member_count},
               {"saved_count", reader.committed_count()},
               {"is_final", reader.IsFinal()}});
  return plot;
}

}  // namespace

Json BuildEnsemblePlot(const Path& output_directory, const PlotRequest& request) {
  std::optional<RunResults> opened;
  std::vector<std::string> names;
  std::string name = request.field_name, stage_prefix;
  try {
    std::shared_ptr<const StageView> stage;
    if (const auto snapshot = StudySnapshot::Open(output_directory, "")) {
      names = ListPlottableFields(snapshot->study());
      if (names.empty()) return {{"fields", names}};
      if (name.empty()) name = names.front();
      if (name.starts_with(kSummaryPrefix))
        return {{"fields", names},
                {"plot", PlotSummary(*snapshot, name.substr(kSummaryPrefix.size()), request)}};
      stage = snapshot->MakeStageView(snapshot->GetStageIndex(name.substr(0, name.find('.'))));
      stage_prefix = stage->name + '.';
    }
    opened.emplace(output_directory, stage);
  } catch (const Error& error) {
    // An MPI job has no log, and a starting ensemble has none yet.
    if (error.code() != ErrorCode::kInvalidArgument) throw;
    if (name.starts_with(kSummaryPrefix))
      return {{"fields", names}, {"field", name}, {"refusal", error.what()}};
    return {{"fields", Json::array()}};
  }
  RunResults& results = *opened;
  const LogState& state = results.state();
  if (!results.stage()) names = ListPlottableFields(results);
  const RangeSet saved_units =
      results.stage() ? state.saved_units
                      : state.saved_units.Subtract(SelectPendingRetryUnits(output_directory, state));
  if (results.stage() && saved_units.empty())
    return {{"fields", names}, {"field", name}, {"refusal", "the stage has no result yet"}};
  if (names.empty() || saved_units.empty()) return {{"fields", Json::array()}};
  if (name.empty()) name = names.front();
  const size_t variable_index = FindNumericVariable(results, name.substr(stage_prefix.size()));
  const uint64_t result_size = state.saved_size / state.saved_units.size() + 1;
  const uint64_t sample_count = std::clamp(kMaxSampleSize / result_size, kMinSampleCount, kMaxSampleCount);
  const RangeSet skipped_units = results.stage() ? results.stage()->skipped_units : RangeSet();
  SummaryUnits sample{SampleUnits(saved_units, sample_count)};
  // The skipped rows have the same share of the sample as of the stage.
  if (const uint64_t count = skipped_units.size() * sample.saved.size() / saved_units.size(); count > 0)
    sample.skipped = SampleUnits(skipped_units, count);
  results.RestrictLayouts(sample.saved);
  results.RestoreShapes();
  Json plot;
  try {
    plot = PlotField(results, sample, variable_index, request);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInvalidArgument) throw;
    return {{"fields", names}, {"field", name}, {"refusal", error.what()}};
  }
  if (plot.is_null()) return {{"fields", names}};
  plot.update({{"field", name},
               {"saved_count", saved_units.size()},
               {"skipped_count", skipped_units.size()},
               {"ended_count", saved_units.size() + results.ListUnitsWithoutResult().size()},
               {"unit_count", results.unit_count()}});
  return {{"fields", names}, {"plot", plot}};
}

}  // namespace metacomm
