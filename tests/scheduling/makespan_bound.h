// What a job's makespan is compared with. docs/internals/scheduling.md derives both.
#pragma once

#include "job_shape.h"

namespace metacomm::scheduling {

// No schedule of a shape with equal units is shorter, even one that knows all speeds and faults in advance.
double ComputeLowerBound(const JobShape& shape);

// The makespan of list scheduling in id order that knows every speed and fault, and the mean duration and
// sizes, but not those of each unit.
double ComputeListMakespan(const JobShape& shape);

// The sum over the rounds of max(work / capacity, longest unit at the fastest site, link time).
double ComputePhysicalLimit(const JobShape& shape);

inline double ComputeReferenceMakespan(const JobShape& shape) {
  return shape.HasEqualUnits() ? ComputeLowerBound(shape) : ComputeListMakespan(shape);
}

}  // namespace metacomm::scheduling
