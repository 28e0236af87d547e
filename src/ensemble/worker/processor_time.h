#pragma once

#include "base/clock.h"

namespace metacomm {

// Returns the processor time of this process and its descendants, living or reaped. Reads all of /proc.
Duration MeasureProcessTreeTime();

}  // namespace metacomm
