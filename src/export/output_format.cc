#include "export/output_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/error.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

// The first is the usual one.
std::vector<std::string> ListExtensions(OutputFormat format) {
  if (format == OutputFormat::kCsv) return {".csv", ".txt"};
  if (format == OutputFormat::kNetcdf) return {".nc", ".nc4", ".netcdf"};
  return {".tif", ".tiff"};
}

}  // namespace

std::string GetOutputFormatName(OutputFormat format) {
  return format == OutputFormat::kCsv ? "csv" : format == OutputFormat::kNetcdf ? "netcdf" : "geotiff";
}

OutputFormat ChooseOutputFormat(const std::string& path, const std::string& format_name,
                                std::span<const OutputFormat> supported_formats) {
  const std::string extension = ToLowerCase(std::filesystem::path(path).extension().string());
  if (format_name.empty() && extension.empty()) return supported_formats.front();
  std::vector<std::string> choices;
  for (const OutputFormat format : supported_formats) {
    if (format_name.empty() ? std::ranges::count(ListExtensions(format), extension) > 0
                            : format_name == GetOutputFormatName(format))
      return format;
    choices.push_back(ListExtensions(format).front());
  }
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("--output: cannot write a {} file; end the name with one of {}, or give --format",
                          extension, fmt::join(choices, ", ")));
}

}  // namespace metacomm
