#pragma once

#include <stdexcept>

#include "testing/simulated_process.h"

namespace metacomm::simulation {

// A broken promise.
struct Violation : std::logic_error {
  using std::logic_error::logic_error;
};

}  // namespace metacomm::simulation
