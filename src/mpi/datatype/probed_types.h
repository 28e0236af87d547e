// The count of a probed message depends on its type and on that of the receive, and an MPI_Status has no room
// for a type. So it holds a key of this table, which has the types of the latest probes. Thread-safe.
#pragma once

#include "datatype/type.h"

namespace metacomm::mpi {

// Returns a key from 1 to 2^29.
int AddProbedType(const TypePtr& type);
// Throws MPI_ERR_ARG if the key is unknown.
TypePtr GetProbedType(int key);

}  // namespace metacomm::mpi
