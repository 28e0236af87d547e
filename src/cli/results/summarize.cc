#include <fmt/format.h>

#include "base/system/allocator_tuning.h"
#include "base/system/processor_count.h"
#include "cli/results/unit_filter_options.h"
#include "export/output_file.h"
#include "launcher/config/host.h"
#include "summary/summary_export.h"

namespace metacomm {
namespace {

struct SummarizeOptions {
  std::string output_directory, output_path;
  std::vector<std::string> field_names;
  std::vector<double> percentiles;
  UnitFilter filter;
  StatisticsOptions statistics;
};

int RunSummarize(SummarizeOptions options) {
  RetainFreedBuffers();
  StatisticsOptions& statistics = options.statistics;
  statistics.probabilities = ConvertPercentiles(options.percentiles);
  statistics.thread_count = GetProcessorCount();
  if (statistics.temporary_directory.empty())
    statistics.temporary_directory = GetParentDirectory(options.output_path);
  RunResults results(options.output_directory);
  results.CheckOutputPath(options.output_path);
  const LogState& state = results.state();
  const RangeSet units = SelectUnits(results, options.filter).Intersect(state.saved_units);
  if (units.empty()) {
    throw Error(ErrorCode::kNotFound, state.saved_units.empty() ? "no unit has a saved result"
                                                                : "no saved unit passes the filters");
  }
  const Completeness completeness = AssessSelection(results, options.filter);
  results.RestrictLayouts(units);
  std::vector<size_t> variable_indices;
  variable_indices.reserve(options.field_names.size());
  for (const std::string& name : options.field_names)
    variable_indices.push_back(FindNumericVariable(results, name));
  WriteFileAtomically(options.output_path, [&](const std::string& path) {
    ExportSummaries(results, units, variable_indices, statistics, path);
  });
  fmt::print(stderr, "Summarized {} of {} units.\n", units.size(), results.unit_count());
  PrintWarnings(completeness.ListWarnings());
  return 0;
}

CommandAction DefineSummarize(CLI::App& command) {
  auto options = std::make_shared<SummarizeOptions>();
  const auto add_list = [&](const char* name, auto& values, const char* description, const char* type_name) {
    return command.add_option(name, values, description)
        ->type_name(type_name)
        ->delimiter(',')
        ->allow_extra_args(false);
  };
  command.add_option("DIR", options->output_directory, "The output directory of the run")->required();
  add_list("--field,--fields", options->field_names, "The result fields to summarize", "NAME,...")
      ->required();
  add_list("--quantiles", options->percentiles, "Quantiles in percent, such as 5,50,95", "PERCENT,...");
  add_list("--exceedance", options->statistics.thresholds, "The share of members above each value",
           "VALUE,...");
  command.add_option("--output", options->output_path, "The NetCDF file to write")
      ->type_name("FILE")
      ->required();
  command.add_option("--status", options->filter.status, "Only saved units are summarized")
      ->check(CLI::IsMember({"saved"}));
  AddUnitFilterOptions(command, options->filter);
  command.add_flag("--by-position", options->statistics.is_by_position,
                   "Combine the elements of members whose coordinates or units differ");
  command
      .add_option("--temporary-directory", options->statistics.temporary_directory,
                  "For the copy of a large field that quantiles need; default: that of --output")
      ->type_name("DIR");
  return [options] { return RunSummarize(*options); };
}

const CommandRegistration kSummarizeCommand("summarize",
                                            "Write statistics of each element over the members as NetCDF",
                                            DefineSummarize);

}  // namespace
}  // namespace metacomm
