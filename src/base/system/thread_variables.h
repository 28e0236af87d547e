#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>
#include <vector>

namespace metacomm {

// Returns "NAME=VALUE" for the variables that size the thread pools of OpenMP and numerical libraries, apart
// from those that this process has. With OMP_NUM_THREADS, which most of the libraries follow too, it returns
// none of those. It also turns thread binding off: each worker of a host would bind to the same first
// processors.
inline std::vector<std::string> ListThreadVariables(uint32_t thread_count) {
  std::vector<std::string> variables;
  if (std::getenv("OMP_PROC_BIND") != nullptr || std::getenv("OMP_PLACES") != nullptr ||
      std::getenv("GOMP_CPU_AFFINITY") != nullptr || std::getenv("KMP_AFFINITY") != nullptr)
    variables = {"OMP_PROC_BIND=false", "KMP_AFFINITY=disabled"};
  if (std::getenv("OMP_NUM_THREADS") != nullptr) return variables;
  for (const char* name :
       {"OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS",
        "NUMEXPR_NUM_THREADS", "NUMBA_NUM_THREADS", "JULIA_NUM_THREADS", "RAYON_NUM_THREADS"}) {
    if (std::getenv(name) == nullptr)
      variables.push_back(std::string(name) + '=' + std::to_string(thread_count));
  }
  return variables;
}

}  // namespace metacomm
