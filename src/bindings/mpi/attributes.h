#pragma once

#include "mpi/runtime/communicator.h"

namespace metacomm::mpi {

// These run the attributes' callbacks, and throw if one fails.
void CopyAttributes(Communicator& source, Communicator& destination);
void DeleteAttributes(Communicator& communicator);

}  // namespace metacomm::mpi
