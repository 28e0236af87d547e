#pragma once

#include <string_view>

#include "mpi/runtime/runtime.h"

namespace metacomm::mpi {

// Stores as much of `text` as fits `capacity` bytes with its terminator, and its length.
inline void ReportText(std::string_view text, size_t capacity, char* output, int* length) {
  const size_t size = text.copy(&Dereference(output), capacity - 1);
  output[size] = '\0';
  Dereference(length) = static_cast<int>(size);
}

}  // namespace metacomm::mpi
