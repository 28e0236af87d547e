#pragma once

#include "base/clock.h"

namespace metacomm {

// Returns the processor time of this process and its descendants, living or reaped. Reads all of /proc.
// The calling thread does not count.
Duration MeasureProcessTreeTime();

}  // namespace metacomm
