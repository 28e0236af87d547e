#pragma once

#include <functional>

#include "datatype/packing.h"
#include "metacomm.h"

namespace metacomm {

// The layout of `count` values of `type`, as in mc_field. Throws kInvalidArgument, which names `parameter`.
MemoryTypePtr MakeFieldType(MPI_Datatype type, size_t count, const std::string& parameter);

// Calls `use` with the arena of mc_allocate, which no other thread uses meanwhile.
void UseCallbackArena(const std::function<void(Arena&)>& use);

}  // namespace metacomm
