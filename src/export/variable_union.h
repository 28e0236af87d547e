// The results of a table run may differ in type, because each member's files describe their own arrays.
#pragma once

#include <span>

#include "export/result_layout.h"

namespace metacomm {

// Returns variables that hold those of all `layouts`, matched by name. One that is absent from a layout, or
// whose first length differs, is ragged. If other lengths differ too, it has only the ragged dimension.
std::vector<ResultVariable> UniteVariables(std::span<const ResultLayout> layouts);

// Returns `type`, in which each field without annotations has those of its namesake in `source`. The two have
// the same structure. A time without units, which is NaT, counts as such a field.
TypePtr InheritAnnotations(const TypePtr& type, const Type& source);

}  // namespace metacomm
