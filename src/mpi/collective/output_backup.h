// A collective operation writes the parts of its output as they arrive, and a later one may be refused.
#pragma once

#include "mpi/collective/collectives.h"

namespace metacomm::mpi {

// Calls `operation`, and restores `outputs` if it throws a conversion error that the program can handle.
void RunWithOutputBackup(Communicator& communicator, const BufferParts& outputs,
                         const std::function<void()>& operation);

}  // namespace metacomm::mpi
