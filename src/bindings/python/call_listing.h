// Reads back the calls of an output directory, from their files and from the log.
#pragma once

#include "bindings/python/python_api.h"

namespace metacomm::python {

// Returns a list with an entry for each stored function: its `code_digests` and `options`, its `location` for
// ReadCallFunction, and the `row_locations` of its calls for ReadCallRows.
Json ListStoredFunctions(const std::string& output_directory);
// Returns nothing if the function's file is missing or damaged.
Bytes ReadCallFunction(const std::string& output_directory, const Json& location);
// The data has the packed rows, and the document the row count of each call.
Reply ReadCallRows(const std::string& output_directory, const Json& location);

}  // namespace metacomm::python
