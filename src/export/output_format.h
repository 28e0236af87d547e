#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace metacomm {

enum class OutputFormat : uint8_t { kCsv, kNetcdf, kGeotiff };

// The value of --format that selects it.
std::string GetOutputFormatName(OutputFormat format);

// Returns the format that `format_name` names, or without one, the extension of `path`. A path without an
// extension gets the first of `supported_formats`. Throws kInvalidArgument for any other format or extension.
OutputFormat ChooseOutputFormat(const std::string& path, const std::string& format_name,
                                std::span<const OutputFormat> supported_formats);

}  // namespace metacomm
