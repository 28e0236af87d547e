#include "base/system/thread_variables.h"

#include <fstream>

namespace metacomm {
namespace {

// HTCondor and PBS set the thread counts to the processors of the whole job. Returns that number, or an empty
// string outside such a job.
std::string FindBatchThreadCount(const Variables& variables) {
  if (variables.contains("PBS_JOBID") && variables.contains("NCPUS")) return variables.at("NCPUS");
  if (!variables.contains("_CONDOR_MACHINE_AD")) return "";
  constexpr std::string_view kPrefix = "Cpus = ";
  std::ifstream attributes(variables.at("_CONDOR_MACHINE_AD"));
  for (std::string line; std::getline(attributes, line);) {
    if (line.starts_with(kPrefix)) return line.substr(kPrefix.size());
  }
  return "";
}

}  // namespace

std::vector<std::string> ListThreadVariables(uint32_t thread_count, const Variables& inherited) {
  std::vector<std::string> variables;
  if (inherited.contains("OMP_PROC_BIND") || inherited.contains("OMP_PLACES") ||
      inherited.contains("GOMP_CPU_AFFINITY") || inherited.contains("KMP_AFFINITY"))
    variables = {"OMP_PROC_BIND=false", "KMP_AFFINITY=disabled"};
  const std::string batch_count = FindBatchThreadCount(inherited);
  const auto is_set_by_user = [&](const char* name) {
    return inherited.contains(name) && (batch_count.empty() || inherited.at(name) != batch_count);
  };
  const bool has_user_count = is_set_by_user("OMP_NUM_THREADS");
  const std::string count = has_user_count ? inherited.at("OMP_NUM_THREADS") : std::to_string(thread_count);
  for (const char* name :
       {"OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS",
        "NUMEXPR_NUM_THREADS", "NUMBA_NUM_THREADS", "JULIA_NUM_THREADS", "RAYON_NUM_THREADS"}) {
    if (!is_set_by_user(name) && (!has_user_count || inherited.contains(name)))
      variables.push_back(std::string(name) + '=' + count);
  }
  return variables;
}

}  // namespace metacomm
