// The options that `export` and `summarize` share for the file that they write.
#pragma once

#include "base/quantity.h"
#include "cli/command.h"
#include "export/netcdf/netcdf_export.h"
#include "export/output_format.h"

namespace metacomm {

// It must outlive the parse.
struct OutputFileOptions {
  std::vector<OutputFormat> supported_formats;  // The first is the default.
  std::string path, format_name, time_step;
  NetcdfOptions netcdf;

  // Returns the option --output.
  CLI::Option* AddOptions(CLI::App& command, const std::string& output_description) {
    auto* output = command.add_option("--output", path, output_description)->type_name("FILE");
    std::vector<std::string> names(supported_formats.size());
    std::ranges::transform(supported_formats, names.begin(), GetOutputFormatName);
    command.add_option("--format", format_name, "Default: by the extension of --output, or " + names.front())
        ->check(CLI::IsMember(names));
    auto* series = command.add_option("--time-series", netcdf.time_series,
                                      "NetCDF: the fields whose first dimension is time");
    auto* start = command.add_option("--time-start", netcdf.time_start,
                                     "NetCDF: the time of their first element, such as 2020-10-01");
    auto* step = command.add_option("--time-step", time_step, "NetCDF: their time step, such as 15m or 1d");
    series->type_name("NAME,...")->delimiter(',')->allow_extra_args(false)->needs(start, step);
    start->type_name("DATE")->needs(series);
    step->type_name("DURATION")->needs(series);
    return output;
  }

  // Also completes `netcdf`. Throws kInvalidArgument if the options conflict.
  OutputFormat ResolveFormat() {
    const OutputFormat format = ChooseOutputFormat(path, format_name, supported_formats);
    if (netcdf.time_series.empty()) return format;
    if (format != OutputFormat::kNetcdf)
      throw Error(ErrorCode::kInvalidArgument, "--time-series needs --format netcdf");
    CheckTimeStart(netcdf.time_start);
    netcdf.time_step = ParseDuration(time_step);
    if (netcdf.time_step <= 0s) throw Error(ErrorCode::kInvalidArgument, "--time-step must be positive");
    return format;
  }
};

}  // namespace metacomm
