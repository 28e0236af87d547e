#include "launcher/config/batch_config.h"

#include <array>

namespace metacomm {

const char* GetBatchTableName(BatchSystemKind system) {
  constexpr std::array kNames = {"slurm", "pbs", "gridengine", "htcondor", "lsf", "emulate_batch"};
  return kNames.at(static_cast<size_t>(system));
}

const char* GetBatchSystemName(BatchSystemKind system) {
  constexpr std::array kNames = {"Slurm", "PBS", "Grid Engine", "HTCondor", "LSF", "the testbed"};
  return kNames.at(static_cast<size_t>(system));
}

}  // namespace metacomm
