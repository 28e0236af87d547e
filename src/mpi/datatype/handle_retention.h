// A user operation is given the handle of its datatype, also if the program has freed that in the meantime.
// These functions are thread-safe.
#pragma once

#include <mpi.h>

#include <memory>

namespace metacomm::mpi {

// Keeps `handle` in the datatype table for as long as the result exists.
std::shared_ptr<void> RetainDatatypeHandle(MPI_Datatype handle);
// Removes `handle` from the table once nothing retains it.
void FreeDatatypeHandle(MPI_Datatype handle);

}  // namespace metacomm::mpi
