#pragma once

#include "mpi/communicator.h"

namespace metacomm::mpi {

// Returns the handle of a new key.
int CreateAttributeKey(AttributeKey key);
// Whether the value of `key` is a pointer to an int that the library owns.
bool IsPredefinedAttributeKey(int key);

// These run the attributes' callbacks, and throw if one fails.
void CopyAttributes(Communicator& source, Communicator& destination);
void DeleteAttributes(Communicator& communicator);

}  // namespace metacomm::mpi
