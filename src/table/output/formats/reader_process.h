// libnetcdf and HDF5 crash or loop on some damaged files, so the libraries of formats run in a child process.
#pragma once

#include <functional>

#include "table/output/typed_array.h"

namespace metacomm {

// Calls `read_array` in a child process, and returns its result or throws its InvalidOutput or Error. Throws
// InvalidOutput, which names `format_name`, if the child crashes or exceeds a limit on CPU time that grows
// with `file_size`.
TypedArray ReadInChildProcess(std::string_view format_name, uint64_t file_size,
                              const std::function<TypedArray()>& read_array);

}  // namespace metacomm
