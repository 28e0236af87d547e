#pragma once

#include "datatype/type.h"

namespace metacomm::mpi {

// Calls visit(scalar, count) for the runs of equal scalars in `count` values, while it returns true.
template <typename Visitor>
bool VisitRuns(const Type& type, uint64_t count, const Visitor& visit) {
  if (count == 0 || type.size() == 0) return true;
  if (type.kind() == Type::Kind::kScalar) return visit(type, count);
  if (type.kind() == Type::Kind::kArray)
    return VisitRuns(*type.element(), count * type.element_count(), visit);
  if (type.fields().size() == 1) return VisitRuns(*type.fields()[0].type, count, visit);
  for (uint64_t index = 0; index < count; ++index) {
    for (const Field& field : type.fields()) {
      if (!VisitRuns(*field.type, 1, visit)) return false;
    }
  }
  return true;
}

}  // namespace metacomm::mpi
