#pragma once

#include "datatype/memory_type.h"
#include "metacomm.h"

namespace metacomm {

// The layout of `count` values of `type`, as in mc_field. Throws kInvalidArgument, which names `parameter`.
MemoryTypePtr MakeFieldType(MPI_Datatype type, size_t count, const std::string& parameter);

}  // namespace metacomm
