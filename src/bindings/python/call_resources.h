// The options cores, memory, gpus, nodes and priority of a script (python/metacomm/_resources.py).
#pragma once

#include "bindings/python/python_api.h"
#include "ensemble/protocol/unit_class.h"

namespace metacomm::python {

// `texts` has the values by option name. Throws kInvalidArgument.
UnitClass ParseCallClass(const Json& texts);
// Returns the classes of those rows of metacomm.map in [begin, end) that have one.
UnitClasses ReadRowClasses(const std::string& output_directory, uint64_t begin, uint64_t end);

}  // namespace metacomm::python
