#include <fmt/format.h>

#include "base/system/allocator_tuning.h"
#include "base/system/processor_count.h"
#include "cli/results/output_options.h"
#include "cli/results/unit_filter_options.h"
#include "export/output_file.h"
#include "launcher/config/host.h"
#include "study/summaries/site_folds.h"
#include "summary/summary_export.h"

namespace metacomm {
namespace {

struct SummarizeOptions {
  std::string output_directory, missing_as;
  OutputFileOptions file{{OutputFormat::kNetcdf, OutputFormat::kGeotiff}};
  std::vector<std::string> field_names;
  std::vector<double> percentiles;
  std::vector<std::string> statistic_names;
  std::string stage_name;
  UnitFilter filter;
  SummaryOptions summary;
};

// Afterwards, `results` has all the fields.
std::vector<FieldSummary> SummarizeFields(RunResults& results, const SummaryUnits& units,
                                          const SummarizeOptions& options) {
  const std::vector<std::string>& names = options.field_names;
  const auto include_fields = [&](const std::vector<std::string>& included_names) {
    results.IncludeStoredFields(included_names);
    results.RestrictLayouts(units.saved);
    results.RestoreShapes();
  };
  const std::map<std::string, StorePolicy> stored_fields = results.ListStoredFields();
  const auto is_folded_at_sites = [&](const std::string& name) {
    return stored_fields.contains(name) && !options.summary.is_by_position;
  };
  std::vector<std::string> read_names = names;
  const bool has_folded_fields = std::erase_if(read_names, is_folded_at_sites) > 0;
  if (has_folded_fields) CheckSummaryDefinition(options.summary.definition, true);
  results.ExcludeStoredFields();
  include_fields(read_names);
  for (const std::string& name : read_names) FindNumericVariable(results, name);
  results.FetchStoredFields(units.saved);
  std::vector<FieldSummary> fields(names.size());
  for (size_t index = 0; index < names.size(); ++index) {
    if (!is_folded_at_sites(names[index]))
      fields[index] =
          SummarizeField(results, units, FindNumericVariable(results, names[index]), options.summary);
  }
  if (!has_folded_fields) return fields;
  for (size_t index = 0; index < names.size(); ++index) {
    if (is_folded_at_sites(names[index]))
      fields[index] = FoldStoredField(results, units, names[index], options.summary);
  }
  include_fields(names);
  for (size_t index = 0; index < names.size(); ++index) {
    FieldSummary& field = fields[index];
    field.variable_index = FindNumericVariable(results, names[index]);
    if (!is_folded_at_sites(names[index])) continue;
    const FieldSummary grid =
        DescribeField(results, RangeSet::Of(field.longest_unit_id), field.variable_index, false);
    std::tie(field.shape, field.units) = std::tie(grid.shape, grid.units);
    METACOMM_CHECK(field.CountElements() == field.maps.element_count());
  }
  return fields;
}

int RunSummarize(SummarizeOptions options) {
  RetainFreedBuffers();
  SummaryDefinition& definition = options.summary.definition;
  definition.missing_as = ParseMissingAs(options.missing_as);
  definition.probabilities = ConvertPercentiles(options.percentiles);
  if (!options.statistic_names.empty()) {
    std::erase_if(options.statistic_names,
                  [](const std::string& name) { return name.empty() || name == "none"; });
    definition.statistics = ParseStatistics(options.statistic_names);
  }
  SummaryResources& resources = options.summary.resources;
  resources.thread_count = GetProcessorCount();
  if (resources.temporary_directory.empty())
    resources.temporary_directory = GetParentDirectory(options.file.path);
  RunResults results(options.output_directory, LoadStageView(options.output_directory, options.stage_name));
  results.CheckOutputPath(options.file.path);
  const OutputFormat format = options.file.ResolveFormat();
  const LogState& state = results.state();
  const SummaryUnits summary_units = ClassifySummaryUnits(results, SelectUnits(results, options.filter));
  const RangeSet& units = summary_units.saved;
  if (units.empty()) {
    throw Error(ErrorCode::kNotFound, state.saved_units.empty() ? "no unit has a saved result"
                                                                : "no saved unit passes the filters");
  }
  const Completeness completeness = AssessSelection(results, options.filter);
  WriteFileAtomically(options.file.path, [&](const std::string& path) {
    const SummarySet summaries{summary_units, options.summary,
                               SummarizeFields(results, summary_units, options)};
    if (format == OutputFormat::kGeotiff) return WriteGeotiffSummaries(results, summaries, path);
    WriteNetcdfSummaries(results, summaries, options.file.netcdf, path);
  });
  fmt::print(stderr, "Summarized {} of {} units.\n", units.size(), results.unit_count());
  PrintWarnings(completeness.ListWarnings());
  return 0;
}

CommandAction DefineSummarize(CLI::App& command) {
  auto options = std::make_shared<SummarizeOptions>();
  SummaryDefinition& definition = options->summary.definition;
  const auto add_list = [&](const char* name, auto& values, const char* description, const char* type_name) {
    return command.add_option(name, values, description)
        ->type_name(type_name)
        ->delimiter(',')
        ->allow_extra_args(false);
  };
  command.add_option("DIR", options->output_directory, "The output directory of the run")->required();
  AddStageOption(command, options->stage_name);
  add_list("--field,--fields", options->field_names, "The result fields to summarize", "NAME,...")
      ->required();
  add_list("--statistics", options->statistic_names,
           "Some of count, sum, mean, standard_deviation, minimum and maximum, or none; default: all",
           "NAME,...");
  add_list("--largest", definition.ranks, "The largest values by their rank, such as 2,10", "RANK,...");
  command
      .add_option("--maximum-by", definition.group_column,
                  "The table column whose groups count as members, each with its maximum")
      ->type_name("COLUMN");
  command
      .add_option("--resolution", definition.resolution,
                  "The tolerance of the quantiles and return levels of a field that stays at the sites")
      ->type_name("VALUE")
      ->check(CLI::PositiveNumber);
  add_list("--quantiles", options->percentiles, "Quantiles in percent, such as 5,50,95", "PERCENT,...");
  add_list("--exceedance", definition.thresholds, "The share of members above each value", "VALUE,...");
  command
      .add_option("--missing-as", options->missing_as,
                  "What a missing value counts as, such as 0 for a dry cell; omit leaves it out")
      ->type_name("VALUE");
  command
      .add_option("--weight", definition.weight_column,
                  "The table column with each member's weight or annual rate")
      ->type_name("COLUMN");
  add_list("--return-periods", definition.return_periods,
           "The level that is exceeded once in so many years; needs --weight", "YEARS,...");
  options->file.AddOptions(command, "The .nc or .tif file to write")->required();
  command.add_option("--status", options->filter.status, "Only saved units are summarized")
      ->check(CLI::IsMember({"saved"}));
  AddUnitFilterOptions(command, options->filter);
  command.add_flag("--by-position", options->summary.is_by_position,
                   "Combine the elements of members whose coordinates or units differ");
  command
      .add_option(
          "--temporary-directory", options->summary.resources.temporary_directory,
          "For large maps, and the copy of a large field that quantiles need; default: that of --output")
      ->type_name("DIR");
  return [options] { return RunSummarize(*options); };
}

const CommandRegistration kSummarizeCommand(
    "summarize", "Write statistics of each element over the members as NetCDF or GeoTIFF", DefineSummarize);

}  // namespace
}  // namespace metacomm
