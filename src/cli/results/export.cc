#include <fmt/format.h>
#include <fmt/ranges.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <ranges>

#include "cli/results/output_options.h"
#include "cli/results/unit_filter_options.h"
#include "export/csv_export.h"
#include "export/geotiff/geotiff_export.h"
#include "export/output_file.h"

namespace metacomm {
namespace {

struct ExportOptions {
  std::string output_directory, stage_name;
  OutputFileOptions file{{OutputFormat::kCsv, OutputFormat::kNetcdf, OutputFormat::kGeotiff}};
  UnitFilter filter;
  std::vector<std::string> field_names;
  CsvOptions csv;
};

int RunExport(ExportOptions options) {
  const OutputFormat format = options.file.ResolveFormat();
  const bool uses_standard_output = options.file.path.empty() || options.file.path == "-";
  if (format != OutputFormat::kCsv && uses_standard_output)
    throw Error(ErrorCode::kInvalidArgument, format == OutputFormat::kNetcdf
                                                 ? "NetCDF export needs --output FILE"
                                                 : "GeoTIFF export needs --output FILE");
  RunResults results(options.output_directory, LoadStageView(options.output_directory, options.stage_name));
  results.CheckOutputPath(options.file.path);
  ExportContents contents{SelectUnits(results, options.filter)};
  results.ExcludeStoredFields();
  results.IncludeStoredFields(options.field_names);
  contents.variable_indices = SelectVariables(results, options.field_names);
  const StageView* stage = results.stage().get();
  if (stage != nullptr && options.filter.status == "saved") contents.units.Erase(stage->provisional_units);
  const Completeness completeness = AssessSelection(results, options.filter);
  results.RestrictLayouts(contents.units);
  results.FetchStoredFields(contents.units);
  // The columns of CSV, and the padding of NetCDF, do not depend on the selection.
  if (format != OutputFormat::kCsv && results.HasFlattenedVariables()) results.RestoreShapes();
  if (uses_standard_output) {
    ExportCsv(results, contents, options.csv, std::cout);
  } else {
    WriteFileAtomically(options.file.path, [&](const std::string& path) {
      if (format == OutputFormat::kNetcdf) return ExportNetcdf(results, contents, options.file.netcdf, path);
      if (format == OutputFormat::kGeotiff) return ExportGeotiff(results, contents, path);
      std::ofstream file(path, std::ios::binary);
      ExportCsv(results, contents, options.csv, file);
      file.close();
      if (!file) ThrowSystemError("close " + options.file.path);
    });
  }
  const uint64_t pending_count = completeness.missing_units.Subtract(results.ListUnitsWithoutResult()).size();
  std::string counts = fmt::format("{} failed", contents.units.Intersect(completeness.failed_units).size());
  if (stage != nullptr) {
    counts +=
        fmt::format(", {} skipped, {} blocked, {} provisional",
                    contents.units.Intersect(stage->skipped_units).Subtract(stage->provisional_units).size(),
                    contents.units.Intersect(stage->blocked_units).size(),
                    contents.units.Intersect(stage->provisional_units).size());
  }
  fmt::print(stderr, "Exported {} of {} units ({}){}.\n", contents.units.size(), results.unit_count(), counts,
             pending_count > 0 ? fmt::format("; {} have no outcome yet", pending_count) : "");
  if (const auto stored_fields = results.ListStoredFields();
      options.field_names.empty() && !stored_fields.empty()) {
    fmt::print(stderr, "Left out the fields in the sites' stores: {}. Name them in --fields to fetch them.\n",
               fmt::join(std::views::keys(stored_fields), ", "));
  }
  PrintWarnings(completeness.ListResultWarnings());
  if (format == OutputFormat::kGeotiff && !contents.units.Intersect(completeness.failed_units).empty())
    PrintWarnings({"failed units have no band"});
  return 0;
}

CommandAction DefineExport(CLI::App& command) {
  auto options = std::make_shared<ExportOptions>();
  command.add_option("DIR", options->output_directory, "The output directory of the run")->required();
  AddStageOption(command, options->stage_name);
  options->file.AddOptions(command, "The .csv, .nc or .tif file to write; default: standard output");
  AddFieldOption(command, options->field_names);
  command.add_option("--status", options->filter.status, "Only units with this outcome")
      ->check(CLI::IsMember({"saved", "failed", "skipped", "blocked", "provisional"}));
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
            options->file.netcdf.ragged_storage = storages.at(name);
          },
          "NetCDF: how arrays of different lengths are stored; default: padded unless that wastes much space")
      ->check(CLI::IsMember({"padded", "contiguous"}));
  return [options] { return RunExport(*options); };
}

const CommandRegistration kExportCommand(
    "export", "Write the results as CSV, NetCDF or GeoTIFF, exactly and in unit order", DefineExport);

}  // namespace
}  // namespace metacomm
