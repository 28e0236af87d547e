#pragma once

#include <cstdint>
#include <vector>

#include "base/system/variables.h"

namespace metacomm {

// Returns "NAME=VALUE" for the variables that size the thread pools of OpenMP and numerical libraries, apart
// from those that the user has set in `inherited`. With OMP_NUM_THREADS, which most of the libraries follow
// too, it returns none of those. It also turns thread binding off: each worker of a host would bind to the
// same first processors.
std::vector<std::string> ListThreadVariables(uint32_t thread_count,
                                             const Variables& inherited = GetProcessVariables());

}  // namespace metacomm
