#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <iostream>

#include "base/quantity.h"
#include "cli/results/unit_filter_options.h"
#include "export/csv_export.h"
#include "export/netcdf/netcdf_export.h"
#include "export/output_file.h"

namespace metacomm {
namespace {

struct ExportOptions {
  std::string output_directory;
  std::string format = "csv";
  std::string output_path;
  UnitFilter filter;
  std::vector<std::string> field_names;
  CsvOptions csv;
  NetcdfOptions netcdf;
  std::string time_step;
};

int RunExport(ExportOptions options) {
  const bool is_csv = options.format == "csv";
  const bool uses_standard_output = options.output_path.empty() || options.output_path == "-";
  if (!is_csv && uses_standard_output)
    throw Error(ErrorCode::kInvalidArgument, "NetCDF export needs --output FILE");
  if (!options.netcdf.time_series.empty()) {
    if (is_csv) throw Error(ErrorCode::kInvalidArgument, "--time-series needs --format netcdf");
    options.netcdf.time_step = ParseDuration(options.time_step);
    if (options.netcdf.time_step <= 0s)
      throw Error(ErrorCode::kInvalidArgument, "--time-step must be positive");
  }
  RunResults results(options.output_directory);
  results.CheckOutputPath(options.output_path);
  const ExportContents contents{SelectUnits(results, options.filter),
                                SelectVariables(results, options.field_names)};
  const Completeness completeness = AssessSelection(results, options.filter);
  results.RestrictLayouts(contents.units);
  if (!options.netcdf.time_series.empty()) results.RestoreShapes();
  if (uses_standard_output) {
    ExportCsv(results, contents, options.csv, std::cout);
  } else {
    WriteFileAtomically(options.output_path, [&](const std::string& path) {
      if (!is_csv) return ExportNetcdf(results, contents, options.netcdf, path);
      std::ofstream file(path, std::ios::binary);
      ExportCsv(results, contents, options.csv, file);
      file.close();
      if (!file) ThrowSystemError("close " + options.output_path);
    });
  }
  const uint64_t pending_count = completeness.missing_units.size();
  fmt::print(stderr, "Exported {} of {} units ({} failed){}.\n", contents.units.size(), results.unit_count(),
             contents.units.Intersect(completeness.failed_units).size(),
             pending_count > 0 ? fmt::format("; {} have no outcome yet", pending_count) : "");
  PrintWarnings(completeness.ListResultWarnings());
  return 0;
}

CommandAction DefineExport(CLI::App& command) {
  auto options = std::make_shared<ExportOptions>();
  command.add_option("DIR", options->output_directory, "The output directory of the run")->required();
  auto* format =
      command.add_option("--format", options->format, "Default: netcdf for a .nc file, otherwise csv")
          ->check(CLI::IsMember({"csv", "netcdf"}));
  command.add_option("--output", options->output_path, "The file to write; default: standard output")
      ->type_name("FILE");
  AddFieldOption(command, options->field_names);
  command.add_option("--status", options->filter.status, "Only units with this outcome")
      ->check(CLI::IsMember({"saved", "failed"}));
  AddUnitFilterOptions(command, options->filter);
  command.add_flag("--provenance", options->csv.includes_provenance,
                   "CSV: add each unit's site, host, rank, revision, seconds, attempts, memory and restarts");
  command.add_flag("--raw-text", options->csv.keeps_raw_text,
                   "CSV: put no apostrophe before text that a spreadsheet would evaluate");
  const std::map<std::string, RaggedStorage> storages = {{"padded", RaggedStorage::kPadded},
                                                         {"contiguous", RaggedStorage::kContiguous}};
  command
      .add_option_function<std::string>(
          "--ragged",
          [options, storages](const std::string& name) {
            options->netcdf.ragged_storage = storages.at(name);
          },
          "NetCDF: how arrays of different lengths are stored; default: padded unless that wastes much space")
      ->check(CLI::IsMember({"padded", "contiguous"}));
  auto* series = command.add_option("--time-series", options->netcdf.time_series,
                                    "NetCDF: the fields whose first dimension is time");
  auto* start = command.add_option("--time-start", options->netcdf.time_start,
                                   "NetCDF: the time of their first element, such as 2020-10-01");
  auto* step =
      command.add_option("--time-step", options->time_step, "NetCDF: their time step, such as 15m or 1d");
  series->type_name("NAME,...")->delimiter(',')->allow_extra_args(false)->needs(start, step);
  start->type_name("DATE")->needs(series);
  step->type_name("DURATION")->needs(series);
  return [options, format] {
    if (format->empty() && options->output_path.ends_with(".nc")) options->format = "netcdf";
    return RunExport(*options);
  };
}

const CommandRegistration kExportCommand("export",
                                         "Write the results as CSV or NetCDF, exactly and in unit order",
                                         DefineExport);

}  // namespace
}  // namespace metacomm
