// Checks and reports the text and array arguments of MPI calls.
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

// An array argument. It may be null if it is empty.
template <typename Element>
std::span<Element> CheckArray(Element* elements, int count, int error_class = MPI_ERR_COUNT) {
  CheckNonNegative(error_class, "count", count);
  if (count > 0) Dereference(elements);
  return {elements, static_cast<size_t>(count)};
}

template <typename Element>
std::vector<Element> CopyArray(const Element* elements, int count, int error_class = MPI_ERR_COUNT) {
  const std::span<const Element> array = CheckArray(elements, count, error_class);
  return {array.begin(), array.end()};
}

inline const MemoryTypePtr& GetLayout(MPI_Datatype datatype) {
  return GetDatatypeTable().Get(datatype)->memory_type();
}

// Stores as many of `values` as fit `capacity`.
template <typename Element>
void ReportArray(const std::vector<Element>& values, int capacity, Element* output) {
  const std::span<Element> array =
      CheckArray(output, std::min(capacity, static_cast<int>(values.size())), MPI_ERR_ARG);
  std::copy_n(values.begin(), array.size(), array.begin());
}

}  // namespace metacomm::mpi
